package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.speculation.Outlook;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.tool.Tool;
import org.junit.jupiter.api.Test;

/** What a leader owes the gate, the workers and the planner for each read. */
class CallAccountingTest {
  private final Story story =
      new Story(
          """
          steps:
            - {id: first, tool: logs}
            - {id: second, tool: owners, args: {of: "${{ steps.first.culprit }}"}}
            - {id: check, tool: health}
          """);

  private void guessTwice() {
    story.submit("a");
    story.guess("a", "second", "{'of':'cart'}");
    story.guess("a", "second", "{'of':'auth'}");
  }

  @Test
  void gateLearnsWhichGuessWasNeededAndGetsEachPermitBackAtItsReply() {
    guessTwice();
    assertThat(story.census()).isEqualTo(new Census(1, 3, 3, 0, 0, 0));
    story.end(story.readsOf("second").getFirst(), Story.success("{}"));
    assertThat(story.permits.open).isEqualTo(2);

    story.reply("first", "{'culprit':'cart'}");

    assertThat(story.permits.needed).containsExactly(true, false);
    assertThat(story.get("a").steps())
        .extracting(step -> step.timing().guessed())
        .containsExactly(false, true);
  }

  @Test
  void workersKeepAStepsReadsUntilItIsCommittedAndNoLonger() {
    guessTwice();
    var made = story.reads.stream().map(read -> read.call().id()).toList();
    story.replicating = false;
    story.end(story.readsOf("second").getFirst(), Story.success("{}"));
    story.reply("first", "{'culprit':'cart'}");
    story.pass(1000);
    assertThat(story.forgotten()).isEmpty();

    story.replicating = true;
    story.pass(1000);
    assertThat(story.forgotten()).containsExactlyInAnyOrderElementsOf(made);
  }

  @Test
  void newLeaderCancelsAReadOfAStepThatIsCommitted() {
    story.submit("a");
    ToWorker.Read read = story.reads.getFirst();
    story.reply("first", "{'culprit':'cart'}");
    story.failOver(new FromWorker.HeldRead(read.call().id(), read.version(), false, 1, null, 0));
    story.pass(1000);
    assertThat(story.forgotten()).containsExactly(read.call().id());
  }

  @Test
  void plannerSeesEachEarlyResultButNoFailure() {
    guessTwice();
    Outlook outlook = requireNonNull(story.stage.outlook);
    ToWorker.Read cart = story.readsOf("second").getFirst();
    ToWorker.Read auth = story.readsOf("second").getLast();
    story.end(cart, Story.success("{'team':'shop'}"));
    story.end(auth, new Outcome.Rejected("400", false));

    Outlook.Call answered = requireNonNull(outlook.call(cart.version()));
    assertThat(answered.output()).isEqualTo(Story.json("{'team':'shop'}"));
    assertThat(answered.view()).isNotNull();
    assertThat(answered.tookMillis()).isOne();
    assertThat(answered.hasFailed()).isFalse();
    assertThat(requireNonNull(outlook.call(auth.version())).hasFailed()).isFalse();

    story.stage.sure = true;
    story.guess("a", "second", "{'sure':true}");
    ToWorker.Read sure = story.readsOf("second").getLast();
    story.end(sure, new Outcome.Rejected("400", false));
    assertThat(requireNonNull(outlook.call(sure.version())).hasFailed()).isFalse();
  }

  @Test
  void plannerThatAsksForALiveReadEarlyStopsTheNode() {
    story.submit("a");
    assertThatThrownBy(() -> story.guess("a", "check", "{}"))
        .hasMessageContaining("only a plain read starts early");
    assertThat(story.readsOf("check")).isEmpty();
  }

  @Test
  void pauseThatAToolAskedOfAGuessStillHoldsAtItsTurn() {
    story.submit("a");
    story.guess("a", "second", "{'of':'cart'}");
    story.end(story.reads.getLast(), new Outcome.NotApplied("429", 3000, true));
    story.reply("first", "{'culprit':'cart'}");
    story.pass(2900);
    assertThat(story.readsOf("second")).hasSize(1);
    story.pass(200);
    assertThat(story.readsOf("second")).hasSize(2);
  }

  @Test
  void redefinedToolIsUsedAtOnceUnlessItsEffectHasChanged() {
    story.submit("a");
    story.stage.redefine("owners", "url", "http://127.0.0.1/fixed");
    story.stage.redefine("health", "effect", "write");
    story.reply("first", "{'culprit':'cart'}");
    story.reply("second", "{}");
    assertThat(story.readsOf("second").getFirst().call().tool().toString()).contains("/fixed");
    assertThat(story.readsOf("check").getFirst().call().tool().toString()).contains("live-read");
  }

