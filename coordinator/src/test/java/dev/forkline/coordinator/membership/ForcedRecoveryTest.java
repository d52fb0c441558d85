package dev.forkline.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.peers.Seeds;
import dev.forkline.coordinator.peers.Trio;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.GroupStatus.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForcedRecoveryTest {
  @TempDir Path directory;
  private volatile @Nullable Topology topology;

  @ParameterizedTest
  @CsvSource({
    "d, no replica answers; silent: [d]",
    "b, it has no leader; see what its replicas on [b] wait for"
  })
  void aGroupWhoseHoldersAreSilentOrEmptyIsReported(String holder, String outcome)
      throws IOException {
    topology = Topology.found("test", 2, 1, List.of(Trio.contact(holder)));
    try (var trio = new Trio()) {
      ForcedRecovery recovery = stoppedOn(trio, "a", "its disk");
      stoppedOn(trio, "b", "its disk");
      stoppedOn(trio, "c", "its disk");

      assertThat(trio.await(recovery.askAll(new TreeMap<>())).join())
          .containsEntry(1, outcome)
          .hasEntrySatisfying(0, it -> assertThat(it).endsWith(outcome));
    }
  }

  @Test
  void aGroupWhoseReplicasCannotStartIsReportedWithWhatEachWaitsFor() throws IOException {
    try (var trio = new Trio()) {
      ForcedRecovery recovery = stoppedOn(trio, "a", "an answer from d");
      stoppedOn(trio, "b", "room on the disk");
      stoppedOn(trio, "c", "its files to be opened");

      Map<Integer, String> outcomes = trio.await(recovery.askAll(new TreeMap<>())).join();

      assertThat(outcomes.get(0)).contains("a waits for an answer from d", "b waits for room");
    }
  }

  @Test
  void aClusterOfEmptyDisksIsReportedThoughItKnowsNoGroups() throws IOException {
    try (var trio = new Trio()) {
      ForcedRecovery recovery = recoveryOn(trio, "a", new NotingHost());
      recoveryOn(trio, "b", new NotingHost());
      recoveryOn(trio, "c", new NotingHost());

      assertThat(trio.await(recovery.askAll(new TreeMap<>())).join())
          .hasEntrySatisfying(Topology.METADATA, it -> assertThat(it).contains("restore a backup"));
    }
  }

  @Test
  void soIsAShardThatIsKnownOnlyOnceTheMetadataGroupHasResumed() throws IOException {
    try (var trio = new Trio()) {
      ForcedRecovery recovery = recoveryOn(trio, "a", new NotingHost());
      recoveryOn(trio, "b", new NotingHost());
      recoveryOn(trio, "c", new NotingHost());

      var outcomes = recovery.resume(new TreeMap<>(Map.of(Topology.METADATA, "resumed")));
      trio.deliver();
      topology = Topology.found("test", 1, 1, List.of(Trio.contact("d")));

      assertThat(trio.await(outcomes).join()).containsEntry(0, "no replica answers; silent: [d]");
    }
  }

  private ForcedRecovery stoppedOn(Trio trio, String node, String waitingFor) throws IOException {
    var host = new NotingHost();
    host.hold(
        new GroupStatus(0, Role.STOPPED, null, 0, -1, List.of(), false, waitingFor, Map.of()));
    return recoveryOn(trio, node, host);
  }

  private ForcedRecovery recoveryOn(Trio trio, String node, NotingHost host) throws IOException {
    var seeds = new Seeds(trio.mesh(node), List.of());
    return new ForcedRecovery(
        trio.mesh(node),
        host,
        new ClusterBinding(directory.resolve(node), seeds, null),
        () -> topology);
  }
}
