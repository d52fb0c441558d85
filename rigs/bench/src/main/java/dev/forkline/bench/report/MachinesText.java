package dev.forkline.bench.report;

import static dev.forkline.bench.report.Table.format;

import dev.forkline.bench.machine.Reading;
import dev.forkline.bench.machine.Reading.ThreadTime;
import dev.forkline.bench.workload.Documents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Where the machines' time went between two moments: a row for each, and one for each thread. */
final class MachinesText {
  /**
   * The threads whose time in the kernel is the disk's, where a "group" is a Raft log's. That of
   * the others counts as sending, with their waking.
   */
  private static final Pattern ON_DISK = Pattern.compile("group|rocksdb|store|snapshot|sync");

  private static final double LEAST_SHARE = 0.005;

  private final Table machines = new Table();
  private final Map<String, ThreadTime> cores = new TreeMap<>();

  private MachinesText() {
    machines.add(
        "machine, % of its cores",
        List.of(
            "computing",
            "sending",
            "on disk",
            "rig",
            "other",
            "stolen",
            "idle",
            "queued",
            "Mbit/s",
            "packets/s",
            "resent/s",
            "disk MB/s"));
  }

  /** The times are seconds since the epoch. */
  static String of(List<Path> records, double from, double to, double stepsPerSecond)
      throws IOException {
    var text = new MachinesText();
    for (Path record : records) {
      var readings = new ArrayList<Reading>();
      for (String line : Files.readAllLines(record)) {
        if (line.endsWith("}}}") || line.endsWith("{}}")) { // The last may be half written.
          readings.add(Documents.JSON.readValue(line, Reading.class));
        }
      }
      if (readings.isEmpty() || nearest(readings, from).equals(nearest(readings, to))) {
        throw new IOException(record + " has no readings from the measured time");
      }
      var name = record.getFileName().toString().replaceFirst("\\.\\w+$", "");
      text.add(name, nearest(readings, from), nearest(readings, to));
    }
    return text.machines + "\n" + text.threads(stepsPerSecond);
  }

  private static Reading nearest(List<Reading> readings, double at) {
    return readings.stream()
        .min(Comparator.comparingDouble(reading -> Math.abs(reading.at() - at)))
        .orElseThrow();
  }

  private void add(String name, Reading first, Reading last) {
    double seconds = last.at() - first.at();
    Function<String, Double> cpu = key -> growth(first.cpu(), last.cpu(), key) / seconds;
    Function<String, Double> traffic =
        key -> growth(first.traffic(), last.traffic(), key) / seconds;
    var nodes = ThreadTime.NONE;
    double onDisk = 0;
    double rig = 0;
    for (var thread : last.threads().entrySet()) {
      var before = first.threads().getOrDefault(thread.getKey(), ThreadTime.NONE);
      var time = thread.getValue().minus(before).times(1 / seconds);
      if (thread.getKey().startsWith("rig/")) {
        rig += time.running();
      } else {
        nodes = nodes.plus(time);
        onDisk += ON_DISK.matcher(thread.getKey()).find() ? time.kernel() : 0;
        cores.merge(thread.getKey(), time, ThreadTime::plus);
      }
    }
    double idle = cpu.apply("idle");
    double waitingForDisk = cpu.apply("iowait");
    double stolen = cpu.apply("steal");
    var cells = new ArrayList<String>();
    for (double part :
        new double[] {
          nodes.user(),
          nodes.kernel() - onDisk,
          onDisk + waitingForDisk,
          rig,
          last.cores() - nodes.running() - rig - waitingForDisk - stolen - idle,
          stolen,
          idle,
          nodes.queued()
        }) {
      cells.add(format("%.0f", 100 * part / last.cores()));
    }
    cells.add(format("%.0f", traffic.apply("bytes") * 8 / 1e6));
    cells.add(format("%.0f", traffic.apply("packets")));
    cells.add(format("%.0f", traffic.apply("resent")));
    cells.add(format("%.0f", traffic.apply("written") / 1e6));
    machines.add(name, cells);
  }

  private static double growth(Map<String, Double> first, Map<String, Double> last, String key) {
    return last.getOrDefault(key, 0.0) - first.getOrDefault(key, 0.0);
  }

  private String threads(double stepsPerSecond) {
    var totals = new TreeMap<String, ThreadTime>();
    cores.forEach(
        (name, time) -> {
          totals.merge(name.substring(0, name.indexOf('/')), time, ThreadTime::plus);
          totals.merge("all nodes", time, ThreadTime::plus);
        });
    double least = LEAST_SHARE * totals.getOrDefault("all nodes", ThreadTime.NONE).running();
    var rows = new ArrayList<>(totals.entrySet());
    cores.entrySet().stream()
        .filter(thread -> thread.getValue().running() >= least)
        .sorted(Comparator.comparingDouble(thread -> -thread.getValue().running()))
        .forEach(rows::add);
    var table = new Table();
    table.add("threads", List.of("cores", "µs a step", "in the kernel", "queued for a core"));
    for (var row : rows) {
      var each = row.getValue().times(1e6 / stepsPerSecond);
      table.add(
          row.getKey(),
          List.of(
              format("%.2f", row.getValue().running()),
              format("%.0f", each.running()),
              format("%.0f", each.kernel()),
              format("%.0f", each.queued())));
    }
    return table.toString();
  }
}