  @Test
  void queuedReadStartsWhenItIsAdmittedAndLeavesTheQueueWhenItIsCancelled() {
    story.permits.full = true;
    story.submit("a");
    story.submit("b");
    story.ask(new Request.Cancel(Story.key("b"), "test"));
    assertThat(story.permits.open).isOne();
    assertThat(story.reads).isEmpty();
    story.admit();
    assertThat(story.reads).hasSize(1);
  }

  @Test
  void readOfALimitedToolHoldsItsPermitForAsLongAsItsWorkerMayHaveItOpen() {
    story.stage.redefine("logs", "max_concurrency", 5);
    story.submit("a");
    long firstDeadline = story.reads.getLast().deadline();
    story.end(story.reads.getLast(), new Outcome.NotSent());
    story.pass(1);
    long deadline = story.reads.getLast().deadline();
    assertThat(deadline).isGreaterThan(firstDeadline + 1_000);

    long timeout = Tool.of(story.reads.getLast().call().tool()).timeoutMillis();
    story.pass(deadline + timeout - story.stage.clockMillis(Story.WORKER) - 1);
    assertThat(story.census().openAttempts()).isOne();
    story.pass(1);
    assertThat(story.census().openAttempts()).isZero();
  }

  @Test
  void permitGrantedDuringAdoptionIsNotKept() {
    story.permits.full = true;
    story.submit("a");
    story.failOverWithNoWorker();
    assertThat(story.permits.open).isOne();
    story.on(new Event.WorkerJoined(Story.WORKER));
    story.admit();
    assertThat(story.permits.open).isZero();
  }

  @Test
  void leaderSeatedBeforeAnyWorkerAsksThoseThatConnectLater() {
    story.submit("a");
    ToWorker.Read read = story.reads.getFirst();
    story.failOverWithNoWorker();
    story.pass(5_000);

    story.connect(new FromWorker.HeldRead(read.call().id(), read.version(), false, 1, null, 0));
    assertThat(story.permits.open).isOne();
    story.pass(3_000);
    assertThat(story.reads).containsExactly(read);
  }

  @Test
  void readThatTimedOutIsSentAgainWhenTheGateTakesIt() {
    story.submit("a");
    story.permits.takingRetries = false;
    timeOut();
    story.pass(1000);
    assertThat(story.reads).hasSize(1);
    assertThat(story.permits.open).isZero();

    story.permits.takingRetries = true;
    story.pass(2000);
    assertThat(story.reads).hasSize(2);
  }

  @Test
  void readThatTheGateNeverTakesAgainGetsALastAttemptAndFailsOnTime() {
    story.submit("a");
    story.permits.takingRetries = false;
    timeOut();
    story.pass(5000);
    assertThat(story.reads).hasSize(2);
    timeOut();
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  private void timeOut() {
    var outcome = new Outcome.Unknown("no reply", 0);
    story.report(new FromWorker.ReadEnded(story.reads.getLast().call().id(), outcome, 30_000));
  }

  @Test
  void readThatIsBackingOffHoldsNoPermit() {
    story.submit("a");
    story.permits.full = true;
    story.on(new Event.WorkerLost(Story.WORKER));
    story.end(story.reads.getFirst(), new Outcome.Unknown("500", 1000));
    story.admit();
    assertThat(story.permits.open).isZero();
  }

  @Test
  void sureReadStartsEarlyAsAConfirmedCall() {
    story.submit("a");
    story.stage.sure = true;
    story.guess("a", "second", "{'of':'cart'}");
    assertThat(story.readsOf("second")).singleElement().matches(read -> !read.call().speculative());
  }

  @Test
  void newLeaderCountsAnUnwantedReadUntilItEnds() {
    story.submit("a");
    ToWorker.Read read = story.reads.getFirst();
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    story.permits.tookOver = false;
    story.elect();

    story.reportOpen(read);
    story.pass(30_000);
    assertThat(story.permits.tookOver).isTrue();
    assertThat(story.permits.open).isOne();
    story.report(new FromWorker.ReadDropped(read.call().id(), Story.success("null"), 1));
    assertThat(story.permits.open).isZero();
  }

  @Test
  void readOfAToolThatWasRedefinedSinceIsNotAdopted() {
    story.submit("a");
    ToWorker.Read read = story.reads.getFirst();
    story.stage.redefine("logs", "url", "http://127.0.0.1/fixed");
    story.failOver(new FromWorker.HeldRead(read.call().id(), read.version(), false, 1, null, 0));
    story.pass(1000);
    assertThat(story.forgotten()).containsExactly(read.call().id());
    assertThat(story.readsOf("first")).hasSize(2);
  }
}
