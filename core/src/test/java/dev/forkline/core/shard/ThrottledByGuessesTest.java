package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that has lately had guesses keeps refusing a call that has little time. */
class ThrottledByGuessesTest {
  @ParameterizedTest
  @ValueSource(longs = {1_000, 45_000})
  void thePageAfterItStillMeetsTheDeadline(long retryAfterMillis) {
    var story =
        new Story(
            """
            deadline: 30s
            steps: [{id: look, tool: logs, retry_for: 0s, on_error: continue}, {id: act, tool: page}]
            """);
    story.permits.crowded = true;
    story.submit("a");

    for (int tick = 0; tick < 50; tick++) {
      story.end(story.reads.getLast(), new Outcome.NotApplied("429", retryAfterMillis, true));
      story.pass(100);
    }

    assertThat(story.writes).hasSize(1);
    assertThat(story.permits.blamed).isEqualTo(retryAfterMillis > 3_000);
  }

  /** The server's one token goes to its first call, and the next comes after the deadline. */
  private static StepRecord.Result readAtAServerWithOneToken(boolean anotherGuesses) {
    var story =
        new Story(
            """
            deadline: 30s
            steps:
              - {id: judge, tool: owners}
              - {id: look, tool: logs, args: {of: "${{ steps.judge }}"}, on_error: continue}
            """);
    story.submit("other");
    if (anotherGuesses) {
      story.guess("other", "look", "{'of': 0}");
    }
    story.permits.crowded = !story.readsOf("look").isEmpty();
    story.submit("a");
    story.reply("judge", "1");

    story.end(
        story.reads.getLast(),
        story.permits.crowded ? new Outcome.NotApplied("429", 45_000, true) : Story.success("2"));
    story.pass(100);

    return story.get("a").steps().getLast().result();
  }

  @Test
  void aloneAnOptionalReadGetsTheToken() {
    assertThat(readAtAServerWithOneToken(false)).isEqualTo(StepRecord.Result.COMPLETED);
  }

  @Test
  @KnownBug("NR1")
  void andNoGuessTakesItAway() {
    assertThat(readAtAServerWithOneToken(true)).isEqualTo(StepRecord.Result.COMPLETED);
  }

  @ParameterizedTest
  @CsvSource({"true, 2, COMPLETED", "true, 4, FAILED", "false, 1, FAILED"})
  void aWriteHasAMinuteMore(boolean crowded, int refusals, Status status) {
    var story = new Story("steps: [{id: act, tool: page}]");
    story.permits.crowded = crowded;
    story.stage.planning = false;
    story.submit("a");

    for (int refusal = 0; refusal < refusals; refusal++) {
      story.endWrite(new Outcome.NotApplied("429", 19_000, true));
      story.pass(19_100);
    }
    if (story.writes.size() > refusals) {
      story.endWrite(Story.success("{}"));
    }

    assertThat(story.status("a")).isEqualTo(status);
  }

  @Test
  void butAnOptionalOneDoesNotUseUpADeadline() {
    var story =
        new Story(
            """
            deadline: 30s
            steps: [{id: tell, tool: page, on_error: continue}, {id: act, tool: ticket}]
            """);
    story.permits.crowded = true;
    story.submit("a");

    story.endWrite(new Outcome.NotApplied("429", 45_000, true));
    story.pass(100);

    assertThat(story.writes).hasSize(2);
  }
}
