package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefutedJobTest {
  private final Story story =
      new Story(
          """
          steps:
            - {id: owner, tool: owners}
            - {id: search, tool: search, args: {who: "${{ steps.owner.name }}"}}
          """);

  @Test
  void onlyTheWrongJobIsDroppedWhenItsStepsTurnComes() {
    story.submit("w");
    story.guess("w", "search", "{'who': 'alice'}");
    story.guess("w", "search", "{'who': 'bob'}");
    var wrong = story.readsOf("search").getFirst().call().id();
    var right = story.readsOf("search").getLast().call().id();

    story.reply("owner", "{'name': 'bob'}");
    story.pass(1_000);
    assertThat(story.forgotten()).contains(wrong).doesNotContain(right);

    story.reply("search", "{}");
    assertThat(story.readsOf("search")).hasSize(2);
    assertThat(story.status("w")).isEqualTo(Status.COMPLETED);
  }

  private static Story earlyJobAfter(String step) {
    var early = new Story("steps: [" + step + ", {id: search, tool: search}]");
    early.submit("w");
    early.guess("w", "search", "{}");
    return early;
  }

  private static void assertItIsDropped(Story early) {
    early.pass(1_000);
    assertThat(early.forgotten()).contains(early.readsOf("search").getFirst().call().id());
  }

  @Test
  void soIsOneThatIsTooOldByThen() {
    var early = new Story("steps: [{id: first, tool: logs}, {id: search, tool: search}]");
    early.stage.redefine("search", "fresh_for", "2s");
    early.submit("w");
    early.guess("w", "search", "{}");
    early.pass(4_000);
    early.reply("first", "{}");

    assertItIsDropped(early);
  }

  @Test
  void andOneFromBeforeAWriteThatDidRun() {
    Story early =
        earlyJobAfter("{id: first, tool: logs}, {id: act, tool: page, if: steps.first == 1}");
    early.reply("first", "1");
    early.endWrite(Story.success("{}"));

    assertItIsDropped(early);
  }

  @Test
  void andOneOfAWorkflowThatIsCancelledWhileAWriteIsInDoubt() {
    Story early = earlyJobAfter("{id: tell, tool: chat}");
    early.endWrite(new Outcome.Unknown("503", 0));
    early.ask(new Request.Cancel(Story.key("w"), "test"));

    assertItIsDropped(early);
  }

  @Test
  void orIsStillOpen() {
    Story early = earlyJobAfter("{id: tell, tool: chat}");
    early.ask(new Request.Cancel(Story.key("w"), "test"));

    assertItIsDropped(early);
  }

  private static void assertOnlyTheSecondJobRunsOn(Story edited) {
    assertItIsDropped(edited);
    assertThat(edited.readsOf("search")).hasSize(2);
    assertTheLastJobCompletesIt(edited);
  }

  private static void assertTheLastJobCompletesIt(Story edited) {
    assertThat(edited.forgotten()).doesNotContain(edited.readsOf("search").getLast().call().id());
    edited.reply("search", "{}");
    assertThat(edited.status("w")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void anEarlyJobIsDroppedIfItsToolHasChangedByItsTurn() {
    Story early = earlyJobAfter("{id: first, tool: logs}");
    early.stage.redefine("search", "description", "new");
    early.reply("first", "{}");

    assertOnlyTheSecondJobRunsOn(early);
  }

  private static Story editedInItsTurn(String field) {
    var edited = new Story("steps: [{id: search, tool: search}]");
    edited.submit("w");
    edited.stage.redefine("search", field, "9m");
    edited.pass(1_000);
    return edited;
  }

  @ParameterizedTest
  @ValueSource(strings = {"timeout", "retry_for"})
  void soIsAJobThatAChangeInItsTurnReplaces(String field) {
    assertOnlyTheSecondJobRunsOn(editedInItsTurn(field));
  }

  @Test
  void butNotOneThatTheChangeLeavesAsItIs() {
    Story edited = editedInItsTurn("description");

    assertTheLastJobCompletesIt(edited);
    assertThat(edited.reads).hasSize(1);
  }

  /** No planner's alarm wakes it. */
  private static Story editedAtRest(String field, String value) {
    var edited = new Story("steps: [{id: search, tool: search}]");
    edited.stage.planning = false;
    edited.submit("w");
    edited.pass(2_500);
    edited.stage.redefine("search", field, value);
    edited.pass(1_000);
    return edited;
  }

  @Test
  void aNewRequestReplacesAJobThoughNothingElseHappens() {
    assertOnlyTheSecondJobRunsOn(editedAtRest("url", "http://127.0.0.1/mended"));
  }

  @Test
  void aNewTimeOutAloneLetsItFinish() {
    Story edited = editedAtRest("timeout", "9m");

    assertTheLastJobCompletesIt(edited);
    assertThat(edited.reads).hasSize(1);
  }
}
