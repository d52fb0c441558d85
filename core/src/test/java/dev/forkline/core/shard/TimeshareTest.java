package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No workflow or namespace can keep a leader to itself. */
class TimeshareTest {
  private static final String SUM = "size(input.list.filter(x, x % 2 == 0))";
  private static final String LONG = "{'list': " + IntStream.range(0, 1_000).boxed().toList() + "}";

  private static Story rationed(String runbook) {
    var story = new Story(runbook.replace("SUM", SUM));
    story.time.ration = 5_000;
    story.stage.planning = false;
    return story;
  }

  @Test
  void aDearStepIsEvaluatedAsideWhileOthersGoOn() {
    Story story = rationed("steps: [{id: look, tool: logs, args: {n: '${{ SUM }}'}}]");
    story.ask(Story.submission("dear", LONG));
    story.ask(Story.submission("cheap", "{'list': [2]}"));
    story.reply("look", "{}");
    assertThat(story.status("cheap")).isEqualTo(Status.COMPLETED);
    assertThat(story.reads).hasSize(1);

    story.workAside();
    assertThat(story.reads.getLast().call().args()).isEqualTo(Story.json("{'n': 500}"));
  }

  @Test
  void anOrCannotSwallowTheEndOfARation() {
    Story story =
        rationed("steps: [{id: page, tool: page, if: 'SUM == 500 || input.list[0] == 1'}]");
    story.ask(Story.submission("a", LONG));
    assertThat(story.get("a").steps()).isEmpty();

    story.workAside();
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void aPollAndTheOutputAreEvaluatedAsideToo() {
    Story story =
        rationed(
            """
        steps: [{id: look, tool: logs, until: 'output.n == SUM'}]
        output: '${{ SUM }}'
        """);
    story.ask(Story.submission("a", LONG));
    story.reply("look", "{'n': 500}");
    assertThat(story.get("a").steps()).isEmpty();
    story.workAside();
    assertThat(story.get("a").steps()).hasSize(1);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);

    story.workAside();
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aFailureIsLoggedWithItsNoticeOnceThatIsWorkedOut() {
    Story story =
        rationed(
            """
        steps: [{id: stop, end: failed, reason: broken}]
        on_failure: {tool: page, args: {n: '${{ SUM }}'}}
        """);
    story.ask(Story.submission("a", LONG));
    assertThat(story.get("a").steps()).isEmpty();

    story.workAside();
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.writtenArgs()).containsExactly("{'n':500}");
  }

  @Test
  void aNewLeaderTakesADecisionWithoutWaitingForASideThread() {
    Story story = rationed("steps: [{id: ok, approval: {message: '${{ SUM }} items'}}]");
    story.ask(Story.submission("a", LONG));
    story.workAside();
    story.failOver();

    assertThat(story.ask(new Request.Decide(Story.key("a"), "ok", true, "", "ann")))
        .isInstanceOf(Reply.Found.class);
    assertThat(story.get("a").steps()).hasSize(1);
  }

  @Test
  void aNamespaceThatHasHadItsSliceQueuesBehindOthers() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.stage.planning = false;
    story.time.nanosPerMove = 5_000_000;
    IntStream.range(0, 100).forEach(i -> submit(story, "heavy", "h" + i));
    IntStream.range(0, 3).forEach(i -> submit(story, "second", "s" + i));
    submit(story, "quiet", "q");
    assertThat(callers(story)).containsExactly("heavy", "second", "quiet");

    story.pass(4);
    assertThat(callers(story).subList(3, 7)).containsExactly("heavy", "second", "heavy", "second");
    story.pass(200);
    assertThat(story.reads).hasSize(104);
  }

  @Test
  void largeSubmissionsWaitForTheirNamespacesTurn() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.time.nanosPerMove = 5_000_000;
    String input = "{'text': '" + "x".repeat(20_000) + "'}";
    story.send(Story.submission("a", input));
    long second = story.send(Story.submission("b", input));
    submit(story, "quiet", "q");
    assertThat(story.answers).doesNotContainKey(second);

    story.pass(10);
    assertThat(story.answers.get(second)).isInstanceOf(Reply.Found.class);
  }

  @Test
  void theNodeIsToldHowManyWorkflowsAreLive() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    List.of("a", "b", "c").forEach(story::submit);
    story.reply("look", "{}");
    assertThat(story.time.live).isEqualTo(2);

    story.failOver();
    assertThat(story.time.live).isEqualTo(2);
  }

  private static void submit(Story story, String namespace, String id) {
    story.ask(
        new Request.Submit(
            new WorkflowKey(namespace, id),
            "story",
            Json.parse("{}"),
            Mode.SERIAL,
            false,
            "test",
            null));
  }

  private static List<String> callers(Story story) {
    return story.reads.stream().map(read -> read.call().workflow().namespace()).toList();
  }
}
