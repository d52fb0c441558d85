package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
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
    tellDigest(Story.WORKER, "d");
    story.stage.away.add(Story.WORKER);
    story.stage.workerStopped = true;
    if (withItsLeader) {
      story.failOver();
    }

    story.pass(withItsLeader ? 1500 : 3500);
    story.endWrite(Story.success("{}"));

    assertThat(story.writers).containsExactly(Story.WORKER, OTHER);
    assertThat(story.writes.getLast().call().original()).isEqualTo(attempt(0));
    assertThat(story.advice).containsExactly(goAhead(), compare(OTHER, "d"));
  }

  @Test
  void theGoAheadWaitsUntilTheDigestIsCommitted() {
    story.replicating = false;
    tellDigest(Story.WORKER, "d");
    story.pass(100);
    assertThat(story.advice).isEmpty();

    story.replicating = true;
    story.pass(1);

    assertThat(story.advice).containsExactly(goAhead());
  }

  /** Or all that a slow log has held up would reach the tool together, beside the next burst. */
  @Test
  void itsTokenTakesUpRoomInItsBucketUntilTheGoAhead() {
    story.replicating = false;
    tellDigest(Story.WORKER, "d");
    story.pass(100);
    assertThat(story.permits.dispatched).isZero();

    story.replicating = true;
    story.pass(1);

    assertThat(story.permits.dispatched).isOne();
  }

  @Test
  void aNewLeaderThatFindsNoDigestKnowsThatItNeverLeft() {
    story.replicating = false;
    tellDigest(Story.WORKER, "d");
    story.stage.away.add(Story.WORKER);
    story.stage.workerStopped = true;

    story.failOver();

    assertThat(story.writers).containsExactly(Story.WORKER, OTHER);
    assertThat(story.writes.getLast().call().original()).isEqualTo(attempt(1));
    story.endWrite(new Outcome.Rejected("HTTP 400", false));
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void oneThatIsTakenBackNeverGetsItsGoAhead() {
    story.stage.away.add(Story.WORKER);
    story.pass(2500);
    story.stage.away.clear();

    tellDigest(Story.WORKER, "d");

    assertThat(story.advice).isEmpty();
  }

  @Test
  void noOtherWorkerCanTellItsDigest() {
    tellDigest(OTHER, "forged");

    assertThat(story.advice).isEmpty();
  }

  @Test
  void aResendRenewsTheDigestUnderANewKey() {
    tellDigest(Story.WORKER, "old");
    story.endWrite(UNKNOWN);
    story.pass(1000);
    tellDigest(Story.WORKER, "new");
    story.endWrite(UNKNOWN);
    story.stage.away.add(Story.WORKER);

    story.failOver();
    story.pass(3000);

    assertThat(story.advice)
        .containsExactly(goAhead(), compare(Story.WORKER, "old"), compare(OTHER, "new"));
  }

  @Test
  void noOtherWorkerResendsOneThatWasStoredWithoutItsDigest() {
    var older = new Story("steps: [{id: act, tool: ticket}]");
    older.stage.redefine("ticket", "body", Map.of("key", "${{ secrets.ROUTING }}"));
    older.underFormat(
        Formats.THIRD,
        () -> {
          older.submit("a");
          CallId original = older.writes.getFirst().call().id();
          older.on(new Event.Digested(Story.WORKER, new Uplink.Fingerprint(original, "d")));
        });

    older.stage.picked = OTHER;
    older.stage.away.add(Story.WORKER);
    older.stage.workerStopped = true;
    older.pass(15_000);

    assertThat(older.writes).hasSize(1);
    assertThat(older.status("a")).isEqualTo(Status.IN_DOUBT);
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
  void anOriginalThatIsTakenBackBindsNothingAndLeavesNoDoubt() {
    story.stage.away.add(Story.WORKER);
    story.pass(2500);

    assertThat(story.writers).containsExactly(Story.WORKER, OTHER);
    assertThat(story.writes.getLast().call().original()).isEqualTo(attempt(1));
    story.endWrite(new Outcome.Rejected("HTTP 400", false));
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void anotherResendsItOnceThatWorkerDrainsButNotBefore() {
    tellDigest(Story.WORKER, "d");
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

  private void tellDigest(WorkerId from, String digest) {
    story.on(new Event.Digested(from, new Uplink.Fingerprint(attempt(0), digest)));
  }

  private Effect.Advise goAhead() {
    return new Effect.Advise(Story.WORKER, new Downlink.GoAhead(attempt(0)));
  }

  private Effect.Advise compare(WorkerId to, String digest) {
    return new Effect.Advise(to, new Downlink.Compare(new Uplink.Fingerprint(attempt(0), digest)));
  }

  private CallId attempt(int index) {
    return story.writes.get(index).call().id();
  }
}
