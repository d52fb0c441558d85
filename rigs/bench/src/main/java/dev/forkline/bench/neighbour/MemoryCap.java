package dev.forkline.bench.neighbour;

import dev.forkline.bench.cluster.Cluster;
import dev.forkline.bench.cluster.Meter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Kills a node whose resident memory passes the cap, as a container's limit would. */
final class MemoryCap {
  private final long capBytes;
  private final List<Watched> nodes;
  private final Map<String, Long> peakBytesByRole = new TreeMap<>();

  // The handle is taken at the start, so that it cannot name a later process with the same id.
  private record Watched(String role, Optional<ProcessHandle> process, Meter meter) {}

  MemoryCap(Cluster cluster, long capBytes) {
    this.capBytes = capBytes;
    nodes =
        cluster.nodes().stream()
            .map(n -> new Watched(n.role(), ProcessHandle.of(n.pid()), new Meter(List.of(n))))
            .toList();
  }

  synchronized void enforce() {
    for (var node : nodes) {
      long bytes = node.meter().read().residentBytes();
      peakBytesByRole.merge(node.role(), bytes, Math::max);
      if (bytes > capBytes) {
        node.process().ifPresent(ProcessHandle::destroyForcibly);
      }
    }
  }

  /** Of the largest node of each role. */
  synchronized Map<String, Long> peakBytesByRole() {
    return new TreeMap<>(peakBytesByRole);
  }

  /** A process that nobody has reaped still counts as alive, but it has no memory. */
  synchronized long exited() {
    return nodes.stream().filter(node -> node.meter().read().residentBytes() == 0).count();
  }
}
