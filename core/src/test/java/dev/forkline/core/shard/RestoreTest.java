package dev.forkline.core.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The old cluster goes on after its backup, and the restored one cannot know how far. */
class RestoreTest {
  private static final Outcome DONE = Story.success("{}");
  private static final String THREE_WRITES =
      "steps: [{id: look, tool: logs}, {id: act, tool: page, for_each: [1, 2, 3]}]";

  @ParameterizedTest
  @ValueSource(
      strings = {"", ", on_doubt: continue", ", idempotency_key: k, idempotency_window: 1h"})
  void writeWithNewArgumentsWaitsForAPersonAndGetsANewKey(String options) {
    var story =
        new Story(
            """
            steps:
              - {id: look, tool: logs}
              - {id: act, tool: ticket, args: {on: "${{ steps.look.culprit }}"}%s}
            on_doubt: {tool: chat}
            """
                .formatted(options));
    story.submit("a");
    int backup = story.batches.size();
    story.reply("look", "{'culprit':'cart'}");
    story.endWrite(DONE);

    story.restore(backup);
    story.reply("look", "{'culprit':'db'}");
    story.pass(60_000);
    story.failOver();
    story.pass(60_000);
    assertThat(story.writes).hasSize(1);
    assertThat(story.doubt("a").restored()).isTrue();

    story.resolve("a", "act", 1, null, false);
    assertThat(story.writtenArgs()).containsExactly("{'on':'cart'}", "{'on':'db'}");
    assertThat(keys(story)).doesNotHaveDuplicates();
  }

  @Test
  void anOldWorkersReplyAboutOtherArgumentsSettlesNothing() {
    var story =
        new Story(
            """
            steps:
              - {id: look, tool: logs}
              - {id: act, tool: ticket, args: {on: "${{ steps.look.culprit }}"}}
            """);
    story.submit("a");
    int backup = story.batches.size();
    story.reply("look", "{'culprit':'cart'}");

    story.restore(backup);
    story.reply("look", "{'culprit':'db'}");
    story.endWrite(DONE);

    assertThat(story.writtenArgs()).containsExactly("{'on':'cart'}");
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
  }

  @Test
  void aDoubtThatWasCarriedOnFromKeepsItsNumberToItself() {
    var story = new Story("steps: [{id: act, tool: page, for_each: [1, 2], on_doubt: continue}]");
    story.submit("a");
    story.restore(story.batches.size());
    story.stage.workerStopped = true;
    story.pass(10_000);
    story.resolve("a", "act", story.doubt("a").attempt(), null, false);

    story.endWrite(new Outcome.Unknown("gone", 0));
    story.pass(1000);

    // The first item's second attempt is number 2, and a word about it must not send the next.
    assertThat(story.doubt("a").write().item()).isEqualTo(1);
    assertThat(story.doubt("a").attempt()).isGreaterThan(2);
  }

  @Test
  void writeWhoseBytesAreInTheBackupKeepsItsKeyAndIsNotResentUnasked() {
    var story = new Story("steps: [{id: act, tool: ticket}]");
    story.submit("a");
    story.restore(story.batches.size());
    story.stage.workerStopped = true;
    story.pass(10_000);
    assertThat(story.writes).hasSize(1);
    assertThat(story.doubt("a").senderStopped()).isTrue();

    story.resolve("a", "act", 1, null, false);
    assertThat(keys(story)).hasSize(2).containsOnly(keys(story).getFirst());
  }

