package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Write;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader's side of staging calls at a pool's worker, whose line takes two minutes for each. */
class StagingTest {
  private static final PoolId EAST = new PoolId("default", "east");
  private static final String WRITE = "steps: [{id: one, tool: page, retry_for: 1s}]";
  private static final String READ = "steps: [{id: one, tool: logs, retry_for: 1s}]";

  @Test
  void aWriteIsReleasedOnlyOnceItsArgumentsHaveCrossed() {
    Story story = story(WRITE);
    CallId staged = crossed(story, stagedWrite(story));
    assertThat(story.writes).isEmpty();
    assertThat(orders(story, ToWorker.GoWrite.class)).isEmpty();

    say(story, new FromWorker.Ready(staged));
    end(story, Story.success("1"));

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(orders(story, ToWorker.StageWrite.class)).hasSize(1);
    assertThat(orders(story, ToWorker.Withdraw.class)).isEmpty();
  }

  @Test
  void aCancelMeanwhileIsFinalAtOnce() {
    Story story = story(WRITE);
    CallId staged = crossed(story, stagedWrite(story));

    story.ask(new Request.Cancel(Story.key("a"), "test"));
    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    say(story, new FromWorker.Ready(staged));

    assertThat(orders(story, ToWorker.GoWrite.class)).isEmpty();
    assertThat(story.otherOrders).contains(new ToWorker.Withdraw(staged));
  }

  @Test
  void soIsAChangeOfLeaderWithTheSiteCutOff() {
    Story story = story(WRITE);
    crossed(story, stagedWrite(story));

    story.stage.pool(EAST).linked = false;
    story.failOver();
    story.pass(30_000);

    assertThat(story.get("a").steps().getFirst().error()).startsWith("pool east has no worker");
  }

  @Test
  void anAttemptThatCameLateIsMadeAgainWithoutItsArguments() {
    Story story = story(WRITE);
    CallId staged = stagedWrite(story);
    for (int i = 0; i < 8; i++) {
      say(story, new FromWorker.Ready(staged));
      story.pass(1_000);
      end(story, new Outcome.NotSent());
    }

    assertThat(orders(story, ToWorker.GoWrite.class))
        .hasSize(8)
        .allMatch(go -> go.staged().equals(staged));
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void noWriteIsReleasedToAWorkerThatWasLastHeardBeforeAStallOfTheLog() {
    Story story = story(WRITE);
    CallId staged = stagedWrite(story);
    story.replicating = false;
    say(story, new FromWorker.Ready(staged));
    story.pass(2_000);
    story.replicating = true;
    story.pass(100);
    assertThat(orders(story, ToWorker.GoWrite.class)).isEmpty();

    say(story, new FromWorker.Ready(staged));

    assertThat(orders(story, ToWorker.GoWrite.class)).hasSize(1);
  }

  @Test
  void anAttemptThatWasTakenBackDuringAStallOfTheLogDoesNotLeaveAtItsEnd() {
    Story story = story("steps: [{id: nap, wait: 1s}, {id: one, tool: page}]");
    story.stage.redefine("page", "deduplicates", "1h");
    story.stage.redefine("page", "body", "${{ secrets.TOKEN }}");
    story.pass(1_000);
    CallId first = stagedWrite(story);
    story.replicating = false;
    say(story, new FromWorker.Ready(first));
    story.stage.pool(EAST).linked = false;
    story.on(new Event.WorkerLost(story.stage.pool(EAST).worker));
    story.pass(10);
    story.stage.pool(EAST).linked = true;
    story.pass(500);
    say(
        story,
        new FromWorker.Ready(orders(story, ToWorker.StageWrite.class).getLast().call().id()));

    story.replicating = true;
    story.pass(1);

    var logged = (Write.Stage.Released) story.store().writes().getFirst().state().stage();
    assertThat(orders(story, ToWorker.GoWrite.class))
        .map(go -> go.release().call().id())
        .containsExactly(logged.attempt().call());
  }

  @Test
  void whatItsGatewayDoesNotSpeakForIsStagedAgain() {
    Story story = story(WRITE);

    story.pass(6_000);

    assertThat(orders(story, ToWorker.StageWrite.class)).hasSize(2);
  }

  @Test
  void anotherWorkerCannotSayThatItIsReady() {
    Story story = story(WRITE);

    story.report(
        story.stage.pool(new PoolId("default", "west")).worker,
        new FromWorker.Ready(stagedWrite(story)));
    story.pass(100);

    assertThat(orders(story, ToWorker.GoWrite.class)).isEmpty();
  }

  @Test
  void aLimitedReadThatIsLateGetsLongerDeadlinesAndCrossesOnce() {
    Story story = story(READ);
    CallId read = crossed(story, stagedRead(story));

    say(story, new FromWorker.Ready(read));
    say(story, new FromWorker.Ready(read));
    say(story, new FromWorker.ReadEnded(read, Story.success("1"), 1));

    assertThat(orders(story, ToWorker.GoRead.class))
        .map(ToWorker.GoRead::deadline)
        .containsExactly(4_000L, 8_000L);
    assertThat(orders(story, ToWorker.StageRead.class)).hasSize(1);
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aNewLeaderHasNoTokenForItAndWithdrawsIt() {
    Story story = story(READ);
    CallId read = stagedRead(story);
    story.failOver();

    say(story, new FromWorker.Ready(read));

    assertThat(story.otherOrders).contains(new ToWorker.Withdraw(read));
    assertThat(orders(story, ToWorker.GoRead.class)).isEmpty();
  }

  @Test
  void aDeposedOneLeavesItsSuccessorsCallsAlone() {
    Story story = story(READ);

    say(story, new FromWorker.Ready(new CallId(0, 2, 1)));

    assertThat(orders(story, ToWorker.Withdraw.class)).isEmpty();
  }

  private static CallId stagedWrite(Story story) {
    return orders(story, ToWorker.StageWrite.class).getLast().call().id();
  }

  private static CallId stagedRead(Story story) {
    return orders(story, ToWorker.StageRead.class).getLast().read().call().id();
  }

  private static CallId crossed(Story story, CallId call) {
    for (int second = 0; second < 120; second++) {
      story.pass(1_000);
      say(story, new FromWorker.ReadsDelayed(0, List.of(call)));
    }
    return call;
  }

  private static void end(Story story, Outcome outcome) {
    ToWorker.Release write = orders(story, ToWorker.GoWrite.class).getLast().release();
    say(story, new FromWorker.WriteEnded(write.call().id(), write.write(), outcome, 0));
  }

  private static void say(Story story, FromWorker report) {
    story.report(story.stage.pool(EAST).worker, report);
  }

  private static <T extends ToWorker> List<T> orders(Story story, Class<T> kind) {
    return story.otherOrders.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  private static Story story(String runbook) {
    var story = new Story(runbook);
    story.stage.redefine("page", "pool", EAST.name());
    story.stage.redefine("logs", "pool", EAST.name());
    story.stage.redefine("logs", "max_rate", 100);
    story.stage.pool(EAST).stages = true;
    story.submit("a");
    return story;
  }
}
