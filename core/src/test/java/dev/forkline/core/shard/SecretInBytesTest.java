package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkerId;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write with a secret in it is resent only by a worker that can tell whether it is the same. */
class SecretInBytesTest {
  private static final WorkerId OTHER = new WorkerId("w1", "first");
  private static final Outcome UNKNOWN = new Outcome.Unknown("HTTP 502", 0);

  private final Story story = new Story("steps: [{id: act, tool: ticket}]");

  @BeforeEach
  void sendTheFirstAttempt() {
    story.stage.redefine("ticket", "body", Map.of("key", "${{ secrets.ROUTING }}"));
    story.submit("a");
    story.stage.picked = OTHER;
  }

  @Test
  void everyLeaderResendsItThroughThatWorker() {
    story.endWrite(UNKNOWN);
    story.pass(1000);
    story.endWrite(UNKNOWN);
    story.failOver();
    story.pass(2000);
    story.endWrite(Story.success("{}"));

    assertThat(story.writers).hasSize(3).containsOnly(Story.WORKER);
    assertThat(story.writes).allMatch(write -> attempt(0).equals(write.call().original()));
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void itIsInDoubtIfThatWorkerRefusesTheResend() {
    story.endWrite(UNKNOWN);
    story.pass(1000);

    story.endWrite(new Outcome.Rejected("a secret has changed", false));

    assertThat(story.doubt("a").reason())
        .isEqualTo("a secret has changed; an earlier attempt may have been applied");
  }

  @Test
  void itWaitsForAWorkerThatIsBrieflyAway() {
    story.stage.away.add(Story.WORKER);
    story.endWrite(UNKNOWN);
    story.pass(5000);
    assertThat(story.writes).hasSize(1);

    story.stage.away.clear();
    story.pass(1000);

    assertThat(story.writers).containsExactly(Story.WORKER, Story.WORKER);
  }

  @Test
  void itIsInDoubtIfThatWorkerStaysAwayUntilAPersonLetsAnySendIt() {
    story.stage.away.add(Story.WORKER);
    story.endWrite(UNKNOWN);
    story.pass(12_000);
    assertThat(story.doubt("a").reason()).contains("HTTP 502", "no other worker");

    story.resolve("a", "act", 1, null, false);

    assertThat(story.writers).containsExactly(Story.WORKER, OTHER);
    assertThat(story.writes.getLast().call().original()).isEqualTo(attempt(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherResendsItByItsFingerprintOnceThatWorkerHasDied(boolean withItsLeader) {
    story.stage.fingerprints.add(attempt(0));
    story.stage.away.add(Story.WORKER);
    story.stage.workerStopped = true;
    if (withItsLeader) {
      story.failOver();
    }

    story.pass(withItsLeader ? 1500 : 3500);
    story.endWrite(Story.success("{}"));

    assertThat(story.writers).containsExactly(Story.WORKER, OTHER);
    assertThat(story.writes.getLast().call().original()).isEqualTo(attempt(0));
  }

  @Test
  void aNewLeaderWaitsForAPeerToTellItThatFingerprint() {
    story.stage.gaveTheOrders = false;
    story.stage.away.add(Story.WORKER);
    story.stage.workerStopped = true;
    story.failOver();
    story.pass(3000);
    assertThat(story.writes).hasSize(1);

    story.stage.fingerprints.add(attempt(0));
    story.pass(500);

    assertThat(story.writers).containsExactly(Story.WORKER, OTHER);
    assertThat(story.writes.getLast().call().original()).isEqualTo(attempt(0));
  }

  @Test
  void aLeaderThatIsCutOffDoesNotGiveUpOnThatWorker() {
    story.stage.away.add(Story.WORKER);
    story.stage.cutOff = true;
    story.endWrite(UNKNOWN);
    story.pass(30_000);

    story.stage.cutOff = false;
    story.pass(5000);
    story.stage.away.clear();
    story.pass(500);

    assertThat(story.writers).containsExactly(Story.WORKER, Story.WORKER);
  }

  @Test
  void anOriginalThatIsRecalledBindsNothingAndLeavesNoDoubt() {
    story.stage.away.add(Story.WORKER);
    story.pass(2500);

    assertThat(story.writers).containsExactly(Story.WORKER, OTHER);
    assertThat(story.writes.getLast().call().original()).isEqualTo(attempt(1));
    story.endWrite(new Outcome.Rejected("HTTP 400", false));
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void orDrainsButNotBefore() {
    story.stage.fingerprints.add(attempt(0));
    story.endWrite(UNKNOWN);
    story.pass(1000);
    story.stage.away.add(Story.WORKER);
    story.endWrite(UNKNOWN);
    story.pass(2000);

    assertThat(story.writers).containsExactly(Story.WORKER, Story.WORKER, OTHER);
  }

  @Test
  void aWorkerThatDiesWhileTheIntentIsCommittedBindsNothing() {
    story.replicating = false;
    story.send(Story.submission("b", "{}"));
    story.stage.away.add(OTHER);
    story.stage.picked = Story.WORKER;
    story.replicating = true;

    story.pass(10);

    assertThat(story.writers).containsExactly(Story.WORKER, Story.WORKER);
    assertThat(story.writes.getLast().call().original()).isEqualTo(attempt(1));
  }

  @Test
  void anAttemptThatDidNothingBindsNoOther() {
    story.endWrite(new Outcome.NotApplied("HTTP 429", 0, true));
    story.pass(1000);

    assertThat(story.writers).containsExactly(Story.WORKER, OTHER);
    assertThat(story.writes.getLast().call().original()).isEqualTo(attempt(1));
  }

  private CallId attempt(int index) {
    return story.writes.get(index).call().id();
  }
}
