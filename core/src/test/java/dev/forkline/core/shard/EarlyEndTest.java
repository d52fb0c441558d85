package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import org.junit.jupiter.api.Test;

class EarlyEndTest {
  private final Story story =
      new Story(
          """
          steps:
            - {id: look, tool: logs}
            - {id: quiet, if: steps.look == 0, end: completed, output: {seen: "${{ steps.look }}"}}
            - {id: odd, if: steps.look < 0, end: failed, reason: "a count of ${{ steps.look }}"}
            - {id: more, tool: owners}
            - {id: wake, tool: page}
          output: ${{ steps.wake.incident }}
          on_failure: {tool: chat, args: {why: "${{ failure.reason }}"}}
          """);

  @Test
  void aCompletedEndGivesTheOutputAndNothingFollowsIt() {
    story.submit("a");
    story.guess("a", "more", "{}");
    story.reply("more", "1");
    story.reply("look", "0");
    story.failOver();

    var end = (Phase.Ended) story.get("a").progress().phase();
    assertThat(end.status()).isEqualTo(Status.COMPLETED);
    assertThat(end.output()).isEqualTo(Story.json("{'seen':0}"));
    assertThat(story.get("a").steps()).extracting(StepRecord::id).containsExactly("look", "quiet");
    assertThat(story.writes).isEmpty();
  }

  @Test
  void aFailedEndSendsTheNoticeAndAResumeDoesNotGetPastIt() {
    story.submit("a");
    story.reply("look", "-1");
    assertThat(story.writtenArgs()).containsExactly("{'why':'step odd failed: a count of -1'}");

    story.ask(new Request.Resume(Story.key("a"), "test"));
    assertThat(story.status("a:r1")).isEqualTo(Status.FAILED);
    assertThat(story.readsOf("more")).isEmpty();
  }

  @Test
  void aReadThatWasMadePastASkippedEndCounts() {
    story.submit("a");
    story.guess("a", "more", "{}");
    story.reply("more", "1");
    story.reply("look", "5");

    assertThat(story.readsOf("more")).hasSize(1);
    assertThat(story.writes).hasSize(1);
  }
}
