package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that has timed out keeps its key, though its tool then asks for another try. */
class LateRefusalTest {
  private static final Outcome BUSY = new Outcome.NotApplied("HTTP 429", 0, true);

  private static Story timedOut(int format, String onDoubt) {
    var story =
        new Story(
            "deadline: 32s\nsteps: [{id: act, tool: page, retry_for: 1m, idempotency_key: k, idempotency_window: 1h, on_doubt: %s}]"
                .formatted(onDoubt));
    story.stage.format = format;
    story.submit("a");
    for (long open = 1000; open <= 31_000; open += 1000) {
      story.pass(1000);
      var sent = story.writes.getFirst();
      story.report(new FromWorker.WriteOpen(sent.call().id(), sent.write(), open));
    }
    return story;
  }

  private static void assertThatOnlyAPersonFreesTheKey(Story story) {
    story.submit("b");
    story.pass(2000);
    assertThat(story.writes).hasSize(1);

    story.resolve("a", "act", 1, null, false);
    story.submit("c");
    assertThat(story.writes).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {Formats.FIFTH, Formats.SIXTH})
  void pastItsDeadline(int format) {
    Story story = timedOut(format, "wait");
    story.pass(2000);
    story.endWrite(BUSY);
    story.failOver();

    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
    assertThatOnlyAPersonFreesTheKey(story);
  }

  @ParameterizedTest
  @ValueSource(ints = {Formats.FIFTH, Formats.SIXTH})
  void ifItIsCancelledBeforeThatTry(int format) {
    Story story = timedOut(format, "wait");
    story.endWrite(BUSY);
    story.failOver();
    story.ask(new Request.Cancel(Story.key("a"), "test"));

    assertThatOnlyAPersonFreesTheKey(story);
  }

  @ParameterizedTest
  @ValueSource(ints = {Formats.FIFTH, Formats.SIXTH})
  void ifItsStepHasCarriedOn(int format) {
    Story story = timedOut(format, "continue");
    story.endWrite(BUSY);

    assertThatOnlyAPersonFreesTheKey(story);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesOneThatHasOutlastedOnlyItsStepsTimeOut(boolean forGood) {
    var story =
        new Story(
            "steps: [{id: act, tool: page, timeout: 2s, idempotency_key: k, idempotency_window: 1h, on_doubt: continue}]");
    story.submit("a");
    story.pass(2000);
    var sent = story.writes.getFirst();
    story.report(new FromWorker.WriteOpen(sent.call().id(), sent.write(), 2000L));
    story.failOver();
    story.endWrite(forGood ? GroupStory.REFUSED : BUSY);

    assertThatOnlyAPersonFreesTheKey(story);
  }
}
