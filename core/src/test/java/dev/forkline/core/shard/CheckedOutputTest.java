package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;

class CheckedOutputTest {
  private final Story story =
      new Story(
          """
          deadline: 1m
          steps:
            - {id: wake, tool: page}
            - {id: tell, tool: chat, if: steps.wake.count > 1}
          """);

  CheckedOutputTest() {
    story.submit("a");
    story.endWrite(new Outcome.Unknown("no reply", 0));
  }

  @Test
  void aWorkflowPastItsDeadlineStillReadsItInAResume() {
    story.pass(61_000);

    assertThat(story.resolve("a", "wake", 1, "null", false)).isInstanceOf(Reply.Refused.class);
  }

  @Test
  void aDearCheckLeavesTheLeaderFree() {
    story.time.ration = 0;
    long wrong = send("{'count': '2'}");
    long right = send("{'count': 2}");
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
    assertThat(story.answers).doesNotContainKeys(wrong, right);

    story.workAside();

    assertThat(story.answers.get(wrong)).isInstanceOf(Reply.Refused.class);
    assertThat(story.answers.get(right)).isInstanceOf(Reply.Found.class);
  }

  @Test
  void aReplyThatComesDuringTheCheckOutranksTheWord() {
    story.time.ration = 0;
    long word = send("{'count': 2}");
    story.endWrite(Story.success("{'count': 0}"));

    story.workAside();

    assertThat(story.answers.get(word)).isInstanceOf(Reply.Refused.class);
    assertThat(story.get("a").steps().getFirst().output()).isEqualTo(Story.json("{'count': 0}"));
  }

  private long send(String output) {
    return story.send(
        new Request.Resolve(Story.key("a"), "wake", 1, Story.json(output), false, "test"));
  }
}
