package dev.forkline.bench.run;

import dev.forkline.bench.audit.Auditor;
import dev.forkline.bench.cluster.Api;
import dev.forkline.bench.cluster.Cluster;
import dev.forkline.bench.cluster.Meter;
import dev.forkline.bench.http.Http;
import dev.forkline.bench.oracle.Oracle;
import dev.forkline.bench.report.Outcome;
import dev.forkline.bench.tools.RemoteTools;
import dev.forkline.bench.tools.Setup;
import dev.forkline.bench.workload.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A running cluster, on which trials of one plan are set up. */
public final class Rig {
  private final Http http;
  private final Cluster cluster;
  private final Plan plan;
  private final Map<String, String> relays;
  private final Api api;
  private final Oracle oracle;

  public Rig(Http http, Cluster cluster, Plan plan) {
    this(http, cluster, plan, Map.of());
  }

  /** {@code relays} has the address at which workers call a tool server, if not its own. */
  Rig(Http http, Cluster cluster, Plan plan, Map<String, String> relays) {
    this.relays = relays;
    this.http = http;
    this.cluster = cluster;
    this.plan = plan;
    api = new Api(http, cluster);
    oracle = new Oracle(new World(plan.workload(), plan.seed()));
  }

  /**
   * Makes the trial's namespaces: {@code name}, or {@code name-0} and so on if it needs several.
   */
  public Trial prepare(
      String mode, String name, List<String> toolServers, Setup setup, Consumer<Outcome> observer)
      throws IOException {
    int count = plan.lanes(toolServers.size());
    var lanes = new ArrayList<Lane>();
    var shared = tools(toolServers.getFirst(), name);
    for (int i = 0; i < count; i++) {
      var own = count == 1 ? name : name + "-" + i;
      var tools =
          plan.workload().server() != null
              ? shared
              : tools(toolServers.get(i % toolServers.size()), own);
      var auditor = new Auditor(oracle, plan.timeScale());
      var lane =
          plan.oneNamespace()
              ? new Lane(api, name, new Suffix("-" + i), tools, auditor)
              : new Lane(api, own, Suffix.NONE, tools, auditor);
      lane.prepare(plan, setup, cluster);
      lanes.add(lane);
    }
    return new Trial(plan, mode, lanes, observer);
  }

  private RemoteTools tools(String server, String name) {
    return new RemoteTools(http, server, relays.getOrDefault(server, server), name);
  }

  Plan plan() {
    return plan;
  }

  Api api() {
    return api;
  }

  Meter meter() {
    return new Meter(cluster.nodes());
  }
}
