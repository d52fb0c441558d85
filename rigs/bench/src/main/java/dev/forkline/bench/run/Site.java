package dev.forkline.bench.run;

import dev.forkline.bench.cluster.Cluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a benchmark runs.
 *
 * @param cluster a running cluster, or null to start one as {@code own} says
 * @param toolServers running tool servers, or none to start {@code toolProcesses} for each mode
 * @param relays for a tool server, where each worker finds a relay to it
 * @param namespace a name shared with other load generators, or null for a fresh one
 * @param startAt the second since the epoch at which arrivals begin, or 0 for at once
 */
public record Site(
    @Nullable Cluster cluster,
    Own own,
    List<String> toolServers,
    Map<String, String> relays,
    int toolProcesses,
    @Nullable String namespace,
    long startAt) {

  /** With no {@code launcher}, the cluster is of this build. */
  public record Own(
      int coordinators, int workers, int port, Path scratch, @Nullable String launcher) {}
}
