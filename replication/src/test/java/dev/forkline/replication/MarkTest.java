package dev.forkline.replication;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.GroupStatus.Role;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica is dead, and another crashes. */
class MarkTest extends ClusterStory {
  private final Set<List<String>> checkIns = ConcurrentHashMap.newKeySet();

  @BeforeEach
  void watchCheckIns() {
    cluster.format = 4;
    cluster.wires.add(
        (call, delivery) -> {
          Message.Reply reply = delivery.deliver();
          if (call.request() instanceof Message.CheckIn && reply instanceof Message.Done) {
            checkIns.add(List.of(call.from(), call.to()));
          }
          return reply;
        });
  }

  @Test
  void twoOfThreeCrashInTurnWhileTheThirdIsDead() throws Exception {
    cluster.found("a", "b", "c");
    cluster.kill("c");
    for (String node : List.of("a", "b", "b")) {
      awaitKnown(node, node.equals("a") ? "b" : "a");
      cluster.commit("before " + node + " crashes");
      kill(node);
      cluster.start(node);
      cluster.assertNothingLost("a", "b");
    }
  }

  /** A second would be given a new ticket, which voids the first's, and so on without end. */
  @Test
  void aFarPeerIsToldOfAMarkByOneCheckInAtATime() throws Exception {
    Set<List<String>> open = ConcurrentHashMap.newKeySet();
    var overlaps = new AtomicInteger();
    cluster.wires.add(
        (call, delivery) -> {
          if (call.request() instanceof Message.CheckIn) {
            var pair = List.of(call.from(), call.to());
            overlaps.addAndGet(open.add(pair) ? 0 : 1);
            LockSupport.parkNanos(MILLISECONDS.toNanos(800));
            open.remove(pair);
          }
          return delivery.deliver();
        });

    cluster.found("a", "b", "c");
    awaitKnown("a", "b", "c");
    awaitKnown("b", "a", "c");

    assertThat(overlaps).hasValue(0);
  }

