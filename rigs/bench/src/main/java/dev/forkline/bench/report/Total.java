package dev.forkline.bench.report;

import static dev.forkline.bench.report.Table.format;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.bench.workload.Documents;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The last modes of several reports, whose load generators began at the same moment. */
public final class Total {
  private final List<Slice> slices = new ArrayList<>();
  private final List<Checks> checks = new ArrayList<>();
  private final Slice.Sum measured = new Slice.Sum();
  private final Phases.Sum phases = new Phases.Sum();
  private final Map<String, Long> causesOfRetries = new TreeMap<>();
  private double measuredFrom;
  private double measuredSeconds;
  private double stepsPerSecond;
  private double live;
  private double warmup;
  private double rate;
  private double generatorCores;
  private double generatorLag;
  private long retries;
  private long refusals;

  public Total(List<Path> files) throws IOException {
    for (Path file : files) {
      JsonNode report = Documents.JSON.readTree(file.toFile());
      JsonNode mode = report.path("modes").path(report.path("modes").size() - 1);
      if (!mode.has("phases")) {
        throw new IOException(file + " is no report of `forkline bench --json`");
      }
      add(report.path("settings"), mode);
    }
  }

  private void add(JsonNode settings, JsonNode mode) throws IOException {
    warmup = settings.path("warmup").asDouble();
    rate += settings.path("rate").asDouble();
    generatorCores += mode.at("/cost/generator_cores").asDouble();
    generatorLag = Math.max(generatorLag, mode.at("/measured/lag/p99").asDouble());
    retries += mode.at("/cost/api_retries").asLong();
    refusals += mode.at("/cost/api_refusals").asLong();
    measuredFrom = mode.path("measured_from").asDouble();
    measuredSeconds = settings.path("measure").asDouble() * settings.path("time_scale").asDouble();
    stepsPerSecond += mode.at("/cost/steps_per_second").asDouble();
    live += mode.at("/cost/live_workflows").asDouble();
    mode.at("/cost/api_retries_by_cause")
        .forEachEntry((cause, count) -> causesOfRetries.merge(cause, count.asLong(), Long::sum));
    phases.add(Documents.JSON.treeToValue(mode.path("phases"), Phases.class));
    checks.add(Documents.JSON.treeToValue(mode.path("checks"), Checks.class));
    for (Slice slice : Documents.JSON.treeToValue(mode.path("slices"), Slice[].class)) {
      slices.add(slice);
      if (slice.from() >= warmup) {
        measured.add(slice);
      }
    }
  }

  public boolean passed() {
    return checks.stream().allMatch(Checks::passed);
  }

  /** A row for each {@code seconds} of arrivals, and the waits as multiples of {@code usual}'s. */
  public String text(int seconds, @Nullable Total usual) {
    var windows = new TreeMap<Integer, Slice.Sum>();
    slices.forEach(
        it -> windows.computeIfAbsent(it.from() / seconds * seconds, _ -> new Slice.Sum()).add(it));
    var table = new Table();
    table.add(
        "arrivals from",
        List.of("workflows", "p50, s", "p99, s", "calls", "slowest submission, s"));
    windows.forEach((from, sum) -> table.add(from + " s", cells(sum, usual)));
    table.add(format("%.0f s on", warmup), cells(measured, usual));
    var causes = new StringBuilder();
    causesOfRetries.forEach(
        (cause, count) -> causes.append(format("RETRIED %d: %s\n", count, cause)));
    return table
        + "\n"
        + phases.text()
        + "\n"
        + causes
        + checks.stream()
            .flatMap(Checks::lines)
            .limit(10)
            .map(line -> line + "\n")
            .collect(Collectors.joining())
        + format(
            "TOTAL %s generators=%d rate=%.0f live=%.0f steps_per_s=%.0f generator_cores=%.1f generator_lag_p99=%.3f retries=%d refused_429=%d checked=%d late=%d unchecked=%d in_doubt=%d after_lost_reply=%d mismatches=%d",
            passed() ? "ok" : "FAILED",
            checks.size(),
            rate,
            live,
            stepsPerSecond,
            generatorCores,
            generatorLag,
            retries,
            refusals,
            sum(Checks::checked),
            sum(Checks::late),
            sum(Checks::unchecked),
            sum(Checks::inDoubt),
            sum(Checks::inDoubtAfterLostReply),
            sum(Checks::mismatches));
  }

  /** What the machines did in the measured time, by their records. */
  public String machines(List<Path> records) throws IOException {
    return MachinesText.of(records, measuredFrom, measuredFrom + measuredSeconds, stepsPerSecond);
  }

  private long sum(ToLongFunction<Checks> count) {
    return checks.stream().mapToLong(count).sum();
  }

  private static List<String> cells(Slice.Sum sum, @Nullable Total usual) {
    return List.of(
        "" + sum.workflows,
        waitAt(50, sum, usual),
        waitAt(99, sum, usual),
        format("%.1f", (double) sum.calls / sum.workflows),
        format("%.1f", sum.slowestSubmission));
  }

  private static String waitAt(double percentile, Slice.Sum sum, @Nullable Total usual) {
    double micros = (double) sum.waits.getValueAtPercentile(percentile);
    return format("%.2f", micros / 1e6)
        + (usual == null
            ? ""
            : format(
                " (%.3fx)",
                micros / (double) usual.measured.waits.getValueAtPercentile(percentile)));
  }
}
