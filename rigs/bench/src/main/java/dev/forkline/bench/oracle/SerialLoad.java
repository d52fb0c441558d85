package dev.forkline.bench.oracle;

import dev.forkline.bench.workload.Arrivals;
import dev.forkline.bench.workload.Workload;
import dev.forkline.bench.workload.World;
import java.util.Map;
import java.util.TreeMap;

/** The seconds that an average serial workflow spends in each tool. Rates and limits follow. */
public record SerialLoad(Map<String, Double> secondsByTool) {
  private static final int PEAK_WORKFLOWS = 40_000;
  private static final int SAMPLE = 2_000;

  /** Sampled on a fixed seed, so that a share of peak is the same rate in every run. */
  public static SerialLoad of(Workload workload) {
    var oracle = new Oracle(new World(workload, 0));
    var seconds = new TreeMap<String, Double>();
    new Arrivals(workload, 0, "sample")
        .apart(SAMPLE)
        .flatMap(arrival -> oracle.run(arrival).calls().stream())
        .forEach(step -> seconds.merge(step.call().tool(), step.seconds() / SAMPLE, Double::sum));
    return new SerialLoad(seconds);
  }

  public double seconds() {
    return secondsByTool.values().stream().mapToDouble(each -> each).sum();
  }

  /** The arrival rate at which serial runs hold 40,000 workflows. */
  public double peakRate() {
    return PEAK_WORKFLOWS / seconds();
  }

  /** Workflows a second: the workload's own rate, or what its server's load or its share asks. */
  public double rate(Workload workload) {
    var server = workload.server();
    if (workload.rate() > 0) {
      return workload.rate();
    } else if (server == null) {
      return workload.share() * peakRate();
    }
    double each =
        server.tools().stream().mapToDouble(it -> secondsByTool.getOrDefault(it, 0.0)).sum();
    return server.load() * server.slots() / each;
  }

  /** For each tool, {@code factor} times the calls that serial runs keep open at this rate. */
  public Map<String, Integer> slots(double rate, double factor) {
    var slots = new TreeMap<String, Integer>();
    secondsByTool.forEach((tool, each) -> slots.put(tool, (int) Math.ceil(each * rate * factor)));
    return slots;
  }
}
