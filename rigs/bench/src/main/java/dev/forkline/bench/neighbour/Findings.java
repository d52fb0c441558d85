package dev.forkline.bench.neighbour;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.forkline.bench.neighbour.Fates.Fate;
import dev.forkline.bench.report.Spread;
import dev.forkline.bench.report.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one heavy load did to the cluster, and the verdict on it. */
record Findings(String load, int scale, Nodes nodes, Quiet neighbour, Heavy heavy) {
  static final String CALM = "calm";

  private static final double MAX_P99_GROWTH_SECONDS = 0.5;
  private static final double QUICK_SECONDS = 1;

  // Room for hedges and retries, and for what a log holds beside the outputs. Growth that is not
  // linear passes these by far.
  private static final double MAX_CALLS_A_NEEDED_ONE = 1.25;
  private static final double MAX_LOG_BYTES_A_KEPT_ONE = 3;
  private static final double MAX_LOG_BYTES_A_CALL = 4_000;
  private static final double LOG_SLACK_BYTES = 2e6;

  record Nodes(long exited, Map<String, Long> peakBytes, double calmCores, double loadedCores) {}

  /** {@code waits} are by the phase in which a workflow started. */
  record Quiet(Map<String, Spread> waits, long refusals, long repeatedWrites, Fates.Summary fates) {
    double p99Growth() {
      double worst = waits.values().stream().mapToDouble(Spread::p99).max().orElseThrow();
      return worst - calmP99();
    }

    double calmP99() {
      return Objects.requireNonNull(waits.get(CALM)).p99();
    }
  }

  /**
   * @param logBytes of one replica, less what the neighbour logs in calm
   * @param stuck why the load could not be run to its end
   */
  record Heavy(
      double seconds,
      long calls,
      long logBytes,
      long repeatedWrites,
      HeavyLoad.Needs needs,
      boolean mayBeRefused,
      Fates.Summary fates,
      @Nullable String stuck,
      List<Goal> ownGoals) {}

  @JsonProperty
  boolean passed() {
    return goals().stream().allMatch(Goal::met);
  }

  @JsonProperty
  List<Goal> goals() {
    Fates.Summary quiet = neighbour.fates();
    Fates.Summary work = heavy.fates();
    long undone = work.of(Fate.UNFINISHED) + (heavy.mayBeRefused() ? 0 : work.of(Fate.REFUSED));
    double logLimit =
        MAX_LOG_BYTES_A_KEPT_ONE * heavy.needs().bytes()
            + MAX_LOG_BYTES_A_CALL * heavy.needs().calls()
            + LOG_SLACK_BYTES;
    var goals =
        new ArrayList<>(
            List.of(
                Goal.none("Nodes that exited", nodes.exited()),
                Goal.none("Writes in doubt", both(Fate.IN_DOUBT)),
                Goal.none("Writes sent twice", neighbour.repeatedWrites() + heavy.repeatedWrites()),
                Goal.none("Wrong answers", both(Fate.WRONG)),
                Goal.none("Neighbour's refusals", neighbour.refusals()),
                Goal.none("Neighbour's unfinished workflows", quiet.of(Fate.UNFINISHED)),
                // A machine that is too busy for the neighbour alone would hide any growth.
                Goal.atMost(
                    "Neighbour's calm p99, in s",
                    neighbour.calmP99(),
                    2 * Neighbour.CALM_P99_SECONDS),
                Goal.atMost(
                    "Growth of the neighbour's p99, in s",
                    neighbour.p99Growth(),
                    MAX_P99_GROWTH_SECONDS),
                Goal.none(
                    "Heavy work left undone", Math.max(undone, heavy.stuck() == null ? 0 : 1)),
                Goal.atMost(
                    "p99 of the time of a refusal, in s", work.refusals().p99(), QUICK_SECONDS),
                Goal.atMost(
                    "Calls",
                    (double) heavy.calls(),
                    Math.ceil(MAX_CALLS_A_NEEDED_ONE * heavy.needs().calls())),
                Goal.atMost("Log, in MB", heavy.logBytes() / 1e6, logLimit / 1e6)));
    goals.addAll(heavy.ownGoals());
    return goals;
  }

  private long both(Fate fate) {
    return neighbour.fates().of(fate) + heavy.fates().of(fate);
  }

  String text() {
    var waits = new Table();
    waits.add("Neighbour's wait, in s", List.of("workflows", "p50", "p99", "max"));
    neighbour
        .waits()
        .forEach(
            (phase, spread) ->
                waits.add(
                    phase,
                    Stream.of((double) spread.count(), spread.p50(), spread.p99(), spread.max())
                        .map(Goal::number)
                        .toList()));
    var lines = new ArrayList<String>();
    lines.add(Table.format("%s at scale %d: %s\n", load, scale, passed() ? "passed" : "FAILED"));
    lines.add(Goal.table(goals()) + "\n" + waits);
    lines.add(Table.format("Heavy work: %s, in %.1f s", heavy.fates().counts(), heavy.seconds()));
    lines.add(
        Table.format("Cores: %.2f calm, %.2f loaded", nodes.calmCores(), nodes.loadedCores()));
    nodes
        .peakBytes()
        .forEach((role, bytes) -> lines.add("Largest " + role + ": " + (bytes >> 20) + " MiB"));
    Stream.of(heavy.stuck(), heavy.fates().firstProblem(), neighbour.fates().firstProblem())
        .filter(Objects::nonNull)
        .forEach(problem -> lines.add("Problem: " + problem));
    return String.join("\n", lines) + "\n";
  }
}
