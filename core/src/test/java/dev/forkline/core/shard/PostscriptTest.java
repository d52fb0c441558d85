package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.Postscript;
import dev.forkline.core.state.Postscript.Fate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What becomes of a write that no step waits for outlasts its leader. */
class PostscriptTest {
  private static final String FAILS = "steps: [{id: stop, end: failed, reason: late}]\n";
  private static final Outcome LOST = new Outcome.Unknown("HTTP 500", 0);

  @Test
  void aNoticeIsShownUntilItIsDelivered() {
    Story story = submitted(FAILS + "on_failure: {tool: chat}");
    story.endWrite(new Outcome.NotApplied("HTTP 429", 1000, true));
    assertThat(shown(story)).containsExactly(notice(Fate.SENDING, "HTTP 429"));

    story.pass(2000);
    story.endWrite(Story.success("{}"));

    assertThat(shown(story)).isNull();
  }

  @Test
  void oneThatIsRefusedStays() {
    Story story = submitted(FAILS + "on_failure: {tool: chat}");

    story.endWrite(new Outcome.Rejected("HTTP 403", false));

    assertThat(shown(story)).containsExactly(notice(Fate.FAILED, "HTTP 403"));
  }

  @Test
  void soDoesOneWhoseArgumentsCannotBeEvaluated() {
    Story story = submitted(FAILS + "on_failure: {tool: chat, args: {a: '${{ input.none }}'}}");

    assertThat(shown(story)).singleElement().asString().contains("FAILED", "input.none");
  }

  @Test
  void andOneAboutADoubtThatIsStillOpen() {
    Story story = submitted("steps: [{id: wake, tool: page}]\non_doubt: {tool: chat}");
    story.endWrite(LOST);

    story.endWrite(LOST);

    assertThat(shown(story)).containsExactly(notice(Fate.IN_DOUBT, "HTTP 500"));
  }

  @Test
  void aWordOnADoubtThatItsStepCarriedOnPastIsKept() {
    Story story =
        submitted(
            "steps: [{id: wake, tool: page, idempotency_key: k, idempotency_window: 1h, on_doubt: continue}]");
    story.endWrite(LOST);

    story.resolve("a", "wake", 1, null, false);

    assertThat(shown(story))
        .singleElement()
        .isInstanceOfSatisfying(
            Postscript.LateWord.class, it -> assertThat(it.word().by()).isEqualTo("test"));
  }

  private static Story submitted(String runbook) {
    var story = new Story(runbook);
    story.submit("a");
    return story;
  }

  private static Postscript notice(Fate fate, String error) {
    return new Postscript.Undelivered("chat", fate, error);
  }

  private static @Nullable List<Postscript> shown(Story story) {
    story.failOver();
    return story.get("a").remarks().postscripts();
  }

  @ParameterizedTest
  @CsvSource({
    "pool, it has no worker",
    "own, it has no worker",
    "limit, it waits at its tool's limit"
  })
  void aNoticeThatCannotLeaveIsShown(String obstacle, String why) {
    var story = new Story("steps: [{id: no1, end: failed, reason: x}]\non_failure: {tool: chat}");
    switch (obstacle) {
      case "pool" -> {
        story.stage.redefine("chat", "pool", "dc1");
        story.stage.pool(new PoolId("default", "dc1")).linked = false;
      }
      case "own" -> story.stage.connected = false;
      default -> story.permits.full = true;
    }
    story.submit("a");
    story.pass(2000);

    assertThat(story.get("a").remarks().postscripts())
        .containsExactly(new Postscript.Undelivered("chat", Postscript.Fate.SENDING, why));
  }
}
