package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EndNoticeTest {
  private static final String ON_END =
      """
      on_end: {tool: chat, args: {is: "${{ workflow.status }}",
        at: "${{ failure == null ? 'none' : failure.step }}",
        id: "${{ steps.act == null || workflow.status == 'failed' ? 0 : steps.act.id + 0 }}"}}
      """;
  private static final Outcome REFUSED = new Outcome.Rejected("400", false);

  private final Story story =
      new Story(ON_END + "steps: [{id: act, tool: page}, {id: look, tool: logs}]");

  private void end(String status) {
    switch (status) {
      case "completed" -> story.reply("look", "{}");
      case "failed" -> story.end(story.reads.getLast(), REFUSED);
      default -> story.ask(new Request.Cancel(Story.key("a"), "test"));
    }
  }

  @ParameterizedTest
  @CsvSource({"completed, none, 7", "failed, look, 0", "cancelled, none, 7"})
  void itTellsOfEachEndOnceUnderAnyLeader(String status, String step, int id) {
    story.submit("a");
    story.endWrite(Story.success("{'id':7}"));
    story.stage.holding = true;

    end(status);
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    story.failOver();
    story.stage.holding = false;
    story.pass(1000);

    assertThat(story.writtenArgs())
        .containsExactly("{}", "{'is':'%s','at':'%s','id':%d}".formatted(status, step, id));
  }

  @ParameterizedTest
  @CsvSource({"completed, none, 7", "failed, look, 0", "cancelled, none, 7"})
  void oneThatIsDearToWorkOutIsOwedAcrossAChangeOfLeader(String status, String step, int id) {
    story.submit("a");
    story.endWrite(Story.success("{'id':7}"));
    story.time.ration = 0;
    story.pass(1);

    end(status);
    assertThat(story.status("a").isEnded()).isFalse();
    story.time.jobs.clear();
    story.failOver();
    for (int round = 0; round < 5; round++) {
      story.workAside();
      if (status.equals("failed")) {
        end(status);
      }
    }

    assertThat(story.status("a").name()).isEqualToIgnoringCase(status);
    assertThat(story.writtenArgs())
        .containsExactly("{}", "{'is':'%s','at':'%s','id':%d}".formatted(status, step, id));
  }

  @Test
  void itDoesNotWaitForOnFailureAndAResumeHasItsOwn() {
    var both = new Story(ON_END + "on_failure: {tool: ticket}\nsteps: [{id: act, tool: logs}]");
    both.submit("a");
    both.end(both.reads.getLast(), REFUSED);
    assertThat(both.writes).hasSize(2);

    both.ask(new Request.Resume(Story.key("a"), "test"));
    both.reply("act", "{'id':1}");

    assertThat(both.writes)
        .extracting(it -> it.call().idempotencyKey())
        .hasSize(3)
        .doesNotHaveDuplicates();
  }

  @Test
  void aMissedDeadlineIsToldOnceByEachNoticeWhenBothAreOwed() {
    var late =
        new Story(
            """
            deadline: 1s
            on_failure: {tool: ticket, args: {at: "${{ failure.step }}"}}
            on_end: {tool: chat, args: {is: "${{ workflow.status }}"}}
            steps: [{id: ask, approval: {message: go}}]
            """);
    late.submit("a");
    late.time.ration = 0;

    late.pass(1000);
    for (int round = 0; round < 5; round++) {
      late.workAside();
    }

    assertThat(late.writtenArgs()).containsExactly("{'at':'ask'}", "{'is':'failed'}");
    assertThat(late.status("a").isEnded()).isTrue();
  }

  @Test
  void itWaitsForTheUndoing() {
    var undoing =
        new Story(
            ON_END + "steps: [{id: act, tool: page, undo: {tool: ticket}}, {id: s, signal: {}}]");
    undoing.submit("a");
    undoing.endWrite(Story.success("{'id':7}"));
    undoing.ask(new Request.Cancel(Story.key("a"), "test", true));
    assertThat(undoing.writes).hasSize(2);

    undoing.endWrite(Story.success("{}"));

    assertThat(undoing.writtenArgs().getLast()).contains("cancelled");
  }

  @Test
  void aCancelledWorkflowsDoubtStillNeedsWhatItReads() {
    story.submit("a");
    story.endWrite(new Outcome.Unknown("timed out", 0));
    story.ask(new Request.Cancel(Story.key("a"), "test"));

    assertThat(story.resolve("a", "act", 1, "{}", false)).isInstanceOf(Reply.Refused.class);
    story.resolve("a", "act", 1, "{'id':7}", false);

    assertThat(story.writtenArgs().getLast()).contains("cancelled", "7");
  }

  @Test
  void aDryRunSendsNoneAndARestoredWorkflowAsksFirst() {
    story.ask(
        new Request.Submit(
            Story.key("dry"), "story", Story.json("{}"), Mode.SERIAL, true, "test", null));
    story.submit("a");
    story.endWrite(Story.success("{'id':7}"));
    story.restore(story.batches.size());

    story.reply("look", "{}");

    assertThat(story.writes).hasSize(1);
    assertThat(story.get("a").remarks().notice()).isNotNull();
  }

  @Test
  void aWorkflowThatIsSkippedForALockHasCompletedAndNoLockWaitsForIt() {
    var locked =
        new Story(ON_END + "lock: {key: k, if_busy: skip}\nsteps: [{id: act, tool: logs}]");
    locked.submit("a");
    locked.submit("b");
    assertThat(locked.writtenArgs()).singleElement().asString().contains("completed");

    locked.reply("act", "{'id':7}");
    locked.submit("c");

    assertThat(locked.reads).hasSize(2);
  }

  @Test
  void aParkedWorkflowTellsOfItsEndToo() {
    story.submit("a");
    story.endWrite(Story.success("{'id':7}"));
    story.park("a");

    story.ask(new Request.Cancel(Story.key("a"), "test"));

    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(story.writtenArgs().getLast()).contains("cancelled");
  }
}
