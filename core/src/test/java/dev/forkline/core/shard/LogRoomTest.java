package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.port.ArgsRoom;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Large notices and outputs wait for room on their way to the log, and none is lost. */
class LogRoomTest {
  private static final int WORKFLOWS = 40;
  private static final long ROOM_BYTES = 500_000;

  /** 100,000 bytes, of an input that is too small to count. */
  private static final String LARGE = "{all: \"${{ input.text.split('').map(c, input.text) }}\"}";

  /** As much, of a write's arguments. */
  private static final String MANY_TEXTS = "args.text.split('').map(c, args.text)";

  private static Request.Submit submission(int number) {
    return Story.submission("w" + number, "{'text':'%s'}".formatted("x".repeat(316)));
  }

  private static Story crowd(String runbook) {
    return crowd(runbook, WORKFLOWS);
  }

  private static Story crowd(String runbook, int workflows) {
    var story = new Story(runbook.replace("LARGE", LARGE));
    story.stage.args = new ArgsRoom(ROOM_BYTES, ArgsRoom.SMALL_BYTES);
    story.stage.planning = false;
    story.failOver();
    for (int i = 0; i < workflows; i++) {
      story.ask(submission(i));
    }
    return story;
  }

  private static void assertLightWhileTheLogStalls(Story story, Runnable cause) {
    story.replicating = false;
    cause.run();
    story.workAside();
    story.pass(10);
    assertThat(story.jsonBytesHeld()).isLessThan(3 * ROOM_BYTES);
    story.replicating = true;
  }

  /** Returns how many notices were sent. */
  private static long drain(Story story) {
    int next = 0;
    for (int round = 0; round < 10 * WORKFLOWS; round++) {
      story.pass(1);
      story.workAside();
      for (; next < story.writes.size(); next++) {
        if (story.writes.get(next).write().isNotice()) {
          story.end(story.writes.get(next), Story.success("{}"));
        }
      }
    }
    assertThat(story.stage.args.heldBytes()).isZero();
    return story.writes.stream().filter(it -> it.write().isNotice()).count();
  }

