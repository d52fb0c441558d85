package dev.forkline.bench.machine;

import dev.forkline.bench.machine.Reading.ThreadTime;
import dev.forkline.bench.tools.Micros;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Reads a Linux machine's counters. A thread that has ended keeps the time that it was seen with.
 */
final class Counters {
  private static final double TICKS_A_SECOND = 100;
  private static final int SECTOR_BYTES = 512;
  private static final List<String> CPU =
      List.of("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal");

  /** Each kind of process, by a word in its command line. */
  private static final Map<String, Pattern> KINDS =
      new TreeMap<>(
          Map.of(
              "coordinators", Pattern.compile("\\.CoordinatorMain "),
              "workers", Pattern.compile("\\.WorkerMain "),
              "rig", Pattern.compile("\\.ToolsCommand |\\.Forkline bench ")));

  /** Numbers, and the names of groups and nodes, which would tell threads of one job apart. */
  private static final Pattern PARTICULARS =
      Pattern.compile("^\\S*@|(?<=^net)-.*|(?<=group).*|[-#. \\d]+$");

  private final Path proc;
  private final Map<Path, ThreadTime> seen = new HashMap<>();
  private final Map<String, ThreadTime> threads = new TreeMap<>();

  Counters(Path proc) {
    this.proc = proc;
  }

  Reading read() throws IOException {
    double at = Micros.now() / 1e6;
    var stat = Files.readAllLines(proc.resolve("stat"));
    var cpu = new TreeMap<String, Double>();
    for (int i = 0; i < CPU.size(); i++) {
      cpu.put(CPU.get(i), number(stat.getFirst(), i + 1) / TICKS_A_SECOND);
    }
    int cores = (int) stat.stream().filter(line -> line.matches("cpu\\d.*")).count();
    for (Path process : numbered(proc)) {
      try {
        addThreads(process);
      } catch (IOException ended) {
        // Its time so far has been counted.
      }
    }
    return new Reading(at, cores, cpu, traffic(), new TreeMap<>(threads));
  }

  private Map<String, Double> traffic() throws IOException {
    var traffic = new TreeMap<String, Double>();
    // A tunnel's traffic is also its carrier's, so the device with the most is taken.
    for (String line : Files.readAllLines(proc.resolve("net/dev"))) {
      if (line.contains(":") && !line.strip().startsWith("lo:")) {
        traffic.merge("bytes", number(line.replace(':', ' '), 9), Math::max);
        traffic.merge("packets", number(line.replace(':', ' '), 10), Math::max);
      }
    }
    var tcp =
        Files.readAllLines(proc.resolve("net/snmp")).stream()
            .filter(line -> line.startsWith("Tcp:"))
            .toList();
    traffic.put("resent", number(tcp.getLast(), words(tcp.getFirst()).indexOf("RetransSegs")));
    for (String line : Files.readAllLines(proc.resolve("diskstats"))) {
      if (words(line).get(2).matches("(v|s|xv)d[a-z]+|nvme\\d+n\\d+")) {
        traffic.merge("written", number(line, 9) * SECTOR_BYTES, Double::sum);
      }
    }
    return traffic;
  }

  private void addThreads(Path process) throws IOException {
    String command = Files.readString(process.resolve("cmdline")).replace('\0', ' ');
    for (var kind : KINDS.entrySet()) {
      if (kind.getValue().matcher(command).find()) {
        for (Path thread : numbered(process.resolve("task"))) {
          addThread(kind.getKey(), thread);
        }
      }
    }
  }

  private void addThread(String kind, Path thread) throws IOException {
    String stat = Files.readString(thread.resolve("stat"));
    String name = stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')'));
    String fields = stat.substring(stat.lastIndexOf(')') + 1);
    var time =
        new ThreadTime(
            number(fields, 11) / TICKS_A_SECOND,
            number(fields, 12) / TICKS_A_SECOND,
            number(Files.readString(thread.resolve("schedstat")), 1) / 1e9);
    var before = seen.put(thread, time);
    threads.merge(
        kind + "/" + PARTICULARS.matcher(name).replaceAll(""),
        before == null ? time : time.minus(before),
        ThreadTime::plus);
  }

  private static List<Path> numbered(Path folder) throws IOException {
    try (var entries = Files.list(folder)) {
      return entries.filter(path -> path.getFileName().toString().matches("\\d+")).toList();
    }
  }

  private static double number(String line, int position) {
    return Double.parseDouble(words(line).get(position));
  }

  private static List<String> words(String line) {
    return List.of(line.strip().split("\\s+"));
  }
}
