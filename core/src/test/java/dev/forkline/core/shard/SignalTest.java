package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.term.Digests;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;

class SignalTest {
  private static final String TAKEN = "taken";
  private static final Outcome REFUSED = new Outcome.Rejected("400", false);

  private final Story story =
      new Story("steps: [{id: look, tool: logs}, {id: built, signal: {timeout: 1m}}]");

  private static String signal(Story story, String id, String step, String text) {
    Json body = Json.parse(text.replace('\'', '"'));
    Reply reply =
        story.ask(new Request.Signal(Story.key(id), step, body, Digests.ofValue(body), null));
    return reply instanceof Reply.Signalled ? TAKEN : ((Reply.Refused) reply).cause().name();
  }

  private String signal(String id, String text) {
    return signal(story, id, "built", text);
  }

  private void resume(String id) {
    story.ask(new Request.Resume(Story.key(id), "test"));
  }

  @Test
  void anEarlySignalOutlastsItsLeaderAndCountsOnce() {
    story.submit("a");
    assertThat(signal("a", "{'n':1,'ok':true}")).isEqualTo(TAKEN);
    story.failOver();
    assertThat(signal("a", "{'n':2,'ok':true}")).isEqualTo("CONFLICT");

    story.reply("look", "{}");

    assertThat(story.get("a").steps().getLast().output())
        .isEqualTo(Story.json("{'n':1,'ok':true}"));
    assertThat(signal("a", "{'ok':true, 'n':1.0}")).isEqualTo(TAKEN);
    assertThat(signal("a", "{'ok':true, 'n':'1'}")).isEqualTo("CONFLICT");
  }

  @Test
  void neitherASignalNorItsRepeatIsAnsweredBeforeItIsDurable() {
    story.submit("a");
    story.replicating = false;
    var signal = new Request.Signal(Story.key("a"), "built", Json.NULL, "digest", null);

    long first = story.send(signal);
    long repeat = story.send(signal);

    assertThat(story.answers).doesNotContainKeys(first, repeat);
    story.failOver();
    assertThat(signal("a", "2")).isEqualTo(TAKEN);
  }

  @Test
  void itsTimeOutRunsFromItsTurnUnderAnyLeader() {
    story.submit("a");
    story.pass(20_000);
    story.reply("look", "{}");
    story.pass(30_000);
    story.failOver();
    story.pass(29_999);
    assertThat(story.get("a").progress().phase()).isInstanceOf(Phase.Listening.class);

    story.pass(1);

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(signal("a", "1")).isEqualTo("CONFLICT");
  }

  @Test
  void whatIsNoSignalOfAWorkflowIsNotFound() {
    assertThat(signal("a", "1")).isEqualTo("NOT_FOUND");
    story.submit("a");
    assertThat(signal(story, "a", "look", "1")).isEqualTo("NOT_FOUND");
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    assertThat(signal(story, "a", "other", "1")).isEqualTo("NOT_FOUND");
    assertThat(signal("a", "1")).isEqualTo("CONFLICT");
  }

  @Test
  void aStepThatWasSkippedTakesNone() {
    var other = new Story("steps: [{id: one, signal: {}, if: false}, {id: two, signal: {}}]");
    other.submit("a");

    assertThat(signal(other, "a", "one", "1")).isEqualTo("CONFLICT");
  }

  @Test
  void aResumeInheritsALargeSignalThatNoLeaderKeptOnItsHeap() {
    String large = "'" + "x".repeat(100_000) + "'";
    story.submit("a");
    signal("a", large);
    assertThat(story.jsonBytesHeld()).isLessThan(10_000);
    story.end(story.reads.getLast(), REFUSED);

    resume("a");
    assertThat(signal("a:r1", "1")).isEqualTo("CONFLICT");
    story.reply("look", "{}");

    assertThat(story.get("a:r1").steps().getLast().output()).isEqualTo(Story.json(large));
  }

  @Test
  void aSignalGoesToTheLatestResumeEvenIfTheFirstRunHasGone() {
    story.submit("a");
    story.end(story.reads.getLast(), REFUSED);
    resume("a");
    story.reply("look", "{}");
    story.pass(60_000);
    resume("a:r1");
    story.expired.add(Story.key("a"));

    assertThat(signal("a", "7")).isEqualTo(TAKEN);

    assertThat(story.status("a:r2")).isEqualTo(Status.COMPLETED);
    assertThat(signal("a:r1", "7")).isEqualTo(TAKEN);
  }

  @Test
  void aWorkflowThatIsOnlyNamedLikeAResumeGetsNone() {
    story.submit("a");
    story.end(story.reads.getLast(), REFUSED);
    story.submit("a:r1");

    assertThat(signal("a", "1")).isEqualTo("CONFLICT");
    assertThat(signal("a:r1", "2")).isEqualTo(TAKEN);
  }

  @Test
  void earlySignalsHaveABoundThatNeverStopsTheOneInTurn() {
    var four =
        new Story(
            "steps: [{id: a, signal: {}}, {id: b, signal: {}}, {id: c, signal: {}}, {id: d, signal: {}}]");
    String large = "'" + "x".repeat(3 << 20) + "'";
    four.submit("w");
    signal(four, "w", "b", large);
    signal(four, "w", "c", large);

    assertThat(signal(four, "w", "d", large)).isEqualTo("OVERLOADED");
    assertThat(signal(four, "w", "a", large)).isEqualTo(TAKEN);
    assertThat(signal(four, "w", "d", large)).isEqualTo(TAKEN);
  }
}
