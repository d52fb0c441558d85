package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that cannot commit runs ahead, and its successor finds those reads at the worker. */
class SerialAdoptionTest {
  private final Story story = new Story("steps: [{id: one, tool: logs}, {id: two, tool: logs}]");

  private static FromWorker.HeldRead held(ToWorker.Read read, long age, Outcome outcome) {
    return new FromWorker.HeldRead(read.call().id(), read.version(), false, age, outcome, 1);
  }

  private FromWorker.HeldRead held(String step, long age) {
    return held(story.readsOf(step).getFirst(), age, Story.success("\"old\""));
  }

  @BeforeEach
  void runAhead() {
    story.ask(
        new Request.Submit(
            Story.key("a"), "story", Story.json("{}"), Mode.SERIAL, false, "", null));
    story.replicating = false;
    story.reply("one", "'old'");
    story.pass(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLaterStepKeepsItsReplyOnlyIfTheOneBeforeItDoes(boolean kept) {
    FromWorker.HeldRead one = held("one", 10);
    FromWorker.HeldRead two = held("two", 10);

    if (kept) {
      story.failOver(one, two);
    } else {
      story.failOver(two);
      story.reply("one", "'new'");
    }

    assertThat(story.readsOf("two")).hasSize(kept ? 1 : 2);
  }

  @Test
  void aThirdLeaderTakesNoReplyFromBeforeTheCommittedStep() {
    confirmTheFirstStepAfresh();
    story.failOver(held("two", 1_010));

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    assertThat(story.readsOf("two")).hasSize(3);
  }

  @Test
  void noReadStartsUntilTheWorkersOfOtherNodesHaveCome() {
    story.stage.visitorsHaveCome = false;
    story.failOver();
    story.pass(1_000);
    assertThat(story.readsOf("one")).hasSize(1);

    story.stage.visitorsHaveCome = true;
    story.pass(20);
    assertThat(story.readsOf("one")).hasSize(2);
  }

  @Test
  void butItKeepsToTheOldReadsPause() {
    confirmTheFirstStepAfresh();
    var refusal = new Outcome.NotApplied("HTTP 429", 3_000, true);
    story.failOver(held(story.readsOf("two").getFirst(), 1_010, refusal));

    assertThat(story.readsOf("two")).hasSize(2);
    story.pass(2_000);
    assertThat(story.readsOf("two")).hasSize(3);
  }

  private void confirmTheFirstStepAfresh() {
    story.failOver();
    story.replicating = true;
    story.pass(1_000);
    story.reply("one", "'new'");
  }
}