  private static void assertThatAllAre(Story story, Status status) {
    for (int i = 0; i < WORKFLOWS; i++) {
      assertThat(story.status("w" + i)).isEqualTo(status);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noticesOfFailures(boolean dear) {
    Story story = crowd("steps: [{id: look, tool: logs}]\non_failure: {tool: chat, args: LARGE}");
    story.time.ration = dear ? 1000 : Long.MAX_VALUE;
    story.pass(1);

    assertLightWhileTheLogStalls(
        story, () -> story.reads.forEach(read -> story.end(read, GroupStory.REFUSED)));

    assertThat(drain(story)).isEqualTo(WORKFLOWS);
    assertThatAllAre(story, Status.FAILED);
  }

  @ParameterizedTest
  @CsvSource({"wait, IN_DOUBT, false", "continue, COMPLETED, false", "wait, IN_DOUBT, true"})
  void noticesOfAGroupsDoubts(String onDoubt, Status status, boolean election) {
    Story story =
        crowd(
            """
        steps: [{id: act, tool: page, for_each: [1, 2, 3], at_once: 3, on_doubt: %s}]
        on_doubt: {tool: chat, args: LARGE}
        """
                .formatted(onDoubt));

    assertLightWhileTheLogStalls(
        story, () -> story.writes.forEach(page -> story.end(page, GroupStory.UNKNOWN)));
    if (election) {
      story.pass(1);
      story.failOver();
    }

    assertThat(drain(story)).isEqualTo(3L * WORKFLOWS);
    assertThatAllAre(story, status);
  }

  @Test
  void noticesOfParkedWorkflows() {
    Story story =
        crowd(
            "deadline: 1s\nsteps: [{id: look, tool: logs}]\non_failure: {tool: chat, args: LARGE}");
    List.of("w0", "w1", "w2").forEach(story::park); // So all are.

    assertLightWhileTheLogStalls(story, () -> story.pass(1000));

    assertThat(drain(story)).isEqualTo(WORKFLOWS);
    assertThatAllAre(story, Status.FAILED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"]\noutput: LARGE", ", {id: done, end: completed, output: LARGE}]"})
  void outputs(String rest) {
    Story story = crowd("steps: [{id: nap, wait: 1s}" + rest);

    assertLightWhileTheLogStalls(story, () -> story.pass(1000));

    assertThat(drain(story)).isZero();
    assertThatAllAre(story, Status.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", for_each: [1], at_once: 2"})
  void theArgumentsThatDryRunsShow(String list) {
    Story story =
        crowd(
            "steps: [{id: look, tool: logs}, {id: act, tool: page, args: LARGE%s}]".formatted(list),
            0);
    for (int i = 0; i < WORKFLOWS; i++) {
      Request.Submit real = submission(i);
      story.ask(
          new Request.Submit(real.key(), "story", real.input(), real.mode(), true, "test", null));
    }
    story.pass(1);

    assertLightWhileTheLogStalls(
        story, () -> story.reads.forEach(read -> story.end(read, Story.success("{}"))));

    assertThat(drain(story)).isZero();
    assertThatAllAre(story, Status.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theOutputOfACommittedEndStepWhileItsWorkflowWaitsToEnd(boolean newLeader) {
    Story story = crowd("steps: [{id: nap, wait: 1s}, {id: done, end: completed, output: LARGE}]");
    story.replicating = false;
    story.pass(1000);
    story.workAside();
    // It comes after every end step, and before most workflows' ends.
    var others = story.stage.args.attempts().portion(new ByteBudget.Line("default", "NORMAL"));
    assertThat(others.growTo(2 * ROOM_BYTES, () -> {})).isFalse();
    story.replicating = true;
    for (int round = 0; round < WORKFLOWS; round++) {
      story.pass(1);
      story.workAside();
    }
    if (newLeader) {
      story.failOver();
    }

    assertThat(story.get("w" + (WORKFLOWS - 1)).progress().committed()).isEqualTo(2);
    assertThat(story.jsonBytesHeld()).isLessThan(3 * ROOM_BYTES);
    others.close();
    drain(story);
    assertThatAllAre(story, Status.COMPLETED);
  }

  /** Every workflow's write is being looked for. {@code field} is one of the check's. */
  private static Story searching(String args, String field, Object value) {
    Story story = crowd("steps: [{id: act, tool: mute, args: %s}]".formatted(args), 0);
    var settle =
        new HashMap<String, Object>(
            Map.of(
                "tool", "find",
                "args", Map.of("key", "${{ idempotency_key }}"),
                "applied", "size(found) > 0",
                "for", "5s"));
    settle.put(field, value);
    story.stage.redefine("mute", "headers", Map.of("Request-Id", "${{ idempotency_key }}"));
    story.stage.redefine("mute", "settle", settle);
    for (int i = 0; i < WORKFLOWS; i++) {
      story.ask(submission(i));
    }
    for (int lost = 0; lost < WORKFLOWS; lost++) {
      story.pass(1);
      story.workAside();
      story.end(story.writes.get(lost), GroupStory.UNKNOWN);
    }
    return story;
  }

  /** Answers one call of a check each second, so most searches wait for longer than their time. */
  private static void findSlowly(Story story, int from) {
    for (int next = from; next < story.reads.size(); next++) {
      story.end(story.reads.get(next), Story.success("[1]"));
      story.workAside();
      story.pass(1000);
      story.workAside();
      assertThat(story.jsonBytesHeld()).isLessThan(3 * ROOM_BYTES);
    }
    assertThat(drain(story)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void outputsThatChecksMakeOfSmallReplies(boolean dear) {
    Story story = searching("{text: '${{ input.text }}'}", "output", MANY_TEXTS);
    story.time.ration = dear ? 1000 : Long.MAX_VALUE;

    assertLightWhileTheLogStalls(
        story,
        () -> List.copyOf(story.reads).forEach(read -> story.end(read, Story.success("[1]"))));

    assertThat(drain(story)).isZero();
    assertThatAllAre(story, Status.COMPLETED);
    assertThat(story.reads).hasSize(WORKFLOWS);
  }

  @Test
  void theQuestionsOfChecks() {
    var question = Map.of("key", "${{ idempotency_key }}", "all", "${{ " + MANY_TEXTS + " }}");
    Story story = searching("{text: '${{ input.text }}'}", "args", question);
    story.workAside();
    assertThat(story.jsonBytesHeld()).isLessThan(3 * ROOM_BYTES);

    findSlowly(story, 0);

    assertThatAllAre(story, Status.COMPLETED);
  }

  @Test
  void theArgumentsThatANewLeadersChecksRead() {
    Story story = searching("LARGE", "for", "1m");
    story.time.ration = 1000;
    int asked = story.reads.size();

    story.failOver();
    assertThat(story.jsonBytesHeld()).isLessThan(3 * ROOM_BYTES);

    drain(story);
    findSlowly(story, asked);
    assertThatAllAre(story, Status.COMPLETED);
  }

  @Test
  void aCancelGivesUpItsPlace() {
    Story story = crowd("steps: [{id: act, tool: page}]\non_doubt: {tool: chat, args: LARGE}");

    assertLightWhileTheLogStalls(
        story,
        () -> {
          story.writes.forEach(page -> story.end(page, GroupStory.UNKNOWN));
          story.writes.forEach(
              page -> story.send(new Request.Cancel(page.write().workflow(), "test")));
        });
    drain(story);

    assertThat(story.writes)
        .filteredOn(it -> it.write().workflow().equals(Story.key("w39")))
        .hasSize(1);
  }

  @Test
  void aNoticeThatWaitsSeesNoMoreStepsThanOneThatDoesNot() {
    Story story =
        crowd(
            """
        steps: [{id: act, tool: page, for_each: [1], on_doubt: continue, on_item_error: continue}]
        on_doubt: {tool: chat, args: {rows: "${{ steps.act }}", more: LARGE}}
        """);

    assertLightWhileTheLogStalls(
        story, () -> story.writes.forEach(page -> story.end(page, GroupStory.UNKNOWN)));

    assertThat(drain(story)).isEqualTo(WORKFLOWS);
    assertThat(story.writes).noneMatch(it -> it.call().args().tree().hasNonNull("rows"));
    assertThatAllAre(story, Status.COMPLETED);
  }

  /** Returns how many undos were sent. */
  private static long drainUndos(Story story) {
    int next = 0;
    for (int round = 0; round < 10 * WORKFLOWS; round++) {
      story.pass(1);
      story.workAside();
      assertThat(story.jsonBytesHeld()).isLessThan(3 * ROOM_BYTES);
      if (next < story.writes.size()) {
        story.end(story.writes.get(next++), Story.success("{}"));
      }
    }
    assertThat(story.stage.args.heldBytes()).isZero();
    return story.writes.stream().filter(it -> it.write().isUndo()).count();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\non_failure: {tool: chat, args: LARGE}"})
  void undos(String notice) {
    Story story =
        crowd(
            "steps: [{id: act, tool: page, undo: {tool: chat, args: LARGE}}, {id: look, tool: logs}]"
                + notice);
    List.copyOf(story.writes).forEach(page -> story.end(page, Story.success("{}")));

    assertLightWhileTheLogStalls(
        story, () -> story.reads.forEach(read -> story.end(read, GroupStory.REFUSED)));

    assertThat(drainUndos(story)).isEqualTo(WORKFLOWS);
    assertThatAllAre(story, Status.FAILED);
  }

  @Test
  void noticesOfTheEndsOfParkedWorkflows() {
    Story story =
        crowd("deadline: 1s\nsteps: [{id: look, tool: logs}]\non_end: {tool: chat, args: LARGE}");
    List.of("w0", "w1", "w2").forEach(story::park);

    assertLightWhileTheLogStalls(story, () -> story.pass(1000));

    assertThat(drain(story)).isEqualTo(WORKFLOWS);
    assertThatAllAre(story, Status.FAILED);
  }

  @Test
  void theNoticeOfASkippedWorkflowsEnd() {
    Story story =
        crowd(
            "lock: {key: k, if_busy: skip}\nsteps: [{id: s, signal: {}}]\non_end: {tool: chat, args: LARGE}",
            1);
    var others = story.stage.args.attempts().portion(new ByteBudget.Line("default", "NORMAL"));
    assertThat(others.growTo(ROOM_BYTES, () -> {})).isTrue();

    story.send(submission(1));
    story.pass(10);
    assertThat(story.status("w1")).isEqualTo(Status.RUNNING);
    others.close();

    assertThat(drain(story)).isOne();
    assertThat(story.status("w1")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void theRoomThatAFailureTookForItsNoticeIsLeftToItsUndo() {
    Story story =
        crowd(
            """
            steps: [{id: act, tool: page, undo: {tool: chat, args: LARGE}}, {id: look, tool: logs}]
            on_failure: {tool: chat, args: LARGE}
            """,
            0);
    story.stage.args = new ArgsRoom(ROOM_BYTES / 5, ArgsRoom.SMALL_BYTES);
    story.failOver();
    story.ask(submission(0));
    story.endWrite(Story.success("{}"));

    story.end(story.reads.getLast(), GroupStory.REFUSED);

    assertThat(drainUndos(story)).isOne();
    assertThat(story.status("w0")).isEqualTo(Status.FAILED);
  }

  @Test
  void aStepThatIsMendedWhileItsNoticeWaitsGivesThatRoomBack() {
    Story story =
        crowd(
            """
            steps: [{id: look, tool: logs}, {id: nap, wait: 1h}]
            on_failure: {tool: chat, args: LARGE}
            """,
            0);
    story.stage.args = new ArgsRoom(ROOM_BYTES / 5, ArgsRoom.SMALL_BYTES);
    story.failOver();
    var others = story.stage.args.attempts().portion(new ByteBudget.Line("default", "NORMAL"));
    assertThat(others.growTo(ROOM_BYTES / 5, () -> {})).isTrue();
    story.ask(submission(0));
    story.end(story.reads.getLast(), GroupStory.REFUSED);

    story.stage.redefine("logs", "url", "http://127.0.0.1/mended");
    others.close();
    story.workAside();
    story.pass(1000);
    story.reply("look", "1");
    story.workAside();

    assertThat(story.status("w0")).isEqualTo(Status.WAITING);
    assertThat(story.stage.args.heldBytes()).isZero();
  }
}
