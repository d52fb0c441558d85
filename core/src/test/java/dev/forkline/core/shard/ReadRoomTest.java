package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.room.ReadRoom;
import dev.forkline.core.state.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a leader's reads do when their replies are large, or their room is short. */
class ReadRoomTest {
  private static final int MIB = 1 << 20;
  private static final Outcome LARGE = Story.success("'" + "x".repeat(MIB) + "'");
  private static final Outcome SMALL = Story.success("1");
  private static final String TWO_READS =
      "steps: [{id: look, tool: logs}, {id: who, tool: owners}]";

  private static String forEach(int items) {
    return "steps: [{id: look, tool: logs, for_each: %s, args: {n: '${{ item }}'}}]"
        .formatted(IntStream.range(0, items).boxed().toList());
  }

  private static Story inRoomOf(long bytes, String runbook) {
    var story = new Story(runbook);
    story.stage.room = new ReadRoom(bytes, ByteBudget.SMALL_BYTES, Integer.MAX_VALUE);
    story.stage.planning = false;
    story.failOver();
    return story;
  }

  /** A wide step rests between its moves. */
  private static void end(Story story, ToWorker.Read read, Outcome outcome) {
    story.end(read, outcome);
    story.pass(100);
    story.admit();
  }

  @Test
  void aStepThatIsTooLargeFailsAtTheItemThatMakesItSoAndNextTimeMakesNoOtherCall() {
    var story = inRoomOf(1L << 30, forEach(1_000));
    story.submit("a");
    story.reads.subList(0, 8).forEach(read -> end(story, read, LARGE));
    assertThat(story.get("a").steps().getFirst().error()).contains("bytes together");

    story.reads.clear();
    story.submit("b");
    assertThat(story.reads).hasSize(8);
  }

  @Test
  void anEarlierItemsErrorOutranksTheSizeAndLaterItemsAreNotKeptMeanwhile() {
    var story = inRoomOf(1L << 30, forEach(100));
    story.submit("a");
    story.reads.subList(1, 100).reversed().forEach(read -> end(story, read, LARGE));
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    assertThat(story.stage.room.heldBytes()).isLessThan(9 * MIB);

    end(story, story.reads.getFirst(), new Outcome.Rejected("HTTP 400", false));
    assertThat(story.get("a").steps().getFirst().error()).isEqualTo("HTTP 400");
    assertThat(story.stage.room.heldBytes()).isZero();
  }

  @Test
  void aLaterItemsErrorDoesNotOutrankTheSize() {
    var story = inRoomOf(1L << 30, forEach(20));
    story.submit("a");
    end(story, story.reads.getLast(), new Outcome.Rejected("HTTP 400", false));
    story.reads.subList(0, 8).forEach(read -> end(story, read, LARGE));
    assertThat(story.get("a").steps().getFirst().error()).contains("bytes together");
  }

  @Test
  void wideStepsThatEachNeedMoreThanTheRoomFinishOneAfterAnother() {
    var story = inRoomOf(MIB, forEach(100));
    List.of("a", "b", "c").forEach(story::submit);
    assertThat(story.reads).hasSize(100);
    for (int i = 0; i < story.reads.size(); i++) {
      end(story, story.reads.get(i), Story.success("'" + "x".repeat(30_000) + "'"));
    }
    assertThat(story.reads).hasSize(300);
    assertThat(List.of("a", "b", "c")).allMatch(id -> story.status(id) == Status.COMPLETED);
  }

  @Test
  void aWideStepStartsAtTheNodesPaceAndHoldsUpNoNarrowOne() {
    var story =
        new Story(
            "steps: [{id: look, tool: logs, for_each: input.items, args: {n: '${{ item }}'}}]");
    story.stage.room = new ReadRoom(1L << 30, ByteBudget.SMALL_BYTES, 32);
    story.failOver();
    story.ask(
        Story.submission("wide", "{'items': " + IntStream.range(0, 1_000).boxed().toList() + "}"));
    int atOnce = story.reads.size();
    assertThat(atOnce).isBetween(100, 200);

    story.ask(Story.submission("narrow", "{'items': [1, 2, 3]}"));
    assertThat(story.reads).hasSize(atOnce + 3);
    for (int tick = 0; tick < 10; tick++) {
      story.stage.room.pace().advance(100, 0);
      story.admit();
      story.pass(100);
    }
    assertThat(story.reads).hasSize(1_003);
  }

  @Test
  void guessesThatTheGateRefusesDoNotMakeAStepBulkWork() {
    var story = new Story(TWO_READS);
    story.stage.room = new ReadRoom(1L << 30, ByteBudget.SMALL_BYTES, 32);
    story.failOver();
    story.submit("a");
    story.permits.refusingGuesses = true;
    for (int ask = 0; ask < 500; ask++) {
      story.guess("a", "who", "{}");
    }
    story.reply("look", "1");
    assertThat(story.readsOf("who")).hasSize(1);
    assertThat(story.stage.room.namespacesWaiting()).isEmpty();
  }

  @Test
  void anEarlyResultThatDoesNotFitGivesWayAndIsReadAgainInItsTurn() {
    var story = inRoomOf(MIB, TWO_READS);
    story.stage.planning = true;
    story.submit("a");
    story.guess("a", "who", "{}");
    story.end(story.readsOf("who").getFirst(), LARGE);
    story.guess("a", "who", "{}");
    assertThat(story.readsOf("who")).hasSize(1);
    assertThat(story.stage.room.heldBytes()).isLessThan(MIB / 2);

    story.reply("look", "1");
    assertThat(story.readsOf("who")).hasSize(2);
    story.end(story.readsOf("who").getLast(), LARGE);
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aStalledLogStopsReadsAndGuessesStopFirst() {
    var story = inRoomOf(3 * MIB, TWO_READS);
    story.stage.planning = true;
    story.submit("a");
    story.submit("b");
    story.replicating = false;
    end(story, story.reads.getFirst(), LARGE);
    story.guess("b", "look", "{}");
    assertThat(story.readsOf("look")).as("no hedge").hasSize(2);

    IntStream.range(0, 5).forEach(i -> story.send(Story.submission("more" + i, "{}")));
    assertThat(story.readsOf("look")).hasSize(3);
    end(story, story.readsOf("look").getLast(), LARGE);
    assertThat(story.readsOf("look")).hasSize(3);
    story.replicating = true;
    story.pass(1);
    story.admit();
    assertThat(story.readsOf("look")).hasSizeGreaterThan(3);
  }

  @Test
  void aReadThatWaitsAtItsWorkerIsNotGivenUp() {
    var story = new Story(TWO_READS);
    story.stage.planning = false;
    story.submit("a");
    ToWorker.Read read = story.reads.getFirst();
    for (int i = 0; i < 100; i++) {
      story.pass(1_000);
      story.report(new FromWorker.ReadsDelayed(0, List.of(read.call().id())));
    }
    story.end(read, SMALL);
    assertThat(story.readsOf("look")).hasSize(1);
    assertThat(story.get("a").steps()).hasSize(1);
  }
}
