package dev.forkline.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A whole run. Written as JSON just as it stands. */
public record Report(Settings settings, List<ModeReport> modes, @Nullable Probes probes) {

  /**
   * What was run. {@code rate}, {@code warmup} and {@code measure} are in workload time.
   *
   * @param namespaces how many each mode's arrivals were dealt over
   * @param slots each tool's capacity in each namespace
   */
  public record Settings(
      String workload,
      Map<String, String> overrides,
      @Nullable Object guessing,
      long seed,
      double timeScale,
      double rate,
      double shareOfPeak,
      double warmup,
      double measure,
      boolean byRunNumber,
      boolean together,
      String cluster,
      int namespaces,
      Map<String, Integer> slots,
      boolean limitsDeclared) {}

  /** The overhead test's two side measurements. */
  public record Probes(
      Spread idleGaps, long held, double bytesPerHeldWorkflow, List<Checks> checks) {}

  /** How many times shorter a wait is than another, and how many times the calls it took. */
  public record Ratio(double p50, double p99, double firstWriteP50, double calls, double toolTime) {
    public static Ratio of(Figures mode, Figures other) {
      return new Ratio(
          other.waits().p50() / mode.waits().p50(),
          other.waits().p99() / mode.waits().p99(),
          other.firstWrite().p50() / mode.firstWrite().p50(),
          mode.callsPerWorkflow() / other.callsPerWorkflow(),
          mode.toolSecondsPerWorkflow() / other.toolSecondsPerWorkflow());
    }
  }

  /** The last mode against each of the others. */
  @JsonProperty("ratios")
  public Map<String, Ratio> ratios() {
    var ratios = new LinkedHashMap<String, Ratio>();
    for (var other : modes.subList(0, modes.size() - 1)) {
      ratios.put(other.mode(), Ratio.of(modes.getLast().measured(), other.measured()));
    }
    return ratios;
  }

  @JsonProperty("mismatches")
  public long mismatches() {
    return checks().mapToLong(Checks::mismatches).sum();
  }

  @JsonProperty("unchecked")
  public long unchecked() {
    return checks().mapToLong(Checks::unchecked).sum();
  }

  public boolean passed() {
    return checks().allMatch(Checks::passed);
  }

  Stream<Checks> checks() {
    return Stream.concat(
        modes.stream().map(ModeReport::checks),
        probes == null ? Stream.empty() : probes.checks().stream());
  }
}
