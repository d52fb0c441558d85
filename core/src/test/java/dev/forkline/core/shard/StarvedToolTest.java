package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;

/** What a tool that answers nothing for a long time finds in its sockets afterwards. */
class StarvedToolTest {
  @Test
  void aReadThatFollowsARealFailureIsNoGuessThoughThatFailureIsLost() {
    var story =
        new Story(
            """
            steps:
              - {id: optional, tool: logs, on_error: continue}
              - {id: next, tool: owners, args: {of: "${{ steps.optional }}"}}
            """);
    story.submit("a");
    story.replicating = false;
    for (int second = 0; second < 30 && story.readsOf("next").isEmpty(); second++) {
      story.end(story.readsOf("optional").getLast(), GroupStory.UNKNOWN);
      story.pass(1000);
    }
    var early = story.readsOf("next").getFirst().call();
    assertThat(early.args()).isEqualTo(Story.json("{'of': null}"));
    assertThat(early.speculative()).isFalse();

    story.failOver();
    story.reply("optional", "1");
    story.reply("next", "2");

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.get("a").steps().getLast().args()).isEqualTo(Story.json("{'of': 1}"));
  }

  @Test
  void aNoticeIsResentAfterEachTimeOutUntilACancel() {
    var story = new Story("steps: [{id: wake, tool: page}]\non_doubt: {tool: ticket}");
    story.submit("a");
    for (int timeOut = 0; timeOut < 3; timeOut++) {
      story.endWrite(GroupStory.UNKNOWN);
      story.pass(1000);
    }
    assertThat(story.writes).filteredOn(it -> it.write().isNotice()).hasSize(3);

    story.ask(new Request.Cancel(Story.key("a"), "test"));
    story.endWrite(GroupStory.UNKNOWN);
    story.pass(10_000);
    story.failOver();
    story.pass(10_000);

    assertThat(story.writes).filteredOn(it -> it.write().isNotice()).hasSize(3);
  }
}
