package dev.forkline.sim.lab;

import dev.forkline.bench.workload.Draw;
import dev.forkline.bench.workload.Workload;
import dev.forkline.bench.workload.WorkloadFiles;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The small server, and the load on it, that a seed of the sweep stands for. */
record Scenario(long seed, String base, Map<String, String> fields) {
  static Scenario of(long seed, Map<String, String> overrides) {
    var draw = new Draw(seed);
    var fields = new LinkedHashMap<String, String>();
    String full = pick(draw.and("full"), "queues", "shares", "throttles", "fails", "drops");
    int slots = (int) Math.round(10 * Math.pow(10, draw.and("slots").fraction()));
    boolean shrinks = draw.and("shrinks").below(6) == 0;
    // A server that loses calls when it is full is of no use to anyone when it is nearly so.
    double most = full.equals("fails") || full.equals("drops") ? 0.65 : 0.95;
    double load = 0.3 + (most - 0.3) * draw.and("load").fraction();
    fields.put("measure", "300");
    fields.put("server.full", full);
    fields.put("server.slots", "" + (shrinks ? 2 * slots : slots));
    fields.put("server.load", "" + Math.round(100 * (shrinks ? load / 2 : load)) / 100.0);
    if (shrinks) {
      fields.put("server.shrinks", "{at: 120, to: " + slots + "}");
    }
    fields.put("server.namespaces", pick(draw.and("namespaces"), "1", "50"));
    fields.put("server.own_paths", pick(draw.and("paths"), "false", "true"));
    if (draw.and("gateway").below(4) == 0) {
      fields.put("server.tools", "[logs]");
    }
    String arrivals = pick(draw.and("arrivals"), "even", "random", "0", "100");
    fields.put("pace.even", "" + arrivals.equals("even"));
    if (!arrivals.equals("even") && !arrivals.equals("random")) {
      fields.put("bursts", "{at: " + arrivals + ", every: 1000, lasts: 10, factor: 3}");
    }
    String sigma = pick(draw.and("sigma"), "0.15", "0.5", "0.8");
    String median = pick(draw.and("median"), "0.5", "1", "3");
    for (String tool : List.of("logs", "metrics")) {
      fields.put("tools." + tool, "{median: " + median + ", sigma: " + sigma + "}");
    }
    fields.putAll(overrides);
    return new Scenario(seed, pick(draw.and("write"), "small", "overflow"), fields);
  }

  private static String pick(Draw draw, String... choices) {
    return choices[draw.below(choices.length)];
  }

  Workload workload() {
    return WorkloadFiles.load(base, fields);
  }

  /** The same, with the server's limit declared. */
  Scenario declared() {
    var more = new LinkedHashMap<>(fields);
    more.put("server.declared", "true");
    return new Scenario(seed, base, more);
  }
}
