package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is told of an approval, and who may decide it. */
class ApprovalTermsTest {
  private static final String ASKS =
      "{id: ok, approval: {message: m, notify: {tool: chat, args: {ask: \"${{ workflow.id + '?' }}\"}}}}";
  private static final String ASKED = "{'ask':'a?'}";

  private static Reply decide(Story story, String id, boolean yes, String by, String... groups) {
    return story.ask(new Request.Decide(Story.key(id), "ok", yes, "", by, List.of(groups)));
  }

  private static void assertForbidden(Reply reply) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Refused.class, it -> assertThat(it.cause()).isEqualTo(Reply.Cause.FORBIDDEN));
  }

  private static String resume(Story story, String id, String by) {
    return ((Reply.Found) story.ask(new Request.Resume(Story.key(id), by))).submission().key().id();
  }

  @Test
  void itsNoticeIsSentOnceWhoeverLeads() {
    var story = new Story("steps: [%s]".formatted(ASKS));
    story.submit("a");
    story.endWrite(Story.success("{}"));

    story.failOver();
    story.pass(60_000);

    assertThat(story.status("a")).isEqualTo(Status.WAITING);
    decide(story, "a", true, "ana");
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.writtenArgs()).containsExactly(ASKED);
  }

  /** Its approval has begun to wait, and its notice is being worked out. */
  private static Story owing(String runbook) {
    var story = new Story(runbook);
    story.submit("a");
    story.time.ration = -1;
    story.pass(1_000);
    while (story.get("a").progress().owedNotice() == null) {
      assertThat(story.time.jobs).isNotEmpty();
      story.workAside();
    }
    assertThat(story.writes).isEmpty();
    return story;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNoticeThatIsOwedOutlivesItsLeaderAndTheDecision(boolean yes) {
    Story story = owing("steps: [{id: w, wait: 1s}, %s]".formatted(ASKS));
    story.time.jobs.clear();
    story.failOver();

    assertThat(decide(story, "a", yes, "ana")).isInstanceOf(Reply.Found.class);
    story.workAside();
    story.workAside();

    assertThat(story.status("a")).isEqualTo(yes ? Status.COMPLETED : Status.FAILED);
    assertThat(story.writtenArgs()).containsExactly(ASKED);
  }

  @Test
  void aCancelDropsTheNoticeThatIsOwed() {
    Story story = owing("steps: [{id: w, wait: 1s}, %s]".formatted(ASKS));

    story.ask(new Request.Cancel(Story.key("a"), "ana"));
    story.workAside();

    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(story.writes).isEmpty();
  }

  @Test
  void itWaitsBehindADoubtsNotice() {
    var story =
        new Story(
            "on_doubt: {tool: chat, args: {doubted: \"${{ failure.step + '!' }}\"}}\n"
                + "steps: [{id: act, tool: page, on_doubt: continue}, %s]".formatted(ASKS));
    story.submit("a");
    story.time.ration = -1;
    story.pass(1);
    story.endWrite(new Outcome.Unknown("500", 0));

    story.time.jobs.clear();
    story.failOver();

    story.ask(new Request.Decide(Story.key("a"), "other", true, "", "ana")); // Begins its turn.
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    story.workAside();
    story.workAside();

    assertThat(story.status("a")).isEqualTo(Status.WAITING);
    assertThat(story.writtenArgs()).containsExactly("{}", "{'doubted':'act!'}", ASKED);
  }

  @Test
  void aNoticeThatFailsLeavesItsApprovalWaiting() {
    var story = new Story("steps: [%s]".formatted(ASKS));
    story.submit("a");

    story.endWrite(new Outcome.Unknown("500", 0));
    story.pass(3_600_000);

    assertThat(story.status("a")).isEqualTo(Status.WAITING);
    assertThat(story.writes).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoredWorkflowDoesNotRepeatIt(boolean waitedInTheBackup) {
    var story = new Story("steps: [{id: w, wait: 1s}, %s]".formatted(ASKS));
    story.submit("a");
    int before = story.batches.size();
    story.pass(1_000);
    story.endWrite(Story.success("{}"));

    story.restore(waitedInTheBackup ? story.batches.size() : before);
    story.pass(60_000);

    assertThat(decide(story, "a", true, "ana")).isInstanceOf(Reply.Found.class);
    assertThat(story.writtenArgs()).containsExactly(ASKED);
  }

  @Test
  void eachRoundOfAnIncludedApprovalTellsWhatItSeesUnlessThatRunbookIsHeld() {
    var story =
        new Story(
            """
            steps: [{id: r, repeat: 2, steps: [{id: i, include: ask, args: {n: "${{ index }}"}}]}]
            ---
            kind: runbook
            name: ask
            steps: [{id: ok, approval: {message: m, notify: {tool: chat, args: {n: "${{ input.n }}"}}}}]
            """);
    story.submit("a");
    story.endWrite(Story.success("{}"));
    story.stage.heldRunbook = "ask";
    story.ask(new Request.Decide(Story.key("a"), "r.0.i.ok", true, "", "ana"));
    assertThat(story.writtenArgs()).containsExactly("{'n':0}");

    story.stage.heldRunbook = null;
    story.failOver();
    story.pass(5_000);

    assertThat(story.writtenArgs()).containsExactly("{'n':0}", "{'n':1}");
  }

  @Test
  void onlyAnApproverDecidesEitherWay() {
    var story = new Story("steps: [{id: ok, approval: {message: m, approvers: [sre, dba]}}]");
    story.submit("a");
    story.failOver();

    assertForbidden(decide(story, "a", true, "sre"));
    assertForbidden(decide(story, "a", false, "eve", "sales", "SRE"));
    assertThat(story.status("a")).isEqualTo(Status.WAITING);

    decide(story, "a", true, "ana", "sales", "dba");
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void nobodyWhoStartedOrResumedAnyRunDecides() {
    var story = new Story("steps: [{id: ok, approval: {message: m, not_starter: true}}]");
    story.submit("a");
    String starter = story.get("a").submission().by();
    assertForbidden(decide(story, "a", true, starter));
    decide(story, "a", false, "ana");
    String second = resume(story, "a", "bo");
    decide(story, second, false, "ana");
    String third = resume(story, second, "cy");
    story.failOver();

    List.of(starter, "bo", "cy").forEach(name -> assertForbidden(decide(story, third, true, name)));

    decide(story, third, true, "ana");
    assertThat(story.status(third)).isEqualTo(Status.COMPLETED);
  }

  @Test
  void theUrlIsThatOfItsStartAndANoticeLinksToItsOwnRun() {
    var story =
        new Story(
            """
            steps:
              - {id: ok, approval: {message: m, notify: {tool: chat, args: {u: "${{ workflow.url }}"}}}}
              - {id: act, tool: page, args: {u: "${{ workflow.url }}"}}
            """);
    story.submit("none");
    story.publicUrl = "https://old";
    story.endWrite(Story.success("{}"));
    story.failOver();
    story.submit("a");
    story.endWrite(Story.success("{}"));
    story.publicUrl = "https://new";
    story.failOver();

    decide(story, "a", false, "ana");
    String resumed = resume(story, "a", "bo");
    decide(story, resumed, true, "ana");

    String page = "{'u':'https://old/#/" + Story.key("a").namespace() + "/workflows/%s'}";
    assertThat(story.writtenArgs())
        .containsExactly(
            "{'u':''}", page.formatted("a"), page.formatted(resumed), page.formatted("a"));
  }

  @Test
  void aRunbookThatDoesNotNameTheUrlSeesTheWorkflowAsItAlwaysDid() {
    var story = new Story("steps: [{id: act, tool: page, args: {n: \"${{ size(workflow) }}\"}}]");
    story.publicUrl = "https://ops";
    story.failOver();

    story.submit("a");

    assertThat(story.writtenArgs()).containsExactly("{'n':2}");
  }
}
