package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.Limits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What large outputs do to a step and to the log. */
class SizeTest {
  private static final int LARGE_BYTES = 3 << 20;
  private static final Outcome LARGE = Story.success("'" + "x".repeat(LARGE_BYTES) + "'");

  @Test
  void backlogOfLargeStepsIsCutIntoSeveralBatches() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    List.of("a", "b", "c", "d").forEach(story::submit);
    story.replicating = false;
    story.batches.clear();
    story.reads.forEach(read -> story.end(read, LARGE));
    story.replicating = true;
    story.pass(1);
    assertThat(story.batches)
        .map(batch -> batch.facts().stream().filter(Fact.StepCommitted.class::isInstance).count())
        .startsWith(2L, 2L);
  }

  @Test
  void itemsThatAreTooLargeTogetherFailTheirStep() {
    int items = Limits.MAX_FOR_EACH_BYTES / LARGE_BYTES + 1;
    var story =
        new Story(
            "steps: [{id: look, tool: logs, for_each: "
                + IntStream.range(0, items).boxed().toList()
                + ", args: {n: '${{ item }}'}}]");
    story.submit("a");
    story.reads.forEach(read -> story.end(read, LARGE));
    assertThat(story.get("a").steps().getFirst().error()).contains("bytes together");
  }

  @Test
  void dryRunShowsArgumentsThatAreAsDeepAsTheyMayBe() {
    var story =
        new Story(
            "steps: [{id: look, tool: logs}, {id: act, tool: page, args: {n: '${{ steps.look }}'}}]");
    story.ask(
        new Request.Submit(
            Story.key("a"), "story", Story.json("{}"), Mode.SERIAL, true, "t", null));
    int depth = Limits.MAX_JSON_DEPTH - 1;
    story.reply("look", "[".repeat(depth) + "]".repeat(depth));
    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
  }

  @Test
  void largeWritesThatAreLetGoTogetherAreCutIntoSeveralBatches() {
    Story story = heldLargeWrites();
    story.stage.holding = false;
    story.pass(Backoff.RECHECK_MILLIS);
    assertThat(story.writes).hasSize(5);
    assertThat(story.batches).allMatch(batch -> Codec.encode(batch).length < 3 * LARGE_BYTES);
  }

  @Test
  void largeWritesThatANewLeaderReleasesAreCutIntoSeveralBatches() {
    Story story = heldLargeWrites();
    story.stage.holding = false;
    story.failOver();
    assertThat(story.writes).hasSize(5);
    assertThat(story.batches).allMatch(batch -> Codec.encode(batch).length < 3 * LARGE_BYTES);
  }

  private static Story heldLargeWrites() {
    var story =
        new Story(
            "steps: [{id: look, tool: logs}, {id: act, tool: page, args: {n: '${{ steps.look }}'}}]");
    story.stage.holding = true;
    List.of("a", "b", "c", "d", "e").forEach(story::submit);
    story.reads.forEach(read -> story.end(read, LARGE));
    story.batches.clear();
    return story;
  }

  @Test
  void runbookWhoseToolsWouldNotFitInTheLogIsRefused() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    for (String tool : List.of("owners", "health", "page", "chat", "ticket", "scale")) {
      story.stage.redefine(tool, "description", "x".repeat(LARGE_BYTES));
    }
    assertThat(story.ask(Story.submission("a", "{}")))
        .isInstanceOfSatisfying(
            Reply.Refused.class, refused -> assertThat(refused.message()).contains("16 MiB"));
  }
}
