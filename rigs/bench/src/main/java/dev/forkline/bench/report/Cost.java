package dev.forkline.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Map;

/**
 * What the measured time cost. Modes that ran together have one cost between them.
 *
 * @param cpuMillisByRole for each committed step; empty if the nodes are on other machines
 * @param bytesPerLiveWorkflow growth in resident memory since before the run
 * @param generatorCores what the load generator itself used
 * @param apiRetries requests sent again after a 429, a 503 or a lost connection, in the whole run
 * @param apiRefusals those after a 429
 */
public record Cost(
    double stepsPerSecond,
    double liveWorkflows,
    Map<String, Double> cpuMillisByRole,
    double bytesPerLiveWorkflow,
    double generatorCores,
    long apiRetries,
    long apiRefusals,
    Map<String, Long> apiRetriesByCause) {

  @JsonProperty("cpu_millis_per_step")
  public double cpuMillisPerStep() {
    return cpuMillisByRole.values().stream().mapToDouble(each -> each).sum();
  }
}
