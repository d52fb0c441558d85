package dev.forkline.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads the CPU time and resident memory of a cluster's processes. */
public final class Meter {
  private final List<Cluster.Node> nodes;
  // Kept, so that the time of a node that has died does not drop out of the total.
  private final Map<Cluster.Node, Double> lastCpuSeconds = new HashMap<>();

  public record Reading(Map<String, Double> cpuSecondsByRole, long residentBytes) {
    public double cpuSeconds() {
      return cpuSecondsByRole.values().stream().mapToDouble(seconds -> seconds).sum();
    }
  }

  public Meter(List<Cluster.Node> nodes) {
    this.nodes = nodes;
  }

  public Reading read() {
    var cpu = new TreeMap<String, Double>();
    long resident = 0;
    for (var node : nodes) {
      ProcessHandle.of(node.pid())
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(time -> lastCpuSeconds.put(node, time.toNanos() / 1e9));
      cpu.merge(node.role(), lastCpuSeconds.getOrDefault(node, 0.0), Double::sum);
      resident += residentBytes(node.pid());
    }
    return new Reading(cpu, resident);
  }

  private static long residentBytes(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc", "" + pid, "status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException e) {
      return 0; // The node is down.
    }
  }
}
