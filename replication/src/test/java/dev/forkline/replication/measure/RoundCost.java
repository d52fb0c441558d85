package dev.forkline.replication.measure;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;

/**
 * Measures three processes that hold 24 groups: CPU when idle and for each round, and failover.
 *
 * <p>Arguments: a scratch directory, the first of three ports, the entries' size in bytes, the
 * signal for the leader (KILL or STOP), and the main class of a node.
 */
final class RoundCost {
  static final int GROUPS = 24;
  static final int ROUNDS_A_SECOND = 1_000;
  private static final Duration WARM_UP = Duration.ofSeconds(40);
  private static final Duration WINDOW = Duration.ofSeconds(15);

  private final List<Process> nodes = new ArrayList<>();
  private final Map<String, Integer> leaders = new ConcurrentHashMap<>();
  private final BlockingQueue<String> reports = new LinkedBlockingQueue<>();

  public static void main(String[] args) throws Exception {
    var run = new RoundCost();
    try {
      for (int node = 0; node < 3; node++) {
        run.start(node, args);
      }
      run.measure();
      run.failOver(args[3]);
    } finally {
      run.nodes.forEach(Process::destroyForcibly);
    }
  }

  private void start(int node, String[] args) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var command = new ArrayList<>(List.of(java, "-Xmx1g", "--sun-misc-unsafe-memory-access=allow"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), args[4]));
    command.addAll(List.of("" + node, args[0], args[1], args[2]));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    nodes.add(process);
    Thread.startVirtualThread(
        () -> process.inputReader(UTF_8).lines().forEach(line -> heard(node, line)));
  }

  private void heard(int node, String line) {
    if (line.startsWith("leading")) {
      leaders.put(line, node);
    } else {
      reports.add(line);
    }
  }

  private void measure() throws Exception {
    while (leaders.size() < GROUPS) {
      Thread.sleep(10);
    }
    tell("load");
    Thread.sleep(WARM_UP);
    tell("load");
    double loaded = coresDuringWindow();
    List<String> latencies = tell("idle");
    double rounds = latencies.stream().mapToLong(l -> Long.parseLong(l.split(" ")[0])).sum();
    double rate = rounds / (double) WINDOW.toSeconds();
    System.out.printf(
        "%.0f rounds/s, %.2f cores, %.2f ms a round%n", rate, loaded, 1e3 * loaded / rate);
    latencies.forEach(System.out::println);
    System.out.printf("idle: %.3f cores%n", coresDuringWindow());
  }

  private void failOver(String signal) throws Exception {
    tell("load");
    int victim = IntStream.range(0, 3).boxed().max(Comparator.comparing(this::led)).orElseThrow();
    long groups = led(victim);
    long start = System.nanoTime();
    new ProcessBuilder("kill", "-" + signal, "" + nodes.get(victim).pid()).start().waitFor();
    var millis = new ArrayList<Long>();
    while (millis.size() < groups) {
      if (millis.size() < groups - led(victim)) {
        millis.add((System.nanoTime() - start) / 1_000_000);
      } else {
        Thread.sleep(2);
      }
    }
    System.out.printf(
        "%s: %d groups, median %d ms, last %d ms%n",
        signal, groups, millis.get(millis.size() / 2), millis.getLast());
  }

  private long led(int node) {
    return leaders.values().stream().filter(leader -> leader == node).count();
  }

  private List<String> tell(String order) throws Exception {
    var answers = new ArrayList<String>();
    for (Process node : nodes) {
      node.outputWriter(UTF_8).append(order).append('\n').flush();
      answers.add(reports.take());
    }
    return answers;
  }

  private double coresDuringWindow() throws InterruptedException {
    long before = cpuMillis();
    Thread.sleep(WINDOW);
    return (double) (cpuMillis() - before) / (double) WINDOW.toMillis();
  }

  private long cpuMillis() {
    return nodes.stream()
        .mapToLong(n -> n.info().totalCpuDuration().orElseThrow().toMillis())
        .sum();
  }
}
