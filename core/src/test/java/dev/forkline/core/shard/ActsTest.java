package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** An act that takes effect has one entry, in the batch that holds the effect. */
class ActsTest {
  private static final WorkflowKey A = Story.key("a");
  private static final String ASKS =
      "steps: [{id: ok, approval: {message: go}}, {id: rest, wait: 1h}]";
  private static final String WRITES = "steps: [{id: act, tool: page}]";

  @Test
  void onlyAPersonsFirstStartIsAnAct() {
    var story = new Story(ASKS);
    story.submit("by-a-token");
    var submit =
        new Request.Submit(
            A,
            Story.submission("a", "{}").runbook(),
            Story.json("{}"),
            Mode.SERIAL,
            false,
            "ana@example.com",
            null);
    story.ask(submit);
    story.ask(submit);

    assertThat(acts(story)).containsExactly("ana@example.com START a");
    assertThat(lastActsBatch(story).facts())
        .anyMatch(fact -> fact instanceof Fact.Started(var it) && it.key().equals(A));
  }

  @Test
  void aDecisionCountsOnceThoughItIsRepeatedUnderANewLeader() {
    var story = new Story(ASKS);
    story.submit("a");
    story.ask(new Request.Decide(A, "other", true, "", "eve"));
    story.ask(new Request.Decide(A, "ok", true, "", "ana"));
    story.ask(new Request.Decide(A, "ok", false, "", "bo"));
    story.failOver();
    story.ask(new Request.Decide(A, "ok", true, "", "ana"));

    assertThat(acts(story)).containsExactly("ana APPROVE a");
    assertBeside(story, last -> last.progress().committed() == 1);
  }

  @Test
  void aRefusalAndItsResumeNameTheFailedWorkflow() {
    var story = new Story(ASKS);
    story.submit("a");
    story.ask(new Request.Decide(A, "ok", false, "", "ana"));
    story.ask(new Request.Resume(A, "bo"));
    story.ask(new Request.Resume(A, "bo"));

    assertThat(acts(story)).containsExactly("ana REFUSE a", "bo RESUME a");
    assertBeside(story, last -> !last.key().equals(A));
  }

  @Test
  void aCancelThatChangesNothingIsNoAct() {
    var story = new Story(WRITES);
    story.submit("a");
    story.ask(new Request.Cancel(A, "ana"));
    story.ask(new Request.Cancel(A, "bo"));
    story.endWrite(Story.success("{}"));
    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    story.ask(new Request.Cancel(A, "eve"));

    assertThat(acts(story)).containsExactly("ana CANCEL a");
    assertBeside(story, last -> last.progress().wasCancelled());
  }

  @Test
  void onlyTheWordThatSettlesADoubtIsAnAct() {
    var story = new Story(WRITES);
    story.submit("a");
    story.endWrite(new Outcome.Unknown("503", 0));
    for (int attempt : new int[] {2, 1, 1}) {
      story.ask(new Request.Resolve(A, "act", attempt, Story.json("{}"), false, "ana"));
    }

    assertThat(acts(story)).containsExactly("ana RESOLVE a");
    assertBeside(story, last -> last.progress().committed() == 1);
  }

  @Test
  void aCancelThatDropsARestoredNoticeOfAnEndedWorkflowIsAnAct() {
    var story = new Story("on_end: {tool: page}\n" + ASKS);
    story.submit("a");
    story.restore(story.batches.size());
    story.ask(new Request.Decide(A, "ok", false, "", "ana"));
    story.ask(new Request.Cancel(A, "bo"));
    story.ask(new Request.Cancel(A, "eve"));

    assertThat(acts(story)).containsExactly("ana REFUSE a", "bo CANCEL a");
  }

  @Test
  void noneIsLoggedWhileAnOlderReplicaMayReadIt() {
    var story = new Story(ASKS);
    story.stage.format = Formats.FIFTH;
    story.submit("a");
    story.ask(new Request.Cancel(A, "ana"));

    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(acts(story)).isEmpty();
  }

  private static List<String> acts(Story story) {
    return story.batches.stream()
        .flatMap(batch -> batch.facts().stream())
        .filter(Fact.Acted.class::isInstance)
        .map(fact -> ((Fact.Acted) fact).act())
        .map(act -> act.by() + " " + act.kind() + " " + act.target().id())
        .toList();
  }

  private static Batch lastActsBatch(Story story) {
    return story.batches.reversed().stream()
        .filter(batch -> batch.facts().stream().anyMatch(Fact.Acted.class::isInstance))
        .findFirst()
        .orElseThrow();
  }

  private static void assertBeside(Story story, Predicate<Fact.Advanced> effect) {
    assertThat(lastActsBatch(story).facts())
        .anyMatch(fact -> fact instanceof Fact.Advanced last && effect.test(last));
  }
}
