package dev.forkline.replication;

import static dev.forkline.replication.Cluster.succeeds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.wire.Message;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change of members that was logged and cannot commit leaves the group with no leader. */
class ChangeNeedsAMajorityTest extends ClusterStory {
  @BeforeEach
  void allowForABusyMachine() {
    cluster.electionMillis = 1_000; // A replica that stops waits this long for its keepers.
  }

  @Test
  void aLivingMemberOfFiveIsNotRemovedWhileTwoAreDead() throws Exception {
    cluster.found("a", "b", "c", "d", "e");
    cluster.kill("d", "e");

    assertThat(succeeds(cluster.ledger("a").log.changeMembers(cluster.members("a", "b", "d", "e"))))
        .isFalse();

    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aDeadMemberIsNotDroppedWhileAnotherIsStopping() throws Exception {
    cluster.found("a", "b", "c");
    cluster.kill("c");
    Log a = cluster.ledger("a").log;
    var change = new AtomicReference<CompletableFuture<Void>>();
    cluster.wires.add(
        (call, delivery) -> {
          Message.Reply reply = delivery.deliver();
          if (call.request() instanceof Message.Leaving && change.get() == null) {
            change.set(a.changeMembers(cluster.members("a", "b")));
            change
                .get()
                .exceptionally(_ -> null)
                .copy()
                .completeOnTimeout(null, 300, MILLISECONDS)
                .join();
          }
          return reply;
        });

    cluster.stop("b");
    cluster.start("b");

    cluster.assertNothingLost("a", "b");
    assertThat(change.get()).isCompletedExceptionally();
  }

  @Test
  void aMemberThatIsToStopSeesAnOpenChangeThrough() throws Exception {
    cluster.found("a", "b", "c");
    cluster.awaitNoLag("a");
    cluster.kill("c");
    var stopping = new AtomicBoolean();
    cluster.wires.drop(
        call -> {
          stopping.compareAndSet(false, call.request() instanceof Message.Leaving);
          return false;
        });
    cluster.wires.add(
        (call, delivery) ->
            call.to().equals("b") && call.carriesEntries() && !stopping.get()
                ? new Message.Busy()
                : delivery.deliver());
    cluster.logJointEntry("a", "b");

    cluster.stop("b");
    cluster.start("b");

    cluster.assertNothingLost("a", "b");
  }

  @Test
  void aNewcomerIsNotAdmittedIfTheMajorityWentWhileItCaughtUp() throws Exception {
    cluster.found("a", "b", "c");
    cluster.start("d");
    var slow = cluster.wires.drop(call -> call.to().equals("d") && call.carriesEntries());
    var change = cluster.beginChange("a", cluster.members("a", "b", "c", "d"), this::callsD);
    cluster.await("d to be called", () -> cluster.isPastSuspicion("d"));
    cluster.kill("c");
    cluster.stop("b");

    cluster.wires.remove(slow);

    assertThat(succeeds(change)).isFalse();
    cluster.start("b");
    cluster.assertNothingLost("a", "b");
  }

  private CompletableFuture<Void> callANewcomerThatIsAlwaysBusy() throws Exception {
    cluster.found("a", "b", "c");
    cluster.wires.add(
        (call, delivery) -> call.to().equals("d") ? new Message.Busy() : delivery.deliver());
    cluster.awaitNoLag("a");
    return cluster.beginChange("a", cluster.members("a", "b", "d"), this::callsD);
  }

  private boolean callsD() throws Exception {
    return cluster.status("a").lag().containsKey("d");
  }

  @Test
  void aNewcomerThatNeverCatchesUpDoesNotHoldUpAHandOver() throws Exception {
    callANewcomerThatIsAlwaysBusy();

    var told = new AtomicBoolean();
    cluster.wires.watcher =
        call -> told.compareAndSet(false, call.request() instanceof Message.TakeOver);

    cluster.ledger("a").log.transferLeadership("b");

    cluster.await("b to be told to stand", told::get);
  }

  @Test
  void aNewcomerThatNeverCatchesUpIsGivenUpOnceAnotherIsWanted() throws Exception {
    var change = callANewcomerThatIsAlwaysBusy();
    cluster.start("e");

    cluster.changeMembers("a", "b", "e");

    assertThat(succeeds(change)).isFalse();
    cluster.assertNothingLost("a", "b", "e");
  }

  /** It seems to have the whole log until the members are asked, and then has no room for any. */
  @Test
  void aNewcomerThatFallsBehindAsItIsAdmittedIsGivenUp() throws Exception {
    cluster.found("a", "b", "c");
    cluster.awaitNoLag("a");
    var called = new AtomicBoolean();
    var asked = new AtomicBoolean();
    var refusals = new AtomicInteger();
    var behind = new CompletableFuture<Void>();
    cluster.wires.add(
        (call, delivery) -> {
          if (call.to().equals("c") && call.isProbe() && called.get()) {
            asked.set(true);
            behind.copy().completeOnTimeout(null, 1_000, MILLISECONDS).join();
          }
          if (!call.to().equals("d") || !(call.request() instanceof Message.Append append)) {
            return delivery.deliver();
          }
          called.set(true);
          if (!asked.get()) {
            return new Message.Appended(append.raft().getPreviousLog().getIndex());
          }
          if (refusals.getAndIncrement() == 0) {
            return new Message.Mismatch(0);
          }
          behind.complete(null);
          return new Message.Busy();
        });

    var change = cluster.beginChange("a", cluster.members("a", "b", "c", "d"), called::get);

    cluster.await("the change to end", change::isDone);
    cluster.changeMembers("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aChangeThatWasCalledOffTakesNoFurtherStep() throws Exception {
    cluster.found("a", "b", "c");
    cluster.start("d");
    Log a = cluster.ledger("a").log;
    var probes = new AtomicInteger();
    var callingOff = new CompletableFuture<CompletableFuture<Void>>();
    cluster.wires.add(
        (call, delivery) -> {
          if (call.from().equals("a") && call.isProbe() && probes.getAndIncrement() == 0) {
            var back = a.changeMembers(cluster.members("a", "b", "c"));
            callingOff.complete(back);
            back.exceptionally(_ -> null).completeOnTimeout(null, 500, MILLISECONDS).join();
          }
          return delivery.deliver();
        });

    assertThat(succeeds(a.changeMembers(cluster.members("a", "b", "d")))).isFalse();

    assertThat(succeeds(callingOff.get())).isTrue();
    assertThat(a.status().members()).isEqualTo(cluster.members("a", "b", "c"));
  }
}