  @Test
  void releaseOfAHoldDecidesNothingAndACancelEndsItAtOnce() {
    var story = new Story("steps: [{id: act, tool: page}]");
    story.stage.holding = true;
    story.submit("a");
    story.restore(story.batches.size());
    assertThat(story.status("a")).isEqualTo(Status.WAITING);
    story.stage.holding = false;
    story.pass(5000);
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(story.writes).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", on_doubt: continue"})
  void aCancelDecidesNothingAboutAWriteThatWasWithAWorker(String options) {
    var story = new Story("steps: [{id: act, tool: page%s}]".formatted(options));
    story.submit("a");
    story.restore(story.batches.size());

    story.ask(new Request.Cancel(Story.key("a"), "test"));
    assertThat(story.doubt("a").restored()).isTrue();
    story.failOver();
    assertThat(story.doubt("a").restored()).isTrue();

    story.resolve("a", "act", story.doubt("a").attempt(), null, false);
    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(story.writes).hasSize(1);
  }

  /** "held" has come to its key under its runbook's hold. */
  private static Story heldAtAKey() {
    var story =
        new Story("steps: [{id: act, tool: page, idempotency_key: k, idempotency_window: 5s}]");
    story.stage.heldRunbook = "story";
    story.submit("held");
    return story;
  }

  private static void submitUnheld(Story story) {
    Json input = Story.json("{}");
    story.ask(
        new Request.Submit(Story.key("other"), "story-2", input, Mode.SERIAL, false, "", null));
  }

  private static void releaseAfter(Story story, long millis) {
    story.pass(millis);
    story.stage.heldRunbook = null;
    story.pass(1000);
  }

  private static Story heldThroughALaterWrite(Outcome outcome) {
    Story story = heldAtAKey();
    story.restore(story.batches.size());
    story.pass(1000);
    submitUnheld(story);
    story.endWrite(outcome);
    return story;
  }

  private static void assertAskedAboutItsOwnWrite(Story story) {
    assertThat(story.status("held")).isEqualTo(Status.IN_DOUBT);
    assertThat(story.doubt("held").write().workflow()).isEqualTo(Story.key("held"));
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void aWriteThatStaysHeldSharesNoLaterWriteWhoseWindowIsOver() {
    Story story = heldThroughALaterWrite(DONE);

    releaseAfter(story, 20_000);

    assertAskedAboutItsOwnWrite(story);
  }

  @Test
  void norOneThatAPersonCalledApplied() {
    Story story = heldThroughALaterWrite(new Outcome.Unknown("502", 0));
    story.resolve("other", "act", 1, "{}", false);

    releaseAfter(story, 20_000);

    assertAskedAboutItsOwnWrite(story);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOneWhoseDoubtOutlastedItsWindow(boolean failsOver) {
    Story story = heldThroughALaterWrite(new Outcome.Unknown("502", 0));
    releaseAfter(story, 600_000);
    if (failsOver) {
      story.failOver();
    }

    story.resolve("other", "act", 1, "{}", false);

    assertAskedAboutItsOwnWrite(story);
  }

  @Test
  void butItSharesALaterWriteWhoseWindowIsOpen() {
    Story story = heldThroughALaterWrite(DONE);

    releaseAfter(story, 1000);

    assertThat(story.get("held").steps().getFirst().sharedFrom()).isEqualTo("other");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andOneOfTheOldClusterHoweverLongItIsHeld(boolean appliedInTheBackup) {
    Story story = heldAtAKey();
    submitUnheld(story);
    if (appliedInTheBackup) {
      story.endWrite(DONE);
    }
    story.restore(story.batches.size());
    story.pass(1000);
    if (!appliedInTheBackup) {
      story.resolve("other", "act", 1, "{}", false);
    }
    story.failOver();

    releaseAfter(story, 20_000);

    assertThat(story.get("held").steps().getFirst().sharedFrom()).isEqualTo("other");
  }

  @Test
  void evenIfANewWriteHasTakenTheKeySince() {
    Story story = heldAtAKey();
    submitUnheld(story);
    story.restore(story.batches.size());
    story.pass(1000);
    story.resolve("other", "act", 1, "{}", false);
    story.pass(20_000);
    Json input = Story.json("{}");
    story.ask(new Request.Submit(Story.key("new"), "story-2", input, Mode.SERIAL, false, "", null));
    story.endWrite(DONE);
    story.failOver();

    releaseAfter(story, 20_000);

    List<SharedKey> keys =
        story.batches.stream()
            .flatMap(batch -> batch.facts().stream())
            .flatMap(it -> it instanceof Fact.KeyChanged(var key) ? Stream.of(key) : Stream.empty())
            .toList();
    assertThat(keys)
        .as("after a growth")
        .allMatch(key -> key.knowsItsShard() && key.shard(512) == keys.getFirst().id().shard(512));
    assertThat(story.get("held").steps()).extracting(StepRecord::sharedFrom).contains("other");
    assertThat(story.writes).noneMatch(it -> it.write().workflow().id().equals("held"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itTakesThatReceiptWhileItIsHeldSinceTheKeyMayBeForgotten(boolean appliedInTheBackup) {
    Story story = heldAtAKey();
    submitUnheld(story);
    if (appliedInTheBackup) {
      story.endWrite(DONE);
    }
    story.restore(story.batches.size());
    story.pass(1000);
    if (!appliedInTheBackup) {
      story.failOver();
      assertThat(story.status("held")).isEqualTo(Status.WAITING);
      story.resolve("other", "act", 1, "{}", false);
    }

    assertThat(story.get("held").steps()).extracting(StepRecord::sharedFrom).contains("other");
  }

  @Test
  void eachWriteIsAskedAboutUntilAPersonSendsTheRest() {
    Story story = restoredBeforeItsWrites();
    story.resolve("a", "act", 1, "{}", false);
    assertThat(story.resolve("a", "act", 1, null, false)).isInstanceOf(Reply.Refused.class);
    assertThat(story.writes).isEmpty();

    sendRest(story, 2);
    story.endWrite(DONE);
    story.failOver();
    story.endWrite(DONE);
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.writes).hasSize(2);
  }

  @Test
  void decisionDoesNotOutlastTheNextRestore() {
    Story story = restoredBeforeItsWrites();
    sendRest(story, 1);
    int backup = story.batches.size();
    story.endWrite(DONE);

    story.restore(backup);
    story.resolve("a", "act", story.doubt("a").attempt(), "{}", false);
    assertThat(story.writes).hasSize(2);
    story.resolve("a", "act", story.doubt("a").attempt(), null, false);
    assertThat(keys(story)).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void newWorkflowsWriteFreelyUnlessTheyMayBeRepeats() {
    var story = new Story("steps: [{id: act, tool: page}]");
    story.submit("a");
    story.restore(0);
    story.submit("a");
    story.ask(Story.submission("old-alert", "{}").asPossibleRepeat());
    assertThat(keys(story)).hasSize(2).doesNotHaveDuplicates();
    assertThat(story.doubt("old-alert").restored()).isTrue();
  }

  @Test
  void newWorkflowSharesTheDoubtAboutAKeyThatTheOldClusterHad() {
    var story =
        new Story("steps: [{id: act, tool: page, idempotency_key: k, idempotency_window: 1h}]");
    story.submit("a");
    story.restore(story.batches.size());
    story.submit("b");
    story.pass(5000);
    assertThat(story.doubt("b").restored()).isTrue();
    story.resolve("b", "act", 1, "{'incident':7}", false);
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void resumeOfAWorkflowThatHadFailedWaitsForAPerson() {
    var story = new Story("steps: [{id: act, tool: page}]");
    story.submit("a");
    story.endWrite(new Outcome.Rejected("400", false));
    story.restore(story.batches.size());
    story.ask(new Request.Resume(Story.key("a"), "test"));
    assertThat(story.doubt("a:r1").restored()).isTrue();
    assertThat(story.writes).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noticeWaitsForAPersonWhicheverClusterSawTheFailure(boolean failedInTheBackup) {
    var story = new Story("deadline: 5s\nsteps: [{id: nap, wait: 1h}]\non_failure: {tool: ticket}");
    story.submit("a");
    int early = story.batches.size();
    story.pass(6000);
    story.restore(failedInTheBackup ? story.batches.size() : early);
    story.pass(10_000);
    story.failOver();
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.writes).hasSize(1);
    assertThat(story.forOperators).filteredOn(Effect.NoticeLost.class::isInstance).hasSize(1);

    Doubt notice = Objects.requireNonNull(story.get("a").remarks().notice());
    story.resolve("a", notice.write().step(), notice.attempt(), null, false);
    story.endWrite(DONE);
    assertThat(story.writes).hasSize(2);
    assertThat(story.census().writes()).isZero();
  }

  @Test
  void cancelDropsANoticeThatWaits() {
    var story = new Story("steps: [{id: look, tool: logs}]\non_failure: {tool: chat}");
    story.submit("a");
    story.restore(story.batches.size());
    story.end(story.reads.getLast(), new Outcome.Rejected("400", false));
    assertThat(story.get("a").remarks().notice()).isNotNull();
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.census().writes()).isZero();
    assertThat(story.writes).isEmpty();
  }

  @Test
  void deadlineDoesNotSettleWhatTheOldClusterDid() {
    var story = new Story("deadline: 5s\nsteps: [{id: act, tool: page}]");
    story.stage.holding = true;
    story.submit("a");
    story.restore(story.batches.size());
    story.pass(10_000);
    story.stage.holding = false;
    story.resolve("a", "act", story.doubt("a").attempt(), null, false);
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.writes).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWriteThatWaitedForAPersonGoesToItsMendedTool(boolean inTheBackup) {
    var story = new Story("steps: [{id: nap, wait: 5s}, {id: act, tool: page}]");
    story.stage.holding = true;
    story.submit("a");
    story.pass(inTheBackup ? 6000 : 0);
    story.restore(story.batches.size());
    story.stage.holding = false;
    story.pass(10_000);

    story.stage.redefine("page", "url", "http://127.0.0.1/mended");
    story.resolve("a", "act", 1, null, false);

    assertThat(story.writes).hasSize(1);
    assertThat(Tool.of(story.writes.getFirst().call().tool()).url()).hasPath("/mended");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "url | 'http://127.0.0.1/a' | 'http://127.0.0.1/b' | 2",
        "body | {'a':1,'b':2} | {'b':2,'a':1} | 2",
        "timeout | '5s' | '6s' | 1"
      })
  void aHeldWriteKeepsItsKeyOnlyWithItsRequest(String field, String old, String now, int keys) {
    var story = new Story("steps: [{id: act, tool: ticket}]");
    story.stage.holding = true;
    story.submit("a");
    int backup = story.batches.size();
    story.stage.redefine("ticket", field, tree(old));
    story.stage.holding = false;
    story.pass(1000);

    story.restore(backup);
    story.stage.redefine("ticket", field, tree(now));
    story.resolve("a", "act", 1, null, false);

    assertThat(keys(story)).hasSize(2);
    assertThat(Set.copyOf(keys(story))).hasSize(keys);
  }

  @ParameterizedTest
  @CsvSource({"true, 59, 1", "true, 65, 2", "false, 59, 1", "false, 65, 2"})
  void aKeysWindowRunsFromTheRestoreAndNotFromAResolve(boolean sent, int minutes, int writes) {
    var story =
        new Story("steps: [{id: act, tool: page, idempotency_key: k, idempotency_window: 1h}]");
    story.stage.holding = !sent;
    story.submit("a");
    int backup = story.batches.size();
    story.stage.holding = false;
    story.pass(30 * 60_000);
    story.restore(backup);

    story.pass(minutes * 60_000L);
    story.resolve("a", "act", story.doubt("a").attempt(), "{}", false);
    story.submit("b");

    assertThat(story.writes).hasSize(writes);
  }

  private static JsonNode tree(String text) {
    return Json.trusted(text.replace('\'', '"').getBytes(UTF_8)).tree();
  }

  private static Story restoredBeforeItsWrites() {
    var story = new Story(THREE_WRITES);
    story.submit("a");
    story.restore(story.batches.size());
    story.reply("look", "{}");
    return story;
  }

  private static void sendRest(Story story, int attempt) {
    story.ask(new Request.Resolve(Story.key("a"), "act", attempt, null, false, "test", true));
  }

  private static List<String> keys(Story story) {
    return story.writes.stream()
        .map(write -> String.valueOf(write.call().idempotencyKey()))
        .toList();
  }
}
