package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.term.ShardMail;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedKeyTest {
  private static Story twoPagers(String extra) {
    var story =
        new Story(
            """
            steps:
              - {id: wake, tool: page, args: {by: "${{ workflow.id }}"}, idempotency_key: cart,
                 idempotency_window: 10s%s}
            """
                .formatted(extra));
    story.submit("a");
    story.submit("b");
    return story;
  }

  @Test
  void oneSendsAndTheOthersCommitItsReplyUntilTheWindowEnds() {
    Story story = twoPagers("");
    story.endWrite(Story.success("{'incident':1}"));
    story.failOver();
    story.pass(9000);
    story.submit("c");

    for (String id : List.of("b", "c")) {
      StepRecord step = story.get(id).steps().getFirst();
      assertThat(step.sharedFrom()).isEqualTo("a");
      assertThat(step.args()).isEqualTo(Story.json("{'by':'a'}"));
      assertThat(step.output()).isEqualTo(Story.json("{'incident':1}"));
    }
    assertThat(story.census()).isEqualTo(new Census(0, 0, 0, 0, 0, 0));

    story.pass(1000);
    story.submit("d");
    assertThat(story.writtenArgs()).containsExactly("{'by':'a'}", "{'by':'d'}");
  }

  private static Story stormInDoubt(int waiters) {
    Story story = twoPagers("");
    story.stage.planning = false;
    story.endWrite(new Outcome.Unknown("500", 0));
    for (int i = 0; i < waiters; i++) {
      story.submit("w" + i);
      story.pass(7);
    }
    story.pass(10_000);
    return story;
  }

  @Test
  void aDoubtCostsNoRoundHoweverManyWait() {
    Story story = stormInDoubt(200);
    story.batches.clear();

    story.pass(3_600_000);

    assertThat(story.batches).isEmpty();
    assertThat(story.status("w199")).isEqualTo(Status.IN_DOUBT);
  }

  @Test
  void aDoubtThatIsSettledBeforeItCommitsIsShownToNobody() {
    Story story = twoPagers(", on_doubt: continue");
    story.replicating = false;
    story.endWrite(new Outcome.Unknown("500", 0));
    story.send(new Request.Resolve(Story.key("a"), "wake", 1, Story.json("{}"), false, "test"));
    story.replicating = true;
    story.pass(1);

    assertThat(story.get("b").steps().getFirst().result()).isEqualTo(StepRecord.Result.COMPLETED);
  }

  @Test
  void newsThatIsLostIsSentAgain() {
    Story story = stormInDoubt(3);
    story.deliveringKeyMail = false;
    story.ask(new Request.Resolve(Story.key("a"), "wake", 1, Story.json("{}"), false, "test"));
    story.keyMail.clear();
    story.deliveringKeyMail = true;

    story.pass(ShardMail.REPEAT_MILLIS);

    assertThat(story.census()).isEqualTo(new Census(0, 0, 0, 0, 0, 0));
  }

  @Test
  void allWhoWaitHearOfAResolveAtOnce() {
    Story story = stormInDoubt(200);
    story.resolve("a", "wake", 1, "{}", false);
    assertThat(story.census().workflows()).isZero();
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void keyThatIsFreedAgainAndAgainPassesDownTheQueueAtOnce() {
    Story story = stormInDoubt(20);
    story.resolve("a", "wake", 1, null, false);
    for (int i = 0; i < 22; i++) {
      story.endWrite(new Outcome.Rejected("400", false));
    }
    assertThat(story.census().workflows()).isZero();
  }

  @Test
  void failedWriteFreesTheKeyForTheNextUnderANewHeader() {
    Story story = twoPagers("");
    story.endWrite(new Outcome.Rejected("400", false));
    assertThat(story.writtenArgs()).containsExactly("{'by':'a'}", "{'by':'b'}");
    assertThat(story.writes.get(1).call().idempotencyKey())
        .isNotEqualTo(story.writes.get(0).call().idempotencyKey());
  }

  @Test
  void doubtIsSharedNeverExpiresAndIsResolvedThroughAnySharer() {
    Story story = twoPagers("");
    story.endWrite(new Outcome.Unknown("500", 0));
    story.pass(20_000);
    story.failOver();
    assertThat(story.doubt("b")).isEqualTo(story.doubt("a").withoutArgs());
    assertThat(story.doubt("a").args()).hasToString("{\"by\":\"a\"}");

    story.resolve("b", "wake", 1, "{}", false);

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.get("b").steps().getFirst().resolved()).isNotNull();
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void heldWriteLeavesTheKeyToOthersAndSharesTheirReplyOnceReleased() {
    Story story = twoPagers("");
    story.endWrite(Story.success("{}"));
    story.pass(11_000);
    story.stage.holding = true;
    story.submit("held");
    story.pass(2000);
    assertThat(story.status("held")).isEqualTo(Status.WAITING);

    story.stage.holding = false;
    story.submit("free"); // Before the other has looked again, as if its runbook were still held.
    story.pass(1000);
    story.endWrite(Story.success("{}"));

    assertThat(story.writtenArgs()).containsExactly("{'by':'a'}", "{'by':'free'}");
    assertThat(story.get("held").steps().getFirst().sharedFrom()).isEqualTo("free");
  }

  @Test
  void aClaimThatWasHeldIsNotMadeAgainAtALaterHold() {
    Story story = twoPagers("");
    story.endWrite(Story.success("{}"));
    story.pass(11_000);
    holdItsClaimOnTheWay(story, "held");
    story.endWrite(Story.success("{}"));
    story.pass(11_000);
    int before = story.batches.size();

    holdItsClaimOnTheWay(story, "later");

    assertThat(story.batches.stream().skip(before).flatMap(batch -> batch.facts().stream()))
        .noneMatch(
            fact ->
                fact instanceof Fact.KeyChanged(var key)
                    && key.holder().workflow().id().equals("held"));
    assertThat(story.writtenArgs()).endsWith("{'by':'later'}");
  }

  private static void holdItsClaimOnTheWay(Story story, String id) {
    story.deliveringKeyMail = false;
    story.submit(id);
    story.stage.holding = true;
    story.on(new Event.Told(story.keyMail.remove()));
    story.stage.holding = false;
    story.deliveringKeyMail = true;
    story.pass(2000);
  }

  @Test
  void anOutageDoesNotLengthenTheWindow() {
    Story story = twoPagers("");
    var sent = story.writes.getLast();
    assertThat(sent.call().wantsAge()).isTrue();
    story.pass(5_000);
    story.report(
        new FromWorker.WriteEnded(sent.call().id(), sent.write(), Story.success("{}"), 1, 4_999L));

    story.pass(6_000);
    story.submit("late");

    assertThat(story.writtenArgs()).containsExactly("{'by':'a'}", "{'by':'late'}");
  }

  @Test
  void keyGrantedToACancelledWorkflowGoesToTheNext() {
    Story story = twoPagers("");
    story.deliveringKeyMail = false;
    story.ask(new Request.Cancel(Story.key("b"), "test"));
    story.submit("c");
    story.endWrite(new Outcome.Rejected("400", false));
    story.deliveringKeyMail = true;
    story.pass(1);
    assertThat(story.writtenArgs()).containsExactly("{'by':'a'}", "{'by':'c'}");
  }

  @Test
  void receiptThatWasLostIsSentAgainByTheNextLeader() {
    Story story = twoPagers("");
    story.deliveringKeyMail = false;
    story.endWrite(Story.success("{}"));
    story.keyMail.clear();
    story.deliveringKeyMail = true;
    story.failOver();
    story.pass(1000);
    assertThat(story.status("b")).isEqualTo(Status.COMPLETED);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void claimThatAnotherClockMayPutInsideTheWindowWaitsUntilNoneCan() {
    Story story = twoPagers("");
    story.endWrite(Story.success("{}"));
    story.skewMillis = 400;
    story.failOver();
    story.pass(10_399);
    story.submit("c");
    assertThat(story.writes).hasSize(1);
    assertThat(story.get("c").steps()).isEmpty();

    story.pass(ShardMail.REPEAT_MILLIS);
    assertThat(story.writtenArgs()).containsExactly("{'by':'a'}", "{'by':'c'}");
  }

  @Test
  void lateReceiptDoesNotLengthenTheWindow() {
    Story story = twoPagers("");
    story.deliveringKeyMail = false;
    story.endWrite(Story.success("{}"));
    story.pass(10_000);
    story.keyMail.clear();
    story.submit("c");
    story.deliveringKeyMail = true;
    story.pass(3000);
    assertThat(story.writtenArgs()).hasSize(2);
    assertThat(story.get("c").steps()).isEmpty();
  }

  @Test
  void stepThatCarriesOnKeepsItsKeyInDoubtUntilSomeoneResolvesIt() {
    Story story = twoPagers(", on_doubt: continue");
    story.endWrite(new Outcome.Unknown("500", 0));
    story.submit("c");
    assertThat(story.get("c").steps().getFirst().result()).isEqualTo(StepRecord.Result.IN_DOUBT);
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);

    story.resolve("a", "wake", 1, null, false);
    assertThat(story.writes).hasSize(1);
    story.submit("d");
    assertThat(story.writtenArgs()).containsExactly("{'by':'a'}", "{'by':'d'}");
  }

  @Test
  void repeatedResolveDoesNotSettleTheKeysNextHolder() {
    Story story = twoPagers("");
    story.endWrite(new Outcome.Unknown("500", 0));
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    story.resolve("b", "wake", 1, null, false);
    story.endWrite(new Outcome.Unknown("500", 0));

    story.resolve("b", "wake", 1, null, false);

    assertThat(story.status("b")).isEqualTo(Status.IN_DOUBT);
    assertThat(story.writtenArgs()).containsExactly("{'by':'a'}", "{'by':'b'}");
  }

  @Test
  void deposedLeaderGivesNoAnswerToAWordOnItsSuccessorsSharer() {
    Story deposed = twoPagers("");
    Story successor = twoPagers("");
    List.of(deposed, successor).forEach(it -> it.endWrite(new Outcome.Unknown("500", 0)));
    int common = successor.batches.size();
    successor.submit("c");
    successor.batches.stream().skip(common).forEach(it -> it.facts().forEach(deposed::log));
    deposed.replicating = false;

    long word =
        deposed.send(new Request.Resolve(Story.key("c"), "wake", 1, Story.json("{}"), false, "x"));

    assertThat(deposed.answers).doesNotContainKey(word);
  }

  @Test
  void keysThatDifferInHalfASurrogatePairStayApart() {
    var halves =
        new Story(
            """
            steps:
              - {id: p, tool: page, args: {k: "${{ input.k }}"},
                 idempotency_key: "${{ input.k }}", idempotency_window: 1h}
            """);
    List<String> keys = List.of("\\ud800", "\\ud801", "\\udc00", "\\ufffd", "?", "\\ud800");
    for (int i = 0; i < keys.size(); i++) {
      halves.ask(Story.submission("w" + i, "{'k': '" + keys.get(i) + "'}"));
      halves.endWrite(Story.success("'" + keys.get(i) + "'"));
      halves.failOver();
    }

    assertThat(halves.writtenArgs()).hasSize(5).doesNotHaveDuplicates();
    assertThat(halves.get("w5").steps().getFirst().output()).isEqualTo(Story.json("'\\ud800'"));
  }
}
