package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;

/** The old cluster may have undone a write that the backup shows as applied. */
class RestoredUndosTest {
  private static final String DRAIN = "{id: drain, tool: page, undo: {tool: chat}}";
  private static final String QUESTION = "may have undone drain";

  private static Story restoredAtItsRead(String laterSteps) {
    var story = new Story("steps: [%s, {id: look, tool: logs}%s]".formatted(DRAIN, laterSteps));
    story.submit("a");
    story.endWrite(Story.success("{}"));
    story.restore(story.batches.size());
    story.pass(1);
    story.reply("look", "{}");
    return story;
  }

  private static Reply decide(Story story, boolean approved) {
    return story.ask(new Request.Decide(Story.key("a"), "drain", approved, "", "test"));
  }

  @Test
  void withNoWriteLeftItAsksBeforeItCompletes() {
    Story story = restoredAtItsRead("");
    story.pass(3_600_000);
    story.failOver();
    assertThat(story.get("a").progress().phase())
        .isInstanceOfSatisfying(
            Phase.Approving.class, it -> assertThat(it.message()).contains(QUESTION));

    decide(story, true);

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void aRefusalLeadsToItsUndosWhichAskToo() {
    Story story = restoredAtItsRead("");

    decide(story, false);
    story.resolve("a", "undo:drain", 1, "{}", false);

    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(story.get("a").progress().undone()).hasSize(1);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void aCancelEndsTheQuestion() {
    Story story = restoredAtItsRead("");

    story.ask(new Request.Cancel(Story.key("a"), "test"));

    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(decide(story, true)).isInstanceOf(Reply.Refused.class);
  }

  @Test
  void otherwiseItsNextWriteAsksAndOnlyThatOne() {
    Story story = restoredAtItsRead(", {id: restart, tool: page}, {id: tell, tool: page}");
    assertThat(story.doubt("a").reason()).contains(QUESTION);

    story.resolve("a", "restart", 1, null, false);
    story.endWrite(Story.success("{}"));
    assertThat(story.doubt("a").reason()).doesNotContain(QUESTION);
    story.resolve("a", "tell", 1, "{}", false);

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aWordOnASharerDoesNotAnswerForItsSender() {
    var story =
        new Story(
            """
            steps:
              - {id: drain, if: input.drains, tool: page, undo: {tool: chat}}
              - {id: wake, tool: page, idempotency_key: outage, idempotency_window: 1h}
            """);
    story.ask(Story.submission("a", "{'drains':true}"));
    story.endWrite(Story.success("{}"));
    story.ask(Story.submission("b", "{'drains':false}"));
    story.restore(story.batches.size());
    story.pass(1);
    assertThat(story.doubt("b").asksAboutUndos()).isFalse();

    story.resolve("b", "wake", story.doubt("b").attempt(), "{}", true);

    assertThat(story.status("b")).isEqualTo(Status.COMPLETED);
    assertThat(story.get("a").progress().phase())
        .isInstanceOfSatisfying(
            Phase.Approving.class, it -> assertThat(it.message()).contains(QUESTION));
  }

  @Test
  void itStillAsksWhileACancelWaitsToUndo() {
    Story story = restoredAtItsRead(", {id: restart, tool: page}");

    story.ask(new Request.Cancel(Story.key("a"), "test", true));

    assertThat(story.doubt("a").write().step()).isEqualTo("restart");
    assertThat(story.doubt("a").asksAboutUndos()).isTrue();
  }

  @Test
  void soDoesOneThatIsSetAside() {
    Story story = restoredAtItsRead(", {id: restart, tool: page}");

    story.park("a");

    assertThat(story.doubt("a").reason()).contains("may have undone its writes");
  }

  @Test
  void aWriteThatFollowedTheBackupMayHaveBeenUndoneToo() {
    var story =
        new Story(
            "steps: [{id: look, tool: logs}, %s, {id: cordon, tool: page, undo: {tool: chat}}]"
                .formatted(DRAIN));
    story.submit("a");
    story.restore(story.batches.size());
    story.pass(1);
    story.reply("look", "{}");
    assertThat(story.doubt("a").reason()).contains(QUESTION);

    story.resolve("a", "drain", 1, "{}", false);

    assertThat(story.doubt("a").reason()).contains("may have undone cordon");
  }

  @Test
  void soDoesTheNextItemOfAList() {
    var story =
        new Story("steps: [{id: drain, tool: page, for_each: '[1, 2]', undo: {tool: chat}}]");
    story.submit("a");
    story.endWrite(Story.success("{}"));

    story.restore(story.batches.size());

    assertThat(story.doubt("a").reason()).contains(QUESTION);
  }
}