  @Test
  void oneOfFiveNeedsTwoThatConfirm() throws Exception {
    cluster.found("a", "b", "c", "d", "e");
    awaitKnown("b", "a", "c");
    cluster.kill("d", "e");
    cluster.commit("step");
    kill("b");
    var away = cluster.wires.isolate("c");
    cluster.start("b");
    assertBIsSuspect();

    cluster.wires.remove(away);
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aWipedReplicaIsRefilled() throws Exception {
    cluster.found("a", "b", "c");
    awaitKnown("b", "a");
    cluster.kill("c");
    cluster.commit("step");
    kill("b");
    cluster.wipe("b");
    cluster.start("b");
    cluster.assertNothingLost("a", "b");
  }

  @Test
  void aFollowersOldDiskStillOwesWhatItAcknowledged() throws Exception {
    loseAStepThatOnlyCShares("c");
  }

  @Test
  void aLeadersOldDiskStillOwesWhatItCommitted() throws Exception {
    loseAStepThatOnlyCShares("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void toGiveThatUpBeginsAnEraWhoeverIsAsked(boolean asksTheOther) throws Exception {
    awaitAStepThatOnlyCShares("c");
    if (asksTheOther) {
      cluster.kill("a");
      cluster.start("a");
      cluster.awaitWaiting("a", "an answer from c");
    }
    cluster.history.forgetFrom("step");
    cluster.acknowledged.remove("step");

    var asked = cluster.ledger(asksTheOther ? "a" : "b");
    cluster.await("the order", () -> Cluster.succeeds(asked.log.forceResume()));

    cluster.assertNothingLost("a", "b");
    assertThat(Era.of(cluster.status("a").term())).isOne();
  }

  @Test
  void soDoesAMarkThatNobodyIsLeftToConfirmWhateverAnOperatorSays() throws Exception {
    awaitAStepThatOnlyCShares("c");
    cluster.disksAreVouchedFor = true;
    cluster.kill("a", "b");
    cluster.start("a", "b");
    cluster.awaitWaiting("a", "an answer from c");
    cluster.awaitWaiting("b", "an answer from c");
    cluster.history.forgetFrom("step");
    cluster.acknowledged.remove("step");

    cluster.await("the order", () -> Cluster.succeeds(cluster.ledger("a").log.forceResume()));

    cluster.assertNothingLost("a", "b");
    assertThat(Era.of(cluster.status("a").term())).isOne();
  }

  @ParameterizedTest
  @CsvSource({"a, true, 0", "a, false, 1", "b, false, 1"})
  void afterACrashOfAllOnlyMarksShowThatNoDiskIsOld(String asked, boolean bKeepsIts, long era)
      throws Exception {
    cluster.found("a", "b", "c");
    awaitKnown("a", "b");
    awaitKnown("b", "a");
    cluster.commit("step");
    cluster.assertNothingLost("a", "b", "c");
    cluster.kill("a", "b", "c");
    if (!bKeepsIts) {
      Files.delete(cluster.marks("b"));
    }
    cluster.start("a", "b");
    cluster.awaitWaiting("a", "an answer from c");
    cluster.awaitWaiting("b", "an answer from c");

    cluster.await("the order", () -> Cluster.succeeds(cluster.ledger(asked).log.forceResume()));

    cluster.assertNothingLost("a", "b");
    assertThat(Era.of(cluster.status("a").term())).isEqualTo(era);
  }

  private void loseAStepThatOnlyCShares(String leader) throws Exception {
    awaitAStepThatOnlyCShares(leader);
    cluster.start("c");
    cluster.assertNothingLost("a", "b", "c");
  }

  private void awaitAStepThatOnlyCShares(String leader) throws Exception {
    cluster.found("a", "b", "c");
    kill("b");
    Path yesterday = cluster.copyDisk("b");
    cluster.start("b");
    awaitKnown("b", "a");
    cluster.lead(leader);
    var lagging = cluster.wires.drop(call -> call.to().equals("a") && call.carriesEntries());
    cluster.commit("step");
    cluster.kill("b", "c");
    cluster.wires.remove(lagging);
    cluster.rollBack("b", yesterday);
    cluster.start("b");

    cluster.await(
        "b to name the node that it needs",
        () -> String.valueOf(cluster.status("b").waitingFor()).matches("entries .*, from c"));
    cluster.assertStays("nobody leads without the step", () -> cluster.leaders().isEmpty());
  }

  /** A cold process is slow to send anything, and a stamp that comes late looks like an image's. */
  @Test
  void aStartThatDiesAfterItsFirstQuestionLeavesTheMarkValid() throws Exception {
    cluster.electionMillis = 500;
    cluster.found("a", "b", "c");
    awaitKnown("b", "a");
    cluster.kill("b", "c");
    var cold = new AtomicBoolean(true);
    var asked = new AtomicBoolean();
    var dying =
        cluster.wires.add(
            (call, delivery) -> {
              if (asked.get()) {
                throw new IOException("dead");
              }
              if (call.request() instanceof Message.ShowMark
                  && call.to().equals("a")
                  && cold.getAndSet(false)) {
                LockSupport.parkNanos(400_000_000);
              }
              Message.Reply reply = delivery.deliver();
              asked.compareAndSet(false, call.isProbe() && call.from().equals("b"));
              return reply;
            });
    cluster.start("b");
    cluster.await("b to ask", asked::get);
    cluster.kill("b");
    cluster.wires.remove(dying);

    cluster.start("b");
    cluster.assertNothingLost("a", "b");
  }

  @Test
  void afterAPowerCutItWaits() throws Exception {
    cluster.found("a", "b", "c");
    awaitKnown("b", "a");
    cluster.kill("b", "c");
    Files.delete(cluster.marks("b"));
    cluster.start("b");
    assertBIsSuspect();
  }

  @Test
  void aMarkIsVoidOnceTheVolumeHasRunOnAnotherMachine() throws Exception {
    cluster.found("a", "b", "c");
    awaitKnown("b", "a");
    kill("b");
    Path firstMachine = Files.move(cluster.marks("b"), cluster.marks("first machine"));
    // So it tells nobody of its own mark, just like an older release.
    cluster.wires.drop(call -> call.request() instanceof Message.CheckIn);
    cluster.start("b");
    cluster.assertNothingLost("a", "b", "c");

    cluster.kill("b", "c");
    Files.move(firstMachine, cluster.marks("b"), REPLACE_EXISTING);
    cluster.start("b");
    assertBIsSuspect();
  }

  @Test
  void aMarkFromAnImageOfTheMemoryIsRefused() throws Exception {
    cluster.found("a", "b", "c");
    awaitKnown("b", "a");
    Path image = Files.copy(cluster.marks("b"), cluster.marks("image"));
    kill("a"); // So that b checks in again at once.
    cluster.start("a");
    awaitKnown("b", "a");

    cluster.kill("b", "c");
    Files.move(image, cluster.marks("b"), REPLACE_EXISTING);
    cluster.start("b");
    assertBIsSuspect();
  }

  @Test
  void aChangeOfMembersVoidsAMark() throws Exception {
    cluster.found("a", "b", "c");
    awaitKnown("b", "a", "c");
    cluster.wires.drop(call -> call.request() instanceof Message.CheckIn);
    cluster.start("d");
    cluster.changeMembers("a", "b", "d");
    cluster.assertNothingLost("a", "b", "d");

    cluster.kill("b", "c", "d");
    cluster.start("b");
    assertBIsSuspect();
  }

  @Test
  void refillingAReplicaOverAnOldChangeOfMembersVoidsNoOthersMark() throws Exception {
    cluster.found("a", "b");
    cluster.start("c");
    cluster.changeMembers("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
    kill("b"); // So that its next check-in is surely from after the change.
    cluster.start("b");
    cluster.assertNothingLost("a", "b", "c");
    awaitKnown("b", "a");
    cluster.wires.drop(call -> call.request() instanceof Message.CheckIn);

    kill("c");
    cluster.wipe("c");
    cluster.start("c");
    cluster.assertNothingLost("a", "b", "c");

    cluster.kill("b", "c");
    cluster.start("b");
    cluster.assertNothingLost("a", "b");
  }

  @Test
  void aCleanStopLeavesNoMarkBesideItsFarewell() throws Exception {
    cluster.found("a", "b", "c");
    awaitKnown("b", "a");
    cluster.stop("b");
    assertThat(cluster.marks("b")).doesNotExist();
  }

  @Test
  void nobodyHearsOfAMarkUntilEveryNodeReadsThem() throws Exception {
    cluster.format = 3;
    cluster.found("a", "b", "c");
    cluster.assertStays("no replica checks in", checkIns::isEmpty);
  }

  private void kill(String node) {
    cluster.kill(node);
    checkIns.removeIf(pair -> pair.contains(node));
  }

  private void awaitKnown(String node, String... peers) throws Exception {
    for (String peer : peers) {
      cluster.await(peer + " to know a mark", () -> checkIns.contains(List.of(node, peer)));
    }
  }

  private void assertBIsSuspect() throws Exception {
    cluster.await(
        "b to have asked",
        () -> String.valueOf(cluster.status("b").waitingFor()).startsWith("an answer from"));
    cluster.assertStays(
        "b takes no part",
        () -> cluster.status("b").role() == Role.RECOVERING && !cluster.isPastSuspicion("b"));
  }
}
