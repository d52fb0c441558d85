package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader of another release evaluates a write step differently, after that step has begun. */
class BegunStepTest {
  private static final Outcome DONE = Story.success("{}");
  private static final String PODS =
      "steps: [{id: act, tool: page, for_each: \"['b', 'c', 'd']\", args: {pod: '${{ item }}'}%s}]";

  /** The next leader reads one text of the workflow's runbook as another. */
  private static void upgrade(Story story, String before, String after) {
    String digest = requireNonNull(story.store().submission(Story.key("a"))).program();
    Program old = requireNonNull(story.store().program(digest));
    assertThat(old.runbook().toString()).contains(before);
    Json reread = Json.parse(old.runbook().toString().replace(before, after));
    story.log(new Fact.ProgramLogged(new Program(digest, reread, old.tools())));
    story.failOver();
  }

  private static Reply resume(Story story) {
    return story.ask(new Request.Resume(Story.key("a"), "test"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"false", "1 / 0 > 0"})
  void aWriteThatHasLeftIsRecordedWhateverItsConditionNowGives(String condition) {
    var story = new Story("steps: [{id: act, tool: page, if: '1 < 2', args: {n: 1}}]");
    story.submit("a");

    upgrade(story, "1 < 2", condition);
    story.endWrite(DONE);

    StepRecord step = story.get("a").steps().getFirst();
    assertThat(step.result()).isEqualTo(StepRecord.Result.COMPLETED);
    assertThat(step.args()).isEqualTo(Story.json("{'n':1}"));
    assertThat(story.writes).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"['a', 'b', 'c', 'd']", "['c', 'd']", "['b', 'd']", "[]", "1 / 0"})
  void aListThatHasShiftedFailsItsStepOnceTheOpenWriteIsRecorded(String list) {
    var story = new Story(PODS.formatted(", on_error: continue"));
    story.submit("a");
    story.endWrite(DONE);

    upgrade(story, "['b', 'c', 'd']", list);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    story.endWrite(DONE);

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    StepRecord step = story.get("a").steps().getFirst();
    assertThat(step.args()).isEqualTo(Story.json("[{'pod':'b'},{'pod':'c'}]"));
    assertThat(step.output()).isEqualTo(Story.json("[{},{}]"));
    assertThat(step.error()).contains("no longer begins with");
    resume(story);
    assertThat(story.status("a:r1")).isEqualTo(Status.FAILED);
    assertThat(story.writtenArgs()).containsExactly("{'pod':'b'}", "{'pod':'c'}");
  }

  @Test
  void aWriteThatNoLongerFitsIsNotSentWhileTheListIsWorkedOut() {
    var story = new Story(PODS.formatted(", on_item_error: continue"));
    story.stage.holding = true;
    story.submit("a");
    story.stage.holding = false;
    story.time.ration = -1;

    upgrade(story, "['b', 'c', 'd']", "['c', 'd']");
    story.pass(1000);
    story.workAside();

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.writes).isEmpty();
  }

  @Test
  void aListThatBeginsWithWhatWasSentGoesOn() {
    var story = new Story(PODS.formatted(""));
    story.submit("a");
    story.endWrite(DONE);

    upgrade(story, "'d'", "'e'");
    story.endWrite(DONE);
    story.endWrite(DONE);

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.writtenArgs()).containsExactly("{'pod':'b'}", "{'pod':'c'}", "{'pod':'e'}");
  }

  @Test
  void sharedAndLargeItemsSurviveAnElection() {
    var story =
        new Story(
            """
            steps:
              - {id: act, tool: page, for_each: input.pods, idempotency_key: "${{ item }}",
                 idempotency_window: 1h, args: {by: "${{ workflow.id }}", text: %s}}
            """
                .formatted("x".repeat(500)));
    story.ask(Story.submission("first", "{'pods':['b']}"));
    story.endWrite(DONE);
    story.ask(Story.submission("a", "{'pods':['b','c','d']}"));
    story.endWrite(DONE);

    story.failOver();
    story.endWrite(DONE);

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void theGrantOfOneKeySendsNoWriteUnderAnother() {
    var story =
        new Story(
            "steps: [{id: act, tool: page, idempotency_key: 'k${{ input.n + 0 }}',"
                + " idempotency_window: 1h}]");
    story.ask(Story.submission("holds-2", "{'n':2}"));
    story.ask(Story.submission("holds-1", "{'n':1}"));
    story.ask(Story.submission("a", "{'n':1}"));
    story.deliveringKeyMail = false;
    story.endWrite(new Outcome.Rejected("404", false));
    story.on(new Event.Told(story.keyMail.remove())); // Key 1 goes to "a", which has not heard.
    story.keyMail.clear();
    story.deliveringKeyMail = true;

    upgrade(story, "input.n + 0", "input.n + 1");
    story.pass(3000);
    assertThat(story.writes).as("key 2 is taken").hasSize(2);

    assertThat(story.store().openKeys()).as("key 1 is free").hasSize(1);
  }

  /** As release 0.1 did when it evaluated the step again. */
  private static void endWithoutItsWrite(Story story, StepRecord.Result result, Status status) {
    Submission submission = requireNonNull(story.store().submission(Story.key("a")));
    long now = story.now();
    var timing = new StepRecord.Timing(now, now, now, now, 0, false);
    var step = new StepRecord("act", result, null, null, null, null, null, false, timing);
    Progress ended =
        requireNonNull(story.store().progress(submission.key()))
            .withCommitted(1)
            .withPhase(new Phase.Ended(status, null, null, now, List.of(), List.of(), null));
    story.log(
        new Fact.StepCommitted(submission.key(), 0, step),
        new Fact.Advanced(submission.key(), "story", submission.startedAt(), ended));
    story.failOver();
  }

  @Test
  void theHeldWriteOfAStepThatWasSkippedIsNeverSent() {
    var story = new Story("steps: [{id: act, tool: page}]");
    story.stage.holding = true;
    story.submit("a");

    endWithoutItsWrite(story, StepRecord.Result.SKIPPED, Status.COMPLETED);
    story.stage.holding = false;
    story.pass(1000);

    assertThat(story.writes).isEmpty();
    assertThat(story.store().writes()).isEmpty();
  }

  @Test
  void aStepThatFailedWithoutShowingItsWriteCannotBeResumed() {
    var story = new Story("steps: [{id: act, tool: page}]");
    story.submit("a");
    endWithoutItsWrite(story, StepRecord.Result.FAILED, Status.FAILED);
    story.endWrite(DONE);
    story.failOver();

    assertThat(resume(story)).isInstanceOf(Reply.Refused.class);
    assertThat(story.writes).hasSize(1);

    story.pass(Program.RESUME_MILLIS + 1000);
    assertThat(story.store().writes()).isEmpty();
  }
}
