package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

class StepKindsTest {
  private static final String SCALE_ALL =
      """
      steps:
        - {id: look, tool: logs}
        - {id: scale, tool: page, for_each: "${{ steps.look }}", args: {n: "${{ item }}"}}
      """;

  @Test
  void waitKeepsItsEndAcrossAFailover() {
    var story = new Story("steps: [{id: pause, wait: 5s}, {id: check, tool: logs}]");
    story.submit("a");
    story.pass(3000);
    story.failOver();
    story.pass(1999);
    assertThat(story.status("a")).isEqualTo(Status.WAITING);
    story.pass(1);
    assertThat(story.reads).hasSize(1);
  }

  @Test
  void newLeaderWhoseClockMayBeAheadDoesNotCutAWaitShort() {
    var story = new Story("steps: [{id: pause, wait: 5s}, {id: check, tool: logs}]");
    story.submit("a");
    story.skewMillis = 400;
    story.failOver();
    story.pass(5399);
    assertThat(story.reads).isEmpty();
    story.pass(1);
    assertThat(story.reads).hasSize(1);
  }

  @Test
  void newLeaderWhoseClockMayBeAheadCutsNoApprovalOrDeadlineShort() {
    for (String runbook :
        List.of(
            "steps: [{id: ok, approval: {message: Go, timeout: 5s}}]",
            "deadline: 5s\nsteps: [{id: ok, approval: {message: Go}}]")) {
      var story = new Story(runbook);
      story.submit("a");
      story.skewMillis = 400;
      story.failOver();
      story.pass(5399);
      assertThat(story.status("a")).isEqualTo(Status.WAITING);
      story.pass(1);
      assertThat(story.status("a")).isEqualTo(Status.FAILED);
    }
  }

  @Test
  void approvalThatComesAfterTheDeadlineButBeforeItsAlarmIsRefused() {
    var story = new Story("deadline: 2s\nsteps: [{id: ok, approval: {message: Go}}]");
    story.submit("a");
    story.passUnnoticed(2000);
    assertThat(story.ask(new Request.Decide(Story.key("a"), "ok", true, "", "ana")))
        .isInstanceOf(Reply.Refused.class);
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void onlyAnApprovalInTimeLetsTheWriteGo() {
    var story =
        new Story("steps: [{id: ok, approval: {message: Go, timeout: 5s}}, {id: act, tool: page}]");
    List.of("yes", "no", "late").forEach(story::submit);
    story.ask(new Request.Decide(Story.key("yes"), "ok", true, "", "ana"));
    story.ask(new Request.Decide(Story.key("no"), "ok", false, "", "ana"));
    story.pass(5000);
    assertThat(story.ask(new Request.Decide(Story.key("late"), "ok", true, "", "ana")))
        .isInstanceOf(Reply.Refused.class);

    assertThat(story.writes).singleElement().matches(w -> w.write().workflow().id().equals("yes"));
    assertThat(String.valueOf(story.get("yes").steps().getFirst().output())).contains("ana");
    assertThat(story.status("no")).isEqualTo(Status.FAILED);
    assertThat(story.status("late")).isEqualTo(Status.FAILED);
  }

  @Test
  void readsOfAListRunTogetherAndCommitInListOrder() {
    var story =
        new Story(
            "steps: [{id: all, tool: logs, for_each: '${{ [1, 2] }}', args: {n: '${{ item }}'}}]");
    story.submit("a");
    story.end(story.reads.get(1), Story.success("'two'"));
    story.end(story.reads.get(0), Story.success("'one'"));
    assertThat(story.get("a").steps().getFirst().output()).isEqualTo(Story.json("['one','two']"));
  }

  @Test
  void resumingRepeatsNoWriteHoweverOftenItIsAsked() {
    var story = new Story(SCALE_ALL);
    story.submit("a");
    story.reply("look", "[1,2,3]");
    story.endWrite(Story.success("'one'"));
    story.failOver();
    story.endWrite(new Outcome.Rejected("400", false));
    assertThat(story.status("a")).isEqualTo(Status.FAILED);

    story.ask(new Request.Resume(Story.key("a"), "test"));
    story.ask(new Request.Resume(Story.key("a"), "test"));
    story.endWrite(Story.success("'two'"));
    story.endWrite(Story.success("'three'"));

    assertThat(story.reads).hasSize(1);
    assertThat(story.writtenArgs()).containsExactly("{'n':1}", "{'n':2}", "{'n':2}", "{'n':3}");
    assertThat(story.get("a:r1").steps().getLast().output())
        .isEqualTo(Story.json("['one','two','three']"));
  }

  @Test
  void cancelledListShowsTheWritesThatItMade() {
    var story = new Story(SCALE_ALL);
    story.submit("a");
    story.reply("look", "[1,2]");
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    story.endWrite(Story.success("'one'"));
    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(story.get("a").steps().getLast().output()).isEqualTo(Story.json("['one']"));
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void pollingCommitsTheFirstOutputThatMeetsItsCondition() {
    var story =
        new Story("steps: [{id: up, tool: logs, until: output.ok, every: 1s, for: 1500ms}]");
    story.submit("a");
    story.reply("up", "{'ok':false}");
    story.pass(1000);
    story.reply("up", "{'ok':true}");
    assertThat(story.get("a").steps().getFirst().output()).isEqualTo(Story.json("{'ok':true}"));

    story.submit("b");
    story.reply("up", "{'ok':false}");
    story.pass(1000);
    story.reply("up", "{'ok':false}");
    assertThat(story.status("b")).isEqualTo(Status.FAILED);
  }

  @Test
  void deadlineFailsTheWorkflowAndSendsItsNotice() {
    var story =
        new Story(
            """
            deadline: 2s
            on_failure: {tool: chat, args: {text: failed}}
            steps: [{id: look, tool: logs}]
            """);
    story.submit("a");
    story.pass(2000);
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.writtenArgs()).containsExactly("{'text':'failed'}");
  }

  @Test
  void doubtIsNoticedOnceAlsoAcrossAFailover() {
    var story =
        new Story("on_doubt: {tool: chat, args: {text: doubt}}\nsteps: [{id: wake, tool: page}]");
    story.submit("a");
    story.endWrite(new Outcome.Unknown("500", 0));
    story.endWrite(Story.success("{}"));
    story.failOver();
    story.pass(3000);
    assertThat(story.writtenArgs()).containsExactly("{}", "{'text':'doubt'}");
  }

  @Test
  void stepCanCarryOnAfterAFailure() {
    var story =
        new Story(
            """
            steps:
              - {id: look, tool: logs, on_error: continue}
              - {id: wake, tool: page, args: {blind: "${{ steps.look == null }}"}}
            """);
    story.submit("a");
    story.end(story.reads.getFirst(), new Outcome.Rejected("404", false));
    assertThat(story.get("a").steps().getFirst().carriedOn()).isTrue();
    assertThat(story.writtenArgs()).containsExactly("{'blind':true}");
  }

  @Test
  void dryRunShowsItsFirstWriteAndSendsNone() {
    var story = new Story(SCALE_ALL);
    story.ask(
        new Request.Submit(
            Story.key("a"), "story", Story.json("{}"), Mode.SERIAL, true, "t", null));
    story.reply("look", "[5]");
    assertThat(((Phase.Ended) story.get("a").progress().phase()).output())
        .isEqualTo(Story.json("{'step':'scale','tool':'page','args':{'n':5}}"));
    assertThat(story.writes).isEmpty();
  }
}
