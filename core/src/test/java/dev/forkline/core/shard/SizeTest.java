package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Fact;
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
}
