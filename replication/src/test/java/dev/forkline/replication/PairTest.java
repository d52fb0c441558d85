package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.replication.GroupStatus.Role;
import dev.forkline.replication.wire.Message;
import dev.forkline.testkit.KnownBug;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of two replicas is lost, as when a group that spreads loses its newcomer. */
class PairTest extends ClusterStory {

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void theOtherGoesOnWithEverythingThoughThatOneWasOnlyCutOff(String leader) throws Exception {
    cluster.found("a", "b");
    cluster.lead(leader);
    cluster.commit("before");
    var cut = cluster.wires.isolate("b");
    awaitLeaderless();

    assertThat(goesOnAlone()).isTrue();

    cluster.await("a to lead", () -> cluster.ledger("a").term >= 0);
    cluster.assertNothingLost("a");
    cluster.wires.remove(cut);
    cluster.start("c");
    cluster.changeMembers("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void notIfTheOtherHasDoneSoFirst(boolean newcomerAnswers) throws Exception {
    cluster.found("a", "b");
    var cut = cluster.wires.isolate("a");
    cluster.unheard.add("a");
    cluster.await(
        "b to go on",
        () ->
            Cluster.succeeds(cluster.ledger("b").log.goOnAlone())
                && cluster.status("b").members().size() == 1);
    awaitLeaderless();
    cluster.start("c");
    cluster.changeMembers("b", "c");
    cluster.witnesses = new String[] {"a", "b", "c"};
    cluster.wires.isolate("b");
    if (newcomerAnswers) {
      cluster.wires.remove(cut);
    }

    assertThatThrownBy(this::goesOnAlone).hasMessageContaining("silent");
  }

  @Test
  void oneThatWasWrittenOffDoesNotRefillItsWipedPartner() throws Exception {
    cluster.found("a", "b");
    cluster.kill("b");
    recover("a");
    cluster.start("c");
    cluster.changeMembers("a", "c");
    cluster.commit("without b");
    cluster.witnesses = new String[] {"a", "b", "c"};

    var pause = cluster.wires.isolate("c");
    cluster.kill("a");
    cluster.wipe("a");
    cluster.start("a", "b");
    cluster.awaitWaiting("a", "an answer from c");
    cluster.assertStays("a waits", () -> !cluster.isPastSuspicion("a"));

    cluster.wires.remove(pause);
    cluster.assertNothingLost("a", "c");
  }

  @Test
  @KnownBug("OP3")
  void itNeedsNoOperatorOnceTheOtherIsKnownToHaveLeft() throws Exception {
    cluster.found("a", "b");
    cluster.kill("b");
    awaitLeaderless();

    cluster.unheard.add("b");
    cluster.replaced.add("b");

    assertThatThrownBy(
            () -> cluster.assertStays("it waits", () -> cluster.status("a").members().size() == 2))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void notAfterARestart() throws Exception {
    cluster.found("a", "b");
    cluster.kill("a", "b");
    cluster.start("a");
    cluster.awaitWaiting("a", "an answer from b");

    assertThatThrownBy(this::goesOnAlone).hasMessageContaining("silent: [b]");
  }

  @Test
  void afterARestartItTakesTheOperatorsWord() throws Exception {
    cluster.found("a", "b");
    cluster.commit("before");
    restartAWithoutB();

    recover("a");

    cluster.assertNothingLost("a");
    cluster.start("b", "c");
    cluster.changeMembers("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void notFromAnOldDiskWhileANodeThatMayHaveJoinedSinceIsSilent() throws Exception {
    cluster.found("a", "b");
    cluster.witnesses = new String[] {"a", "b", "c"};
    cluster.kill("a");
    Path old = cluster.copyDisk("a");
    cluster.start("a", "c");
    cluster.changeMembers("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
    cluster.kill("a", "b", "c");
    cluster.rollBack("a", old);
    cluster.start("a");
    cluster.awaitWaiting("a", "an answer from b");
    cluster.unheard.addAll(List.of("b", "c"));

    assertThatThrownBy(cluster.ledger("a").log.forceResume()::get).hasMessageContaining("silent");

    cluster.start("c");
    recover("a");
    cluster.assertNothingLost("a", "c");
  }

  @Test
  void itsNextStartDoesNotTakeItsFilesForOldOnes() throws Exception {
    cluster.found("a", "b");
    cluster.commit("before");
    cluster.isKnownToHaveGrown = true;
    cluster.kill("b");
    recover("a");
    cluster.assertNothingLost("a");

    cluster.restart("a");

    cluster.assertNothingLost("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aThirdThatWasBeingAdmittedTakesItsPlace(boolean restarts) throws Exception {
    cluster.found("a", "b");
    cluster.commit("before");
    cluster.start("c");
    cluster.wires.drop(call -> call.to().equals("b") && call.admits("c"));
    cluster.wires.drop(call -> call.from().equals("b") && call.request() instanceof Message.Vote);
    cluster.awaitNoLag("a");
    // A leader that b elected in mid-change would end the change by itself.
    var logged = new AtomicBoolean();
    cluster.wires.watcher = call -> logged.compareAndSet(false, call.admits("c"));
    cluster.wires.drop(call -> logged.get() && call.touches("b"));
    cluster.beginChange("a", cluster.members("a", "b", "c"), logged::get);
    cluster.await("c to log it", () -> cluster.status("c").members().size() == 3);
    awaitLeaderless();
    if (restarts) {
      restartAWithoutB();
    }

    recover("a", "c");

    cluster.assertNothingLost("a", "c");
  }

  private void restartAWithoutB() throws Exception {
    cluster.kill("a", "b");
    cluster.start("a");
    cluster.awaitWaiting("a", "an answer from b");
  }

  /** As `forkline recover` does. */
  private void recover(String... nodes) throws Exception {
    cluster.unheard.add("b");
    awaitLeaderless();
    cluster.await(
        "the group to go on",
        () -> {
          for (String node : nodes) {
            Log log = cluster.ledger(node).log;
            boolean recovers = log.status().role() == Role.RECOVERING;
            var _ = Cluster.succeeds(recovers ? log.forceResume() : log.goOnAlone());
          }
          return cluster.latestLeader().isPresent();
        });
  }

  @Test
  void neverAsOneOfThree() throws Exception {
    cluster.found("a", "b", "c");
    cluster.kill("b", "c");
    awaitLeaderless();

    assertThatThrownBy(this::goesOnAlone).hasMessageContaining("a majority must answer");
  }

  private void awaitLeaderless() throws Exception {
    cluster.await("a to step down", () -> cluster.status("a").role() != Role.LEADER);
  }

  private boolean goesOnAlone() throws Exception {
    cluster.unheard.addAll(List.of("b", "c"));
    return cluster.ledger("a").log.goOnAlone().get();
  }
}
