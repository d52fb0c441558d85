package dev.forkline.replication;

import static dev.forkline.replication.Cluster.GROUP;
import static dev.forkline.replication.Cluster.succeeds;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.replication.host.Hosts;
import dev.forkline.replication.wire.Message;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class LogTest extends ClusterStory {

  @Test
  void aSoleReplicaKeepsItsEntriesAcrossARestart() throws Exception {
    cluster.snapshotEvery = 5;
    cluster.found("a");
    cluster.commitMany("entry", 22);
    cluster.commit("");
    cluster.restart("a");
    cluster.assertNothingLost("a");
    assertThat(cluster.ledger("a").snapshotsRestored).hasPositiveValue();
  }

  @Test
  void foundingOnOneMemberIsEnough() throws Exception {
    cluster.start("a", "b", "c");
    cluster.host("a").found(new GroupName(GROUP, 0), cluster.members("a", "b", "c"));
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aGroupFoundedFromASnapshotGivesItToEveryMember() throws Exception {
    Path backup = Files.createDirectory(root.resolve("backup"));
    Files.writeString(backup.resolve("entries"), "ledger\nfrom the backup\n");
    Hosts.found(cluster.dir("a"), GROUP, cluster.members("a", "b", "c"), backup);
    cluster.acknowledged.add("from the backup");
    cluster.start("a", "b", "c");
    cluster.consent("b", "c"); // They cannot tell this from the loss of their disks.
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aKilledLeaderIsReplacedAndCatchesUpWhenItReturns() throws Exception {
    cluster.found("a", "b", "c");
    cluster.commit("before");
    cluster.kill("a");
    cluster.commit("after");
    cluster.start("a");
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aLargeEntryLeavesTheHeapOfAnIdleLeaderAndStillReachesALateFollower() throws Exception {
    cluster.found("a", "b", "c");
    cluster.lead("a");
    cluster.kill("c");
    cluster.commit("x".repeat(3 << 20)); // The segment that c needs next may stay.
    String text = "0123456789ab".repeat(600_000);

    WeakReference<byte[]> entry = commitAsBytes(text);
    cluster.await(
        "the entry to be collected",
        () -> {
          System.gc();
          return entry.refersTo(null);
        });

    cluster.start("c");
    cluster.assertNothingLost("a", "b", "c");
  }

  private WeakReference<byte[]> commitAsBytes(String text) throws Exception {
    byte[] entry = text.getBytes(ISO_8859_1);
    requireNonNull(cluster.host("a").log(GROUP)).append(cluster.status("a").term(), entry).get();
    cluster.acknowledged.add(text);
    return new WeakReference<>(entry);
  }

  @Test
  void aLargeEntryArrivesWhole() throws Exception {
    cluster.found("a", "b", "c");
    cluster.commit("0123456789ab".repeat(200_000));
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  @Tag("long")
  void theLargestEntryArrivesWhole() throws Exception {
    cluster.found("a", "b", "c");
    cluster.commit("x".repeat(Log.MAX_ENTRY_BYTES));
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void anEntryOverTheLimitIsRefused() throws Exception {
    cluster.found("a");
    Ledger a = cluster.ledger("a");
    assertThatThrownBy(a.log.append(a.term, new byte[Log.MAX_ENTRY_BYTES + 1])::join)
        .hasMessageContaining("over the limit");
  }

  @Test
  void aResignedTermTakesNoMoreEntriesAndANewOneFollows() throws Exception {
    cluster.found("a");
    Ledger a = cluster.ledger("a");
    long term = a.term;
    a.log.resign(term);
    assertThat(succeeds(a.log.append(term, new byte[] {'x'}))).isFalse();
    cluster.await("a new term", () -> a.term > term);
    assertThat(succeeds(a.log.append(term, new byte[] {'x'}))).isFalse();
    cluster.assertNothingLost("a");
    assertThat(a.entries()).doesNotContain("x");
  }

  @Test
  void aCutOffLeaderCommitsNothingAndIsDeposed() throws Exception {
    cluster.found("a", "b", "c");
    cluster.wires.isolate("a");
    assertThat(succeeds(cluster.append(cluster.ledger("a"), "alone"))).isFalse();
    cluster.await("a to be deposed", () -> !cluster.leaders().contains("a"));
    cluster.commit("without a");
    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c");
    assertThat(cluster.ledger("a").entries()).doesNotContain("alone");
  }

  @Test
  void aClosingLeaderHandsOverWithoutAnElectionTimeOut() throws Exception {
    cluster.electionMillis = 2_000; // The successor gets one election, and its votes need a sync.
    cluster.found("a", "b", "c");
    cluster.commit("before");
    // With no pre-vote, nobody can be elected unless the leader asks it to take over.
    cluster.wires.drop(call -> call.request() instanceof Message.Vote && !call.isRealVote());
    cluster.host("a").close();
    cluster.assertNothingLost("b", "c");
  }

  @Test
  void theLeaderShowsHowFarAFollowerLags() throws Exception {
    cluster.found("a", "b", "c");
    cluster.wires.isolate("c");
    cluster.commitMany("entry", 5);
    cluster.lead("a");
    cluster.await("the lag", () -> cluster.status("a").lag().getOrDefault("c", 0L) >= 5);
    assertThat(succeeds(cluster.ledger("a").log.transferLeadership("c"))).isFalse();
  }
}
