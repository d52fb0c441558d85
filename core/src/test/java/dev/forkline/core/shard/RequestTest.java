package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import org.junit.jupiter.api.Test;

class RequestTest {
  private final Story story = new Story("steps: [{id: one, tool: logs}, {id: two, tool: logs}]");

  @Test
  void repeatIsComparedAsJsonValues() {
    assertThat(((Reply.Found) story.ask(Story.submission("a", "{'n':1,'m':[20]}"))).created())
        .isTrue();
    assertThat(((Reply.Found) story.ask(Story.submission("a", "{'m':[2e1],'n':1.0}"))).created())
        .isFalse();
    assertThat(cause(story.ask(Story.submission("a", "{'n':'1','m':[20]}"))))
        .isEqualTo(Reply.Cause.CONFLICT);
  }

  @Test
  void overloadRefusesNewWorkflowsButNotRepeats() {
    story.submit("a");
    story.stage.refusal = "full";
    assertThat(cause(story.ask(Story.submission("b", "{}")))).isEqualTo(Reply.Cause.OVERLOADED);
    assertThat(story.ask(Story.submission("a", "{}"))).isInstanceOf(Reply.Found.class);
  }

  @Test
  void leaderThatCannotCommitAnswersNothing() {
    story.submit("a");
    story.answers.clear();
    story.replicating = false;
    story.send(Request.Get.now(Story.key("a")));
    story.send(Request.Get.now(Story.key("unknown")));
    story.send(Story.submission("b", "{}"));
    story.send(new Request.Cancel(Story.key("a"), "test"));
    story.pass(1000);
    assertThat(story.answers).isEmpty();
  }

  @Test
  void watchersWakeOnAStepTheEndOrTheirTimeOut() {
    story.submit("a");
    long step = story.send(new Request.Get(Story.key("a"), 0, 9000, Status.RUNNING, 0));
    long brief = story.send(new Request.Get(Story.key("a"), 0, 500, Status.RUNNING, 9));
    long end = story.send(new Request.Get(Story.key("a"), 1, 9000, Status.RUNNING, 9));
    story.reply("one", "1");
    assertThat(story.answers).containsKey(step).doesNotContainKeys(brief, end);
    story.pass(500);
    assertThat(story.answers).containsKey(brief).doesNotContainKey(end);
    story.reply("two", "2");
    assertThat(((Reply.Found) requireNonNull(story.answers.get(end))).steps())
        .extracting(StepRecord::id)
        .containsExactly("two");
  }

  @Test
  void statusThatPassesBeforeItIsCommittedDoesNotEndAWait() {
    var brief =
        new Story("steps: [{id: one, tool: logs}, {id: nap, wait: 5ms}, {id: two, tool: logs}]");
    brief.submit("a");
    long wait = brief.send(new Request.Get(Story.key("a"), 0, 9000, Status.RUNNING, 9));
    brief.replicating = false;
    brief.reply("one", "1");
    brief.pass(10);
    brief.replicating = true;
    brief.pass(10);
    assertThat(brief.answers).doesNotContainKey(wait);
    brief.reply("two", "2");
    assertThat(brief.answers).containsKey(wait);
  }

  private static Reply.Cause cause(Reply reply) {
    return ((Reply.Refused) reply).cause();
  }
}
