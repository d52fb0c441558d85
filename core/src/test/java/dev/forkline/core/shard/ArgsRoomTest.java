package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.port.ArgsRoom;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps that wait do not fill the heap with their arguments. */
class ArgsRoomTest {
  private static final int WORKFLOWS = 40;
  private static final int BYTES = 100_000;
  private static final String TEXT = "x".repeat(BYTES);
  private static final long ROOM_BYTES = 5L * BYTES;

  private static Story crowd(String fields, boolean held) {
    return crowd("", fields, held);
  }

  private static Story crowd(String head, String fields, boolean held) {
    var story =
        new Story(
            head + "steps: [{id: act, args: {text: '${{ input.text }}'}, %s}]".formatted(fields));
    story.stage.args = new ArgsRoom(ROOM_BYTES, ArgsRoom.SMALL_BYTES);
    story.stage.planning = false;
    story.stage.holding = held;
    story.failOver();
    for (int i = 0; i < WORKFLOWS; i++) {
      story.ask(Story.submission("w" + i, "{'text':'%s'}".formatted(TEXT)));
    }
    settle(story);
    return story;
  }

  private static void settle(Story story) {
    story.admit();
    story.pass(300);
    story.admit();
  }

  private static void assertLight(Story story) {
    assertThat(story.jsonBytesHeld()).isLessThan(3 * ROOM_BYTES);
  }

  private static void assertAllComplete(Story story) {
    for (int i = 0; i < WORKFLOWS; i++) {
      assertThat(story.status("w" + i)).isEqualTo(Status.COMPLETED);
    }
    assertThat(story.stage.args.heldBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void heldWritesWaitOnTheDiskAndLeaveAFewAtATime(int items) {
    Story story = crowd(items == 0 ? "tool: page" : "tool: page, for_each: [1, 2, 3]", true);
    assertLight(story);
    story.failOver();
    settle(story);
    assertLight(story);

    story.stage.holding = false;
    settle(story);
    for (int next = 0; next < story.writes.size(); next++) {
      assertLight(story);
      story.end(story.writes.get(next), Story.success("{}"));
      story.admit();
    }

    assertAllComplete(story);
    Json args = Story.json("{'text':'%s'}".formatted(TEXT));
    assertThat(story.writes)
        .hasSize(WORKFLOWS * Math.max(1, items))
        .allMatch(write -> write.call().args().equals(args));
  }

  @Test
  void writesInDoubtShowTheirArgumentsWithoutKeepingThem() {
    Story story = crowd("tool: page", false);

    for (int next = 0; next < story.writes.size(); next++) {
      story.end(story.writes.get(next), new Outcome.Unknown("500", 0));
      story.admit();
    }

    assertLight(story);
    assertThat(story.doubt("w39").args().tree().path("text").asText()).isEqualTo(TEXT);
  }

  @Test
  void anItemThatWaitsForRoomToCarryOnTellsOfItsDoubtOnce() {
    Story story =
        crowd(
            "on_doubt: {tool: chat}\n", "tool: page, for_each: [1, 2], on_doubt: continue", false);
    var lost = new Outcome.Unknown("500", 0);
    int first = story.writes.size();
    story.replicating = false;
    story.writes.forEach(page -> story.end(page, lost));
    story.replicating = true;
    story.pass(1);

    story.failOver();
    story.admit();
    for (int next = first; next < story.writes.size(); next++) {
      boolean isNotice = story.writes.get(next).write().isNotice();
      story.end(story.writes.get(next), isNotice ? Story.success("{}") : lost);
      story.admit();
    }

    assertAllComplete(story);
    assertThat(story.writes.stream().filter(it -> it.write().isNotice()).count())
        .isEqualTo(2L * WORKFLOWS);
  }

  @Test
  void pollsHoldNoRoomBetweenTheirRounds() {
    Story story = crowd("tool: logs, until: output.done, every: 5m, for: 1h", false);

    for (int next = 0; next < story.reads.size(); next++) {
      story.end(story.reads.get(next), Story.success("{'done':false}"));
      story.admit();
    }

    assertThat(story.reads).hasSize(WORKFLOWS);
    assertLight(story);
    story.pass(300_000);
    story.admit();
    for (int next = WORKFLOWS; next < story.reads.size(); next++) {
      story.end(story.reads.get(next), Story.success("{'done':true}"));
      story.admit();
    }
    assertAllComplete(story);
  }

  @Test
  void writesThatQueueAtALimitHoldNoRoom() {
    Story story = crowd("tool: page", true);
    story.permits.full = true;

    story.stage.holding = false;
    story.pass(1000);

    assertThat(story.writes).isEmpty();
    assertThat(story.stage.args.heldBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"logs", "page"})
  void aWorkflowOfHighPriorityWaitsBehindNoOther(String tool) {
    Story story = crowd("tool: " + tool, false);
    int calls = story.reads.size() + story.writes.size();

    String input = "{'text':'%s'}".formatted("x".repeat(5000));
    story.ask(Story.submission("urgent", input).withPriority(Priority.HIGH));

    assertThat(story.reads.size() + story.writes.size()).isEqualTo(calls + 1);
  }

  @Test
  void readsAreEvaluatedAgainWhenThereIsRoom() {
    Story story = crowd("tool: logs", false);
    assertLight(story);

    for (int next = 0; next < story.reads.size(); next++) {
      story.end(story.reads.get(next), Story.success("{}"));
      story.admit();
    }

    assertAllComplete(story);
  }
}
