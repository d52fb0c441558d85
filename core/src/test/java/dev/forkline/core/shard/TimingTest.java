package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.StepRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The times in a workflow's records, from which every figure of time saved is made. */
class TimingTest {
  private static final String CHAIN =
      """
      steps:
        - {id: culprit, tool: logs}
        - {id: owner, tool: logs, args: {service: "${{ steps.culprit.name }}"}}
      """;

  @Test
  void aDoubtAcrossAChangeOfLeaderIsNeitherSavedNorToolTime() {
    var story = new Story("steps: [{id: wake, tool: page}]");
    story.submit("a");
    story.pass(300);
    story.endWrite(new Outcome.Unknown("502", 0));
    story.pass(60_000);
    story.failOver();
    story.pass(60_000);
    story.resolve("a", "wake", 1, "{}", false);

    StepRecord.Timing timing = timing(story, 0);
    assertThat(timing.dueAt()).isEqualTo(story.get("a").submission().startedAt());
    assertThat(timing.sentAt()).isGreaterThanOrEqualTo(timing.dueAt());
    assertThat(timing.toolMillis()).isLessThanOrEqualTo(300);
  }

  @Test
  void aWaitForAPersonOrAHoldIsNotToolTime() {
    var story =
        new Story("steps: [{id: one, tool: page}, {id: all, tool: page, for_each: [1, 2]}]");
    story.submit("a");
    story.pass(300);
    story.endWrite(new Outcome.Unknown("502", 0));
    story.pass(60_000);
    story.resolve("a", "one", 1, "{}", false);
    story.pass(20);
    story.stage.holding = true;
    story.endWrite(Story.success("{}"));
    story.pass(60_000);
    story.stage.holding = false;
    while (story.writes.size() < 3) {
      story.pass(1);
    }
    story.pass(30);
    story.endWrite(Story.success("{}"));

    assertThat(timing(story, 0).toolMillis()).isEqualTo(300);
    assertThat(timing(story, 1).toolMillis()).isEqualTo(50);
  }

  @Test
  void aPollCountsEveryRoundAndNoPause() {
    var story = new Story("steps: [{id: job, tool: logs, until: output.done, every: 1s}]");
    story.submit("a");
    story.pass(100);
    story.reply("job", "{'done':false}");
    story.pass(1200);
    story.reply("job", "{'done':true}");

    StepRecord.Timing timing = timing(story, 0);
    assertThat(timing.attempts()).isEqualTo(2);
    assertThat(timing.toolMillis()).isEqualTo(300);
    assertThat(timing.repliedAt() - timing.sentAt()).isEqualTo(1300);
  }

  @Test
  void guessingIsCreditedWithTheOverlapThatOnlyAGuessAllows() {
    var story = new Story(CHAIN);
    story.submit("a");
    story.guess("a", "owner", "{'service':'cart'}");
    story.pass(400);
    story.reply("owner", "{}");
    story.pass(600);
    story.reply("culprit", "{'name':'cart'}");

    assertThat(savedByGuessing(story)).isEqualTo(400);
  }

  @Test
  void guessingIsNotCreditedWhenAnIndependentReadIsSlowerThanTheChain() {
    var story = new Story(CHAIN + "  - {id: slow, tool: owners}\n");
    story.stage.sure = true;
    story.submit("a");
    story.guess("a", "slow", "{}");
    story.stage.sure = false;
    story.guess("a", "owner", "{'service':'cart'}");
    story.pass(400);
    story.reply("owner", "{}");
    story.reply("culprit", "{'name':'cart'}");
    story.pass(2000);
    story.reply("slow", "{}");

    assertThat(timing(story, 1).guessed()).isTrue();
    assertThat(savedByGuessing(story)).isZero();
  }

  private static StepRecord.Timing timing(Story story, int step) {
    return story.get("a").steps().get(step).timing();
  }

  private static @Nullable Long savedByGuessing(Story story) {
    return ((Phase.Ended) story.get("a").progress().phase()).savedByGuessing();
  }
}
