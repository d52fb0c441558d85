package dev.forkline.replication;

import static dev.forkline.replication.Cluster.succeeds;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.wire.Message;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two replicas find their snapshots damaged, and the third has little or nothing. */
class LastCopyTest extends ClusterStory {
  private static final String WAITING = "a member that holds the group's data";
  private Path early;

  @BeforeEach
  void takeSnapshots() throws Exception {
    cluster.snapshotEvery = 10;
    cluster.found("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
    cluster.kill("c");
    early = cluster.copyDisk("c");
    cluster.start("c");
    cluster.commitMany("entry", 25);
    cluster.assertNothingLost("a", "b", "c");
  }

  private void spoilSnapshotOf(String node) throws Exception {
    for (Path file : cluster.files(node, "group-0/snapshots/\\d+/files/entries")) {
      Files.writeString(file, "rot", ISO_8859_1);
    }
  }

  private void assertTheGroupWaits() throws Exception {
    cluster.await(
        "a to have heard from all",
        () -> WAITING.equals(cluster.status("a").waitingFor()) || cluster.isPastSuspicion("a"));
    cluster.assertStays(
        "neither takes part", () -> !cluster.isPastSuspicion("a") && !cluster.isPastSuspicion("b"));
    assertThat(cluster.leaders()).isEmpty();
  }

  @Test
  void anEmptyReplicaDoesNotStartTheGroupAgainEvenOnTheOperatorsWord() throws Exception {
    cluster.wires.drop(call -> call.carriesEntries() || call.request() instanceof Message.Offer);
    cluster.kill("c");
    cluster.wipe("c");
    cluster.start("c");
    cluster.await("c to be introduced", () -> !cluster.status("c").members().isEmpty());
    cluster.kill("a", "b", "c");
    spoilSnapshotOf("a");
    spoilSnapshotOf("b");
    cluster.wires.heal();

    cluster.start("a", "b", "c");

    assertTheGroupWaits();
    for (Ledger ledger : cluster.ledgers()) {
      assertThat(succeeds(ledger.log.forceResume())).isFalse();
    }
    assertTheGroupWaits();
    assertThat(cluster.files("a", "damaged/snapshots/.*/entries")).isNotEmpty();
  }

  @Test
  void aPartOfTheLogServesOnlyOnTheOperatorsWord() throws Exception {
    cluster.kill("a", "b", "c");
    spoilSnapshotOf("a");
    spoilSnapshotOf("b");
    cluster.rollBack("c", early);

    cluster.start("a", "b", "c");

    assertTheGroupWaits();
    cluster.history.forgetFrom("entry0");
    cluster.acknowledged.subList(1, cluster.acknowledged.size()).clear();
    cluster.await("the order", () -> succeeds(cluster.ledger("a").log.forceResume()));
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void oneSoundCopyRefillsBoth() throws Exception {
    cluster.kill("a", "b", "c");
    spoilSnapshotOf("a");
    spoilSnapshotOf("b");

    cluster.start("a", "b", "c");

    cluster.assertNothingLost("a", "b", "c");
  }
}
