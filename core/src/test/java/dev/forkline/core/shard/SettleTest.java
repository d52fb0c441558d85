package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.port.ArgsRoom;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettleTest {
  private static final Outcome LOST = new Outcome.Unknown("timed out", 0);
  private static final String LONE = "steps: [{id: act, tool: mute, args: {team: a}}]";

  /** Its write carries its own key, so only that form of it is asked for. */
  private static Story afterALostReply(String runbook) {
    var story = new Story(runbook);
    story.stage.redefine("mute", "headers", Map.of("Request-Id", "${{ idempotency_key }}"));
    story.submit("a");
    story.endWrite(LOST);
    return story;
  }

  private static void answerFor(Story story, long millis, Outcome outcome) {
    for (long passed = 0; passed < millis; passed += 10) {
      story.end(story.reads.getLast(), outcome);
      story.pass(10);
    }
  }

  @Test
  void aWriteThatIsFoundCompletesWithTheChecksOutput() {
    Story story = afterALostReply(LONE);
    assertThat(story.reads.getLast().call().args().tree().path("key").asText())
        .isEqualTo(story.writes.getFirst().call().idempotencyKey());
    story.reply("act", "[]");
    story.pass(1000);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);

    story.reply("act", "[{'id':7}]");

    StepRecord entry = story.get("a").steps().getFirst();
    assertThat(entry.output()).isEqualTo(Story.json("{'id':7}"));
    assertThat(entry.settledBy()).isEqualTo("find");
    assertThat(entry.resolved()).isNull();
    story.pass(10_000);
    assertThat(story.reads).hasSize(2);
    assertThat(story.writes).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "7", "[{'name':'no id'}]", "[{'id':'text'}]", "500", "404"})
  void whatIsNoFindLeavesADoubtOnceTheTimeIsOver(String reply) {
    Story story = afterALostReply(LONE + "\noutput: ${{ steps.act.id + 1 }}");
    Outcome outcome =
        switch (reply) {
          case "500" -> new Outcome.Unknown("HTTP 500", 0);
          case "404" -> new Outcome.Rejected("HTTP 404", false);
          default -> Story.success(reply);
        };

    answerFor(story, 4990, outcome);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    assertThat(story.resolve("a", "act", 1, "{'id':1}", false))
        .isInstanceOfSatisfying(
            Reply.Refused.class, it -> assertThat(it.cause()).isEqualTo(Reply.Cause.CONFLICT));

    story.pass(10);
    assertThat(story.doubt("a").reason()).startsWith("timed out; find did not find it");
    story.pass(60_000);
    assertThat(story.reads).hasSize(6);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void itMakesOneCallAtATimeAndHeedsARetryAfter() {
    Story story = afterALostReply(LONE);
    story.pass(2000);
    story.end(story.reads.getLast(), new Outcome.NotApplied("429", 2000, true));
    story.pass(1999);
    assertThat(story.reads).hasSize(1);

    story.pass(2);
    assertThat(story.reads).hasSize(2);
  }

  @Test
  void aNewLeaderTakesOverTheOpenCallAndCutsNoTime() {
    Story story = afterALostReply(LONE);
    ToWorker.Read open = story.reads.getLast();
    story.passUnnoticed(6000);

    story.failOver(new FromWorker.HeldRead(open.call().id(), open.version(), false, 6000, null, 0));
    story.pass(4000);
    assertThat(story.reads).hasSize(1);
    story.reply("act", "[1]");

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void itsTimeDoesNotEndWhileTheClusterHasNoWorker() {
    Story story = afterALostReply(LONE);
    story.failOverWithNoWorker();
    story.pass(21_000);

    story.connect();
    story.pass(500);
    story.reply("act", "[1]");

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void theRealReplyOutranksTheCheck() {
    Story story = afterALostReply(LONE);

    story.endWrite(Story.success("'real'"));
    story.reply("act", "['found']");

    assertThat(story.get("a").steps().getFirst().output()).isEqualTo(Story.json("'real'"));
    assertThat(story.get("a").steps().getFirst().settledBy()).isNull();
  }

  @Test
  void aCancelWaitsForIt() {
    Story story = afterALostReply(LONE);
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);

    story.reply("act", "[1]");

    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(story.get("a").steps().getFirst().settledBy()).isEqualTo("find");
  }

  @Test
  void aDeadlineAndOnDoubtWaitForIt() {
    Story story =
        afterALostReply(
            "deadline: 1s\non_doubt: {tool: chat}\nsteps: [{id: act, tool: mute, on_doubt: continue}]");

    story.pass(4999);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    assertThat(story.writes).hasSize(1);

    story.pass(1);
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.writes).hasSize(2);
  }

  @Test
  void aSharerWaitsAndShowsWhoSettledIt() {
    Story story =
        afterALostReply(
            "steps: [{id: act, tool: mute, idempotency_key: k, idempotency_window: 1h}]");
    story.submit("b");
    assertThat(story.status("b")).isEqualTo(Status.RUNNING);

    story.reply("act", "[1]");

    story.workAside();

    assertThat(story.get("b").steps().getFirst())
        .extracting(StepRecord::sharedFrom, StepRecord::settledBy)
        .containsExactly("a", "find");
    assertThat(story.writes).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[{id: act, tool: mute, for_each: [1, 2], args: {n: '${{ item }}'}}]",
        "[{id: act, tool: mute, for_each: [1, 2], at_once: 2, args: {n: '${{ item }}'}}]",
        "[{together: [{id: act, tool: mute}, {id: other, tool: mute}]}]"
      })
  void anItemOrAMemberIsSettledByItself(String steps) {
    var story = new Story("steps: " + steps);
    story.submit("a");
    story.end(story.writes.getFirst(), LOST);

    story.reply("act", "[1]");
    story.failOver();
    story.endWrite(Story.success("2"));

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.get("a").steps().getFirst().settledBy()).isEqualTo("find");
    assertThat(story.writes).hasSize(2);
  }

  @Test
  void aNoticeIsCheckedAfterItsWorkflowHasEnded() {
    Story story =
        afterALostReply("on_failure: {tool: mute}\nsteps: [{id: stop, end: failed, reason: x}]");
    story.failOver();

    story.end(story.reads.getLast(), Story.success("[1]"));

    assertThat(story.census().writes()).isZero();
    assertThat(story.forOperators).noneMatch(Effect.NoticeLost.class::isInstance);
  }

  @Test
  void aWriteThatWasFoundIsUndoneAndItsUndoIsCheckedToo() {
    Story story =
        afterALostReply(
            """
            steps:
              - {id: act, tool: mute, undo: {tool: mute, args: {of: "${{ output.id }}"}}}
              - {id: stop, end: failed, reason: x}
            """);
    story.reply("act", "[{'id':7}]");
    story.endWrite(LOST);

    story.reply("undo:act", "[1]");

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.writtenArgs()).containsExactly("{}", "{'of':7}");
  }

  @Test
  void anOutputThatAWaitingSharerCannotUseIsNoFind() {
    var story =
        new Story(
            "steps: [{id: act, tool: mute, idempotency_key: k, idempotency_window: 1h}]\noutput: ${{ steps.act[input.field] }}");
    story.ask(Story.submission("a", "{'field':'id'}"));
    story.ask(Story.submission("b", "{'field':'url'}"));
    story.endWrite(LOST);

    story.reply("act", "[{'id':7}]");
    story.workAside();
    assertThat(story.status("b")).isEqualTo(Status.RUNNING);

    story.pass(1000);
    story.reply("act", "[{'id':7,'url':'u'}]");
    story.workAside();
    assertThat(story.status("b")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aRestoresDoubtIsNeverChecked() {
    Story story = afterALostReply(LONE);

    story.restore(story.batches.size());
    story.pass(100);

    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
    assertThat(story.reads).hasSize(1);
  }

  @Test
  void aCheckKeepsTheRequestThatStoodBesideItsWrite() {
    var story = new Story(LONE);
    story.submit("a");
    story.stage.forgetRunbook(); // No real catalog knows the runbook that a search makes up.
    story.stage.redefine("find", "path", "/other");

    story.endWrite(LOST);

    assertThat(story.reads.getLast().call().tool().toString()).doesNotContain("/other");
  }

  @Test
  void aSearchEndsWhenItsUnsentWriteTakesUpAToolWithNoCheck() {
    var story = new Story(LONE);
    story.submit("a");
    for (int i = 0; i < 200 && story.reads.isEmpty(); i++) {
      story.pass(100);
    }
    story.stage.dropField("mute", "settle");
    story.endWrite(new Outcome.NotSent());

    story.reply("act", "[{'id':7}]");

    assertThat(story.writes).hasSize(2);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void aCancelBeforeAResendDoesNotSkipIt() {
    var story = new Story(LONE);
    story.stage.redefine("mute", "deduplicates", "1m");
    story.submit("a");
    story.endWrite(new Outcome.Unknown("HTTP 503", 3000));

    story.ask(new Request.Cancel(Story.key("a"), "test"));
    story.reply("act", "[1]");

    assertThat(story.get("a").steps().getFirst().settledBy()).isEqualTo("find");
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void aStoppedMemberThatSharesItsTwinsWriteShowsWhoSettledIt() {
    String key = "tool: mute, idempotency_key: k, idempotency_window: 1h";
    Story story =
        afterALostReply("steps: [{together: [{id: act, %s}, {id: twin, %s}]}]".formatted(key, key));
    story.ask(new Request.Cancel(Story.key("a"), "test"));

    story.reply("act", "[1]");
    story.workAside();

    assertThat(story.get("a").steps()).map(StepRecord::settledBy).containsExactly("find", "find");
  }

  @Test
  void aCheckFollowsItsToolToAnotherPool() {
    var story = new Story(LONE);
    story.stage.redefine("find", "pool", "east");
    story.stage.pool(new PoolId("default", "east")).linked = false;
    story.submit("a");
    story.endWrite(LOST);
    story.pass(1000);
    assertThat(story.reads).isEmpty();

    story.stage.redefine("find", "pool", "west");
    story.pass(1000);
    ToWorker.Read check = story.reads.getLast();
    story.report(
        story.stage.pool(new PoolId("default", "west")).worker,
        new FromWorker.ReadEnded(check.call().id(), Story.success("[1]"), 1));

    assertThat(check.call().tool().toString()).contains("west");
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aCrowdOfLargeWritesIsSettledInLittleRoom() {
    var story = new Story("steps: [{id: act, tool: mute, args: {text: '${{ input.text }}'}}]");
    story.stage.args = new ArgsRoom(300_000, ArgsRoom.SMALL_BYTES);
    story.failOver();
    for (int i = 0; i < 20; i++) {
      story.ask(Story.submission("w" + i, "{'text':'%s'}".formatted("x".repeat(100_000))));
    }
    for (int next = 0; next < story.writes.size(); next++) {
      story.end(story.writes.get(next), LOST);
      story.admit();
    }
    assertThat(story.jsonBytesHeld()).isLessThan(900_000);

    List.copyOf(story.reads).forEach(read -> story.end(read, Story.success("[1]")));

    for (int i = 0; i < 20; i++) {
      assertThat(story.status("w" + i)).isEqualTo(Status.COMPLETED);
    }
    assertThat(story.writes).hasSize(20);
    assertThat(story.stage.args.heldBytes()).isZero();
  }

  private static Story withTheKeyOnlyInItsHeader(Consumer<Stage> change) {
    var story = new Story(LONE);
    change.accept(story.stage);
    story.submit("a");
    story.endWrite(LOST);
    return story;
  }

  private static List<String> keysAskedFor(Story story) {
    String key = story.writes.getFirst().call().idempotencyKey();
    return story.reads.stream()
        .map(it -> it.call().args().tree().path("key").asText().replace(key, "K"))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachRoundAlsoAsksForTheKeyAsItsHeaderSpellsIt(boolean rejects) {
    Story story = withTheKeyOnlyInItsHeader(_ -> {});
    Outcome none = rejects ? new Outcome.Rejected("HTTP 404", false) : Story.success("[]");
    answerFor(story, 900, none);
    assertThat(keysAskedFor(story)).containsExactly("K", "\"K\"");

    story.pass(50);
    story.end(story.reads.getLast(), none);
    story.pass(1);
    story.reply("act", "[{'id':7}]");

    assertThat(keysAskedFor(story)).containsExactly("K", "\"K\"", "K", "\"K\"");
    assertThat(story.get("a").steps().getFirst().settledBy()).isEqualTo("find");
  }

  @Test
  void butNotWhereItsQuotesWouldChangeAQuerysText() {
    Story story =
        withTheKeyOnlyInItsHeader(
            stage -> stage.redefine("find", "body", Map.of("q", "key=\"${{ args.key }}\"")));

    answerFor(story, 2000, Story.success("[]"));

    assertThat(keysAskedFor(story)).containsExactly("K", "K", "K");
  }

  @ParameterizedTest
  @CsvSource({"true, COMPLETED", "false, RUNNING"})
  void aListThatHoldsTheKeyInQuotesHasTheWrite(boolean own, Status status) {
    Story story =
        withTheKeyOnlyInItsHeader(
            stage ->
                stage.redefine(
                    "mute",
                    "settle",
                    Map.of("tool", "find", "applied", "idempotency_key in found")));
    String key = own ? story.writes.getFirst().call().idempotencyKey() : "another";

    story.reply("act", "['\\'" + key + "\\'']");

    assertThat(story.status("a")).isEqualTo(status);
    assertThat(story.reads).hasSize(1);
  }

  @Test
  void itsExpressionsMeanWhatItsWorkflowsDo() {
    Map<String, Object> args =
        Map.of("key", "${{ idempotency_key }}", "parts", "${{ size(',,'.split(',', -1)) }}");
    Story story =
        withTheKeyOnlyInItsHeader(
            stage ->
                stage.redefine(
                    "mute", "settle", Map.of("tool", "find", "args", args, "applied", "found")));

    assertThat(story.reads.getLast().call().args().tree().path("parts").asInt()).isEqualTo(3);
  }
}
