package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which definition of its tool a call uses, and what that does to its arguments. */
class RedefinedWriteTest {
  private static final String PAGE = "steps: [{id: act, tool: page, args: {selector: cart}}]";
  private static final String OLD = "http://127.0.0.1/page";
  private static final String MENDED = "http://127.0.0.1/mended";

  private static List<String> urls(Story story) {
    return story.writes.stream().map(it -> Tool.of(it.call().tool()).url().toString()).toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {PAGE, "steps: [{id: no1, end: failed, reason: x}]\non_failure: {tool: page}"})
  void aHeldWriteGoesToTheMendedToolAndStaysWithIt(String runbook) {
    var story = new Story(runbook);
    story.stage.holding = true;
    story.submit("a");

    story.stage.redefine("page", "url", MENDED);
    story.stage.holding = false;
    story.pass(1000);
    story.endWrite(new Outcome.NotApplied("429", 1000, true));
    story.stage.redefine("page", "url", OLD);
    story.failOver();
    story.pass(2000);

    assertThat(urls(story)).containsExactly(MENDED, MENDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWriteWhoseIntentIsOnItsWayGoesToTheMendedTool(boolean held) {
    var story = new Story(PAGE);
    story.replicating = false;
    story.send(Story.submission("a", "{}"));

    story.stage.holding = held;
    story.stage.redefine("page", "url", MENDED);
    story.replicating = true;
    story.pass(1000);
    story.stage.holding = false;
    story.pass(1000);

    assertThat(urls(story)).containsExactly(MENDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWriteFailsUnsentIfItsToolHasDroppedAnArgument(boolean whileHeld) {
    var story = new Story(PAGE);
    story.stage.holding = true;
    if (whileHeld) {
      story.submit("a");
    }

    story.stage.redefine("page", "body", Map.of("labels", "${{ args.?labels }}"));
    story.submit("a");
    story.stage.holding = false;
    story.pass(1000);

    assertThat(story.writes).isEmpty();
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.get("a").steps().getFirst().error()).contains("\"selector\"");
  }

  @Test
  void oneThatHasNeverLeftFollowsItsToolHoweverManyAttemptsWereNotSent() {
    assertItIsMendedAfterTwoUnsentAttempts(false);
  }

  @Test
  void evenIfItsLeaderChangesDuringTheSecond() {
    assertItIsMendedAfterTwoUnsentAttempts(true);
  }

  private static void assertItIsMendedAfterTwoUnsentAttempts(boolean newLeader) {
    var unsent = new Story("steps: [{id: act, tool: page}]");
    unsent.submit("a");
    unsent.endWrite(new Outcome.NotSent());
    if (newLeader) {
      unsent.failOver();
    }
    unsent.stage.holding = true;
    unsent.endWrite(new Outcome.NotSent());
    unsent.failOver();

    unsent.stage.redefine("page", "url", "http://127.0.0.1/mended");
    unsent.stage.holding = false;
    unsent.pass(1000);

    assertThat(unsent.writes).hasSize(3);
    assertThat(unsent.writes.getLast().call().tool().toString()).contains("/mended");
  }

  @Test
  void aWriteThatWasNeverSentGetsItsNewDefinitionsRetryTime() {
    var story = new Story(PAGE);
    story.submit("a");
    story.stage.redefine("page", "retry_for", "1m");
    story.endWrite(new Outcome.NotSent());

    story.endWrite(new Outcome.NotApplied("429", 10_000, true));

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void aReadGoesToItsMendedUrlWithTheEffectThatItHad() {
    var story = new Story("steps: [{id: pause, wait: 1s}, {id: look, tool: logs}]");
    story.submit("a");

    story.stage.redefine("logs", "url", MENDED);
    story.stage.redefine("logs", "effect", "live-read");
    story.pass(1500);

    Tool called = Tool.of(story.reads.getLast().call().tool());
    assertThat(called.url()).hasToString(MENDED);
    assertThat(called.effect()).isEqualTo(ToolEffect.READ);
  }

  @Test
  void aNameThatOnlyTheInputGivesIsCheckedAndItsKeyComesFree() {
    var story =
        new Story(
            "steps: [{id: act, tool: page, args: '${{ input }}', idempotency_key: k,"
                + " idempotency_window: 1h}]");
    story.stage.redefine("page", "body", Map.of("labels", "${{ args.?selector }}"));

    story.ask(Story.submission("a", "{'selecter':'cart'}"));
    story.ask(Story.submission("b", "{'selector':'cart'}"));

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.writtenArgs()).containsExactly("{'selector':'cart'}");
  }

  @ParameterizedTest
  @ValueSource(ints = {Formats.SECOND, Formats.THIRD})
  void aWriteIsNotResentIfAnOlderWorkerMayHaveSentOtherBytes(int format) {
    var story = new Story("steps: [{id: act, tool: ticket, args: {n: 1}}]");
    story.stage.redefine("ticket", "body", "${{ args.n }}");
    story.stage.redefine("ticket", "headers", Map.of("Content-Type", "text/plain"));
    story.underFormat(format, () -> story.submit("a"));

    story.endWrite(new Outcome.Unknown("500", 0));
    story.pass(15_000);

    assertThat(story.writes.size() > 1).as("resent").isEqualTo(format == Formats.THIRD);
  }
}
