package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A tool's {@code max_concurrency} holds when a leader and its workers are lost together. */
class AllowanceTest {
  private final Story story = new Story("steps: [{id: look, tool: scarce}]");

  /** Leaves two reads open that no later leader will ask for again. */
  private void abandonTwoReads() {
    for (String id : List.of("a", "b")) {
      story.submit(id);
      story.ask(new Request.Cancel(Story.key(id), "test"));
    }
    assertThat(story.reads).hasSize(2);
  }

  @Test
  void readWaitsUntilTheLogAllowsForIt() {
    story.replicating = false;
    story.send(Story.submission("a", "{}"));
    assertThat(story.reads).isEmpty();

    story.replicating = true;
    story.pass(1);
    assertThat(story.reads).hasSize(1);
  }

  @Test
  void readThatTakesAnothersPlaceDoesNotWait() {
    story.submit("a");
    story.reply("look", "1");
    story.replicating = false;
    story.send(Story.submission("b", "{}"));
    assertThat(story.reads).hasSize(2);
  }

  @Test
  void callsOfAWorkerThatStaysAwayCountUntilTheirTimeOut() {
    abandonTwoReads();
    story.failOverWithNoWorker();
    story.pass(32_000);
    assertThat(story.permits.tookOver).isTrue();
    assertThat(story.permits.open).isEqualTo(2);

    story.pass(6_000);
    assertThat(story.permits.open).isZero();
  }

  @Test
  void furtherFailoversNeitherForgetThemNorProlongThem() {
    abandonTwoReads();
    for (int i = 0; i < 3; i++) {
      story.failOverWithNoWorker();
      story.pass(10_000);
      assertThat(story.permits.open).isEqualTo(2);
    }
    story.pass(8_000);
    assertThat(story.permits.open).isZero();
  }

  @Test
  void workerThatAnswersFreesAllButWhatItHasOpen() {
    abandonTwoReads();
    story.elect();
    assertThat(story.permits.open).isEqualTo(2);

    story.reportOpen(story.reads.getFirst());
    assertThat(story.permits.open).isOne();
    story.pass(1_000);
    story.failOverWithNoWorker();
    assertThat(story.permits.open).as("the next leader knows of it too").isOne();
  }

  @Test
  void leaderTellsTheGateThatItTookOverOnlyOnceItHasProvedThatItLeads() {
    story.permits.tookOver = false;
    story.elect(false);
    story.pass(5_000);
    assertThat(story.permits.tookOver).isFalse();

    story.replicating = true;
    story.pass(1);
    assertThat(story.permits.tookOver).isTrue();
  }

  @Test
  void restartOfAnIdleClusterHoldsNothingBack() {
    story.submit("a");
    story.reply("look", "1");
    story.pass(300);
    story.failOverWithNoWorker();
    assertThat(story.permits.open).isZero();
  }
}
