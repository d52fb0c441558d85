package dev.forkline.replication;

import static dev.forkline.replication.Cluster.GROUP;
import static dev.forkline.replication.Cluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.GroupStatus.Role;
import dev.forkline.replication.wire.Message;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MembershipTest extends ClusterStory {

  @Test
  void aDeadMemberIsReplacedFromASnapshot() throws Exception {
    cluster.snapshotEvery = 10;
    cluster.found("a", "b", "c");
    cluster.kill("c");
    cluster.commitMany("x".repeat(300), 30);
    cluster.start("d");
    cluster.changeMembers("a", "b", "d");
    cluster.awaitReady("d");
    cluster.kill("a");
    cluster.assertNothingLost("b", "d");
    assertThat(cluster.status("d").members()).isEqualTo(cluster.members("a", "b", "d"));
  }

  @Test
  void aSoleReplicaGrowsToThreeAndLeaves() throws Exception {
    cluster.found("a");
    cluster.commit("alone");
    cluster.start("b", "c", "d");
    cluster.changeMembers("b", "c", "d");
    cluster.host("a").remove(GROUP, cluster.members("b", "c", "d"));
    cluster.assertNothingLost("b", "c", "d");
    assertThat(cluster.host("a").logs()).isEmpty();
    assertThat(cluster.files("a", "group-.*")).isEmpty();
  }

  @Test
  void aFounderRolledBackToWhenItWasAloneWaitsForItsWitnessAndRefills() throws Exception {
    cluster.found("a");
    cluster.commit("alone");
    cluster.kill("a");
    Path alone = cluster.copyDisk("a");
    cluster.witnesses = new String[] {"b"};
    cluster.start("a", "b");
    cluster.changeMembers("a", "b");
    cluster.commit("together");
    cluster.kill("a", "b");
    cluster.rollBack("a", alone);

    cluster.start("a");
    cluster.awaitWaiting("a", "an answer from b");
    cluster.assertStays("a leads nothing", () -> cluster.leaders().isEmpty());

    cluster.start("b");
    cluster.assertNothingLost("a", "b");
  }

  @Test
  void aLastMemberIsNotTakenForAnOldDiskByOneThatLeft() throws Exception {
    cluster.found("a", "b");
    cluster.commit("together");
    cluster.changeMembers("a");
    cluster.commit("alone");
    cluster.witnesses = new String[] {"b"};
    cluster.restart("a", "b");
    cluster.assertNothingLost("a");
  }

  @Test
  void aWipedFounderThatCrashesWhileItRefillsDoesNotRunAlone() throws Exception {
    cluster.found("a");
    // So large that the entries which name b and c arrive in a later request.
    cluster.commit("x".repeat(600 << 10));
    cluster.start("b", "c");
    cluster.changeMembers("a", "b", "c");
    cluster.lead("b");
    cluster.awaitReady("a", "b", "c");
    cluster.kill("a");
    cluster.wipe("a");
    var begun = new AtomicBoolean();
    var stalled = new AtomicBoolean();
    cluster.wires.drop(
        call -> {
          boolean fromTheStart =
              call.request() instanceof Message.Append append && !append.raft().hasPreviousLog();
          if (call.to().equals("a") && fromTheStart) {
            begun.set(true);
          } else if (call.to().equals("a") && call.carriesEntries() && begun.get()) {
            stalled.set(true);
            return true;
          }
          return false;
        });
    cluster.start("a");
    cluster.await("the first entries to reach a", stalled::get);

    cluster.wires.isolate("a");
    cluster.restart("a");
    cluster.assertStays("a does not lead", () -> !cluster.leaders().contains("a"));

    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aNodeThatLeftCanJoinAgain() throws Exception {
    cluster.found("a", "b", "c");
    cluster.changeMembers("a", "b");
    cluster.host("c").remove(GROUP, cluster.members("a", "b"));
    cluster.changeMembers("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void twoOfFourCommitNothing() throws Exception {
    cluster.found("a", "b", "c", "d");
    cluster.wires.drop(call -> call.touches("c") || call.touches("d"));
    assertThat(succeeds(cluster.append(cluster.ledger("a"), "on two copies"))).isFalse();
    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c", "d");
  }

  @Test
  void aRemovalThatOnlyACutOffLeaderLoggedOverwritesNothing() throws Exception {
    cluster.found("a", "b", "c", "d");
    cluster.awaitNoLag("a");
    // The cut begins with the change's entry, or a could step down before it has logged that.
    var logged = new AtomicBoolean();
    var cut =
        cluster.wires.drop(
            call -> {
              if (call.request() instanceof Message.Append append
                  && append.raft().getEntriesList().stream()
                      .anyMatch(entry -> entry.getConfigurationEntry().getOldPeersCount() > 0)) {
                logged.set(true);
              }
              return logged.get() && call.touches("a") && !call.isProbe();
            });
    var removal =
        cluster.beginChange(
            "a",
            cluster.members("a", "b", "c"),
            () -> {
              var other = cluster.latestLeader();
              if (!logged.get() && other.isPresent() && cluster.ledger("a").term < 0) {
                succeeds(other.get().log.transferLeadership("a"));
              }
              return logged.get();
            });
    assertThat(succeeds(removal)).isFalse();
    cluster.commit("without a");
    cluster.await("a's machine to be told", () -> !cluster.leaders().contains("a"));
    cluster.wires.drop(call -> !call.between("a", "c"));
    cluster.wires.remove(cut);
    cluster.assertStays("a does not lead", () -> !cluster.leaders().contains("a"));
    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c", "d");
  }

  @Test
  void aNewcomerThatHasNotJoinedYetCountsForNothing() throws Exception {
    cluster.found("a", "b", "c");
    cluster.start("d");
    cluster.wires.drop(call -> call.request() instanceof Message.Append && !call.touches("d"));
    var entry = cluster.append(cluster.ledger("a"), "on a and d");
    cluster.ledger("a").log.changeMembers(cluster.members("a", "b", "c", "d"));
    assertThat(succeeds(entry)).isFalse();
    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c");
  }

  /**
   * Ratis by itself would let a and d commit as two of {a, b, d}, and b and c as two of the old.
   */
  @Test
  void aLeaderElectedInMidChangeCannotSplitTheGroup() throws Exception {
    cluster.found("a", "b", "c");
    cluster.start("d");
    cluster.wires.drop(call -> call.request() instanceof Message.Vote && !call.from().equals("a"));
    // If c answers late, it is to be removed first. Without b's word, that step is refused.
    cluster.wires.drop(call -> call.isProbe() && call.from().equals("a") && call.to().equals("b"));
    var jointTerm = new AtomicLong();
    cluster.wires.drop(
        call -> {
          call.termAdmitting("d").ifPresent(its -> jointTerm.compareAndSet(0, its));
          return jointTerm.get() > 0 && call.carriesEntries() && !call.between("a", "d");
        });
    cluster.awaitNoLag("a"); // A busy machine may have held an election while d started.
    Ledger a = cluster.ledger("a");
    cluster.beginChange(
        "a", cluster.members("a", "b", "d"), () -> cluster.status("d").members().size() == 4);
    long term = jointTerm.get();
    a.log.resign(term);
    cluster.await(
        "a to be elected again",
        () -> cluster.status("a").term() > term && cluster.status("a").role() == Role.LEADER);
    cluster.assertStays("a commits nothing with d alone", () -> a.term <= term);

    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void anOldDiskThatNamesMembersLongGoneFindsTheRealOnes() throws Exception {
    cluster.found("a", "b", "c");
    cluster.kill("c");
    Path old = cluster.copyDisk("c");
    cluster.start("c", "d", "e");
    cluster.changeMembers("c", "d", "e");
    cluster.host("a").remove(GROUP, cluster.members("c", "d", "e"));
    cluster.host("b").remove(GROUP, cluster.members("c", "d", "e"));
    cluster.commit("step");
    cluster.kill("c", "d", "e");
    cluster.rollBack("c", old);

    cluster.start("c");
    cluster.await("c to run", () -> cluster.status("c").role() != Role.STOPPED);
    cluster.assertStays("no second group", () -> cluster.host("a").logs().isEmpty());
    assertThat(cluster.status("c").role()).isEqualTo(Role.RECOVERING);

    cluster.start("d", "e");
    cluster.assertNothingLost("c", "d", "e");
  }
}
