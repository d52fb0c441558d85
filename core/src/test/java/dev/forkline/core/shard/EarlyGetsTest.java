package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read by GET leaves before its turn only on evidence, and then with a cache buster. */
class EarlyGetsTest {
  private final Story story =
      new Story("steps: [{id: judge, tool: owners}, {id: look, tool: logs}]");

  EarlyGetsTest() {
    story.stage.redefine("logs", "method", "GET");
  }

  private List<ToWorker.Read> looksOf(String id) {
    return story.readsOf("look").stream()
        .filter(read -> read.call().workflow().equals(Story.key(id)))
        .toList();
  }

  private void answer(ToWorker.Read read, String output) {
    story.report(new FromWorker.ReadEnded(read.call().id(), Story.success(output), 300));
  }

  /** Returns whether the read that its planner wants has left. */
  private boolean guess(String id) {
    story.submit(id);
    story.guess(id, "look", "{}");
    return !looksOf(id).isEmpty();
  }

  private void runInTurn(String id) {
    assertThat(guess(id)).isFalse();
    story.reply("judge", "1");
    answer(looksOf(id).getFirst(), "'" + id + "'");
    assertThat(story.status(id)).isEqualTo(Status.COMPLETED);
  }

  private void prove() {
    for (String id : List.of("a", "b")) {
      runInTurn(id);
      answer(looksOf(id).get(1), "'" + id + "'");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterTwoProbesItLeavesEarlyWithABusterOfItsOwn(boolean sure) {
    story.stage.sure = sure;
    prove();

    assertThat(guess("c")).isTrue();
    assertThat(guess("d")).isTrue();

    assertThat(story.readsOf("look"))
        .extracting(read -> read.call().buster() != null)
        .containsExactly(false, true, false, true, true, true);
    assertThat(looksOf("c").getFirst().call().buster())
        .isNotEqualTo(looksOf("d").getFirst().call().buster());
  }

  @Test
  void aProbesSecondCallIsTheSameRequest() {
    runInTurn("a");

    answer(looksOf("a").get(1), "'other'");

    assertThat(looksOf("a").get(2).call().buster()).isEqualTo(looksOf("a").get(1).call().buster());
  }

  @Test
  void oneThatMeetsACacheIsMadeAgainInItsTurnAndNoOtherLeavesEarly() {
    prove();
    guess("c");

    story.end(looksOf("c").getFirst(), Outcome.metACache());
    story.reply("judge", "1");

    assertThat(looksOf("c").getLast().call().buster()).isNull();
    assertThat(guess("d")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLongPauseThatOnlyABusterMayHaveEarnedFailsNoStep(boolean sure) {
    story.stage.sure = sure;
    prove();
    guess("c");

    story.end(looksOf("c").getFirst(), new Outcome.NotApplied("429", 3_600_000, true));
    story.reply("judge", "1");
    story.pass(1_000);

    assertThat(looksOf("c").getLast().call().buster()).isNull();
    answer(looksOf("c").getLast(), "'c'");
    assertThat(story.status("c")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aNewLeaderTakesNoProbesReplyForItsStep() {
    runInTurn("a");

    assertThat(looksOf("a").get(1).version().nonce())
        .isNotEqualTo(looksOf("a").getFirst().version().nonce());
  }

  @Test
  void noProbeGoesToAToolThatSaysNever() {
    story.stage.redefine("logs", "uncached", false);

    runInTurn("a");

    assertThat(looksOf("a")).hasSize(1);
  }

  @Test
  void norToAWorkerThatMayNotKnowBusters() {
    story.stage.format = Formats.FIFTH;

    runInTurn("a");

    assertThat(looksOf("a")).hasSize(1);
  }
}
