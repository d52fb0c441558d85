package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.GroupStatus.Role;
import dev.forkline.replication.wire.Message;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One replica is dead, and another stops cleanly. */
class FarewellTest extends ClusterStory {
  @BeforeEach
  void allowForABusyMachine() {
    cluster.electionMillis = 1_000; // A replica that stops waits this long for its keepers.
  }

  @Test
  void twoOfThreeRestartInTurnWhileTheThirdIsDead() throws Exception {
    cluster.found("a", "b", "c");
    cluster.kill("c");

    for (String node : List.of("a", "b", "b")) {
      cluster.commit("before " + node + " stops");
      cluster.stop(node);
      cluster.start(node);
      cluster.assertNothingLost("a", "b");
    }
  }

  @Test
  void oneOfFiveRestartsWhileTwoAreDead() throws Exception {
    cluster.found("a", "b", "c", "d", "e");
    cluster.kill("d", "e");
    cluster.commit("step");

    cluster.stop("a");
    cluster.start("a");

    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aReplicaThatComesBackWipedIsRefilled() throws Exception {
    cluster.found("a", "b", "c");
    cluster.kill("c");
    cluster.commit("step");

    cluster.stop("b");
    cluster.wipe("b");
    cluster.start("b");

    cluster.assertNothingLost("a", "b");
  }

  @Test
  void anOldDiskStillOwesWhatItsFarewellSays() throws Exception {
    cluster.found("a", "b", "c");
    cluster.kill("b");
    Path yesterday = cluster.copyDisk("b");
    cluster.start("b");
    cluster.awaitReady("b");
    var away = cluster.wires.isolate("c");
    cluster.commit("step");
    cluster.stop("b");

    cluster.rollBack("b", yesterday);
    cluster.wires.drop(call -> call.touches("a") && !(call.request() instanceof Message.Probe));
    cluster.start("b");
    cluster.await("b to have its farewell", () -> cluster.isPastSuspicion("b"));
    cluster.wires.remove(away);

    cluster.assertStays(
        "b votes for no log without the step",
        () ->
            cluster.status("b").role() == Role.RECOVERING
                && cluster.status("c").role() != Role.LEADER);
    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aFarewellServesOneStart() throws Exception {
    cluster.found("a", "b", "c");
    cluster.commit("step");
    cluster.stop("b");
    Path stopped = cluster.copyDisk("b");
    cluster.start("b");
    cluster.assertNothingLost("a", "b", "c");

    cluster.kill("b");
    cluster.rollBack("b", stopped);
    cluster.wires.isolate("c");
    cluster.start("b");

    assertBWaitsForC();
  }

  @Test
  void aFarewellThatTheNetworkHeldUpPastTheNextStartIsNotKept() throws Exception {
    cluster.found("a", "b", "c");
    cluster.commit("step");
    var late = new CopyOnWriteArrayList<Wires.Call>();
    cluster.wires.drop(call -> call.request() instanceof Message.Leave && late.add(call));
    cluster.stop("b");
    Path stopped = cluster.copyDisk("b");
    cluster.start("b");
    cluster.assertNothingLost("a", "b", "c");
    cluster.kill("b");
    cluster.rollBack("b", stopped);

    assertThat(late).singleElement().matches(call -> call.to().equals("a"));
    cluster.wires.send("c", cluster.members("a").getFirst(), late.getFirst().request());
    cluster.wires.isolate("c");
    cluster.start("b");

    assertBWaitsForC();
  }

  @Test
  void aFarewellGoesWithItsKeeper() throws Exception {
    cluster.found("a", "b", "c");
    cluster.kill("c");
    cluster.commit("step");

    cluster.stop("b");
    cluster.stop("a");
    cluster.start("a", "b");

    assertBWaitsForC();
  }

  @Test
  void noneIsLeftUntilEveryNodeReadsFarewells() throws Exception {
    cluster.format = 1;
    cluster.found("a", "b", "c");
    cluster.kill("c");

    cluster.stop("b");
    cluster.start("b");

    assertBWaitsForC();
  }

  @Test
  void aKeeperStillTellsAFounderThatItsDiskIsFromWhenItWasAlone() throws Exception {
    cluster.found("a");
    cluster.commit("alone");
    cluster.kill("a");
    Path alone = cluster.copyDisk("a");
    cluster.witnesses = new String[] {"b"};
    cluster.start("a", "b");
    cluster.changeMembers("a", "b");
    cluster.assertNothingLost("a", "b");

    cluster.stop("a");
    cluster.rollBack("a", alone);
    cluster.start("a");

    cluster.assertNothingLost("a", "b");
  }

  @Test
  void aFoundersEarlyDiskDoesNotUseUpItsFarewell() throws Exception {
    cluster.found("a");
    cluster.kill("a");
    Path alone = cluster.copyDisk("a");
    cluster.witnesses = new String[] {"b"};
    cluster.start("a", "b", "c");
    cluster.changeMembers("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
    cluster.kill("c");

    cluster.stop("a");
    cluster.rollBack("a", alone);
    cluster.start("a");

    cluster.assertNothingLost("a", "b");
  }

  @Test
  void aKeeperThatIsReplacedIsNotTakenForDead() throws Exception {
    cluster.found("a", "b", "c");
    cluster.stop("b");
    cluster.start("b", "d");
    cluster.lead("b");
    cluster.kill("c");

    cluster.changeMembers("b", "c", "d");

    cluster.assertNothingLost("b", "d");
  }

  private void assertBWaitsForC() throws Exception {
    cluster.awaitWaiting("b", "an answer from c");
    cluster.assertStays("b is suspect", () -> !cluster.isPastSuspicion("b"));
  }
}
