package dev.forkline.bench;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that change a field of the workload file. */
final class WorkloadOptions {
  private final Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = "--share",
      paramLabel = "FRACTION",
      description = "Arrival rate as a share of peak, such as 0.1.")
  void share(double share) {
    overrides.put("share", "" + share);
    overrides.putIfAbsent("rate", "0");
  }

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Workflows a second, instead of --share.")
  void rate(double rate) {
    overrides.put("rate", "" + rate);
  }

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "Arrivals that are checked but not measured.")
  void warmup(double seconds) {
    overrides.put("warmup", "" + seconds);
  }

  @Option(names = "--measure", paramLabel = "SECONDS", description = "Arrivals that are measured.")
  void measure(double seconds) {
    overrides.put("measure", "" + seconds);
  }

  @Option(
      names = "--modes",
      paramLabel = "MODE,...",
      description = "Some of serial, parallel and speculative.")
  void modes(String modes) {
    overrides.put("modes", "[" + modes + "]");
  }

  @Option(
      names = "--odds",
      paramLabel = "FRACTION",
      description = "Odds of the usual answer, such as 0.2 or 0.95.")
  void odds(double odds) {
    overrides.put("top_odds", "" + odds);
  }

  @Option(
      names = "--capacity",
      paramLabel = "FACTOR",
      description = "What the tools can hold, times the serial load.")
  void capacity(double factor) {
    overrides.put("capacity.factor", "" + factor);
  }

  @Option(
      names = "--declare-limits",
      arity = "1",
      paramLabel = "true|false",
      description = "Whether Forkline is told the tools' capacity.")
  void declareLimits(boolean declared) {
    overrides.put("capacity.declared", "" + declared);
  }

  @Option(
      names = "--set",
      paramLabel = "PATH=VALUE",
      description = "Any other field, such as outage.lasts=60.")
  void set(Map<String, String> fields) {
    overrides.putAll(fields);
  }

  Map<String, String> overrides() {
    return overrides;
  }
}
