package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Allowance;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkerId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Here logs and page are in the pool east, and owners and scarce in west. */
class PoolsTest {
  private static final PoolId EAST = new PoolId("default", "east");
  private static final PoolId WEST = new PoolId("default", "west");
  private static final String READ = "steps: [{id: one, tool: logs}]";

  private static final String WRITE = "steps: [{id: one, tool: page}]";

  @ParameterizedTest
  @ValueSource(strings = {READ, WRITE})
  void aCallWaitsUnsentForItsPoolsWorker(String runbook) {
    Story story = story(runbook);
    story.stage.pool(EAST).linked = false;
    story.submit("a");
    story.pass(4_000);

    assertThat(story.get("a").remarks().next())
        .extracting(NextStep::obstacle)
        .isEqualTo(NextStep.Obstacle.NO_WORKER);
    assertThat(story.reads.size() + story.writes.size()).isZero();

    story.stage.pool(EAST).linked = true;
    story.pass(500);
    assertThat(story.reads.size() + story.writes.size()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {READ, WRITE})
  void andFailsWhenItsRetryTimeIsOver(String runbook) {
    Story story = story(runbook);
    story.stage.pool(EAST).linked = false;
    story.submit("a");

    story.pass(4_990);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    story.pass(20);
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.get("a").steps().getFirst().error()).startsWith("pool east has no worker");
  }

  @ParameterizedTest
  @ValueSource(strings = {READ, WRITE})
  void butNoTimeCountsForWhichTheClusterMayBeToBlame(String runbook) {
    Story story = story(runbook);
    story.stage.pool(EAST).linked = false;
    story.submit("a");
    story.pass(2_000);

    story.stage.pool(EAST).cutOff = true;
    story.pass(10_000);
    story.stage.pool(EAST).cutOff = false;
    story.pass(2_000);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);

    story.pass(2_000);
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @ParameterizedTest
  @ValueSource(strings = {READ, WRITE})
  void norWhileItsWorkersAreTooOldForItsTool(String runbook) {
    Story story = story(runbook);
    List.of("logs", "page")
        .forEach(tool -> story.stage.redefine(tool, "body", "${{ hash.sha256('key') }}"));
    story.submit("a");

    story.pass(60_000);
    assertThat(story.get("a").remarks().next())
        .extracting(NextStep::obstacle)
        .isEqualTo(NextStep.Obstacle.NO_WORKER);
    assertThat(story.reads.size() + story.writes.size()).isZero();

    story.stage.pool(EAST).stages = true;
    story.pass(500);
    assertThat(Stream.concat(story.reads.stream(), story.otherOrders.stream()))
        .filteredOn(order -> order.definition() != null && !(order instanceof ToWorker.Warm))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResendIsComparedIfAnOlderWorkerWouldOrderItsLoopOtherwise(boolean overAnObject) {
    Story story = story(WRITE);
    String range = overAnObject ? "{'b': 1, 'a': 2}" : "['b', 'a']";
    story.stage.redefine("page", "deduplicates", "1h");
    story.stage.redefine("page", "body", "${{ " + range + ".map(k, k) }}");
    story.submit("a");

    story.endWrite(new Outcome.Unknown("500", 0));
    story.pass(1_000);

    assertThat(story.writes).hasSize(2);
    CallId original = overAnObject ? story.writes.getFirst().call().id() : null;
    assertThat(story.writes).map(it -> it.call().original()).containsOnly(original);
  }

  @Test
  void aWriteThatDrainingWorkersGiveBackUsesNoRetryTime() {
    Story story = story("steps: [{id: one, tool: page, retry_for: 0s}]");
    story.submit("a");

    for (int i = 0; i < 10; i++) {
      story.pass(100);
      story.endWrite(new Outcome.NotSent());
    }

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    assertThat(story.writes).hasSize(11);
  }

  @Test
  void norTheTimeOfAHold() {
    Story story = story(WRITE);
    story.stage.pool(EAST).linked = false;
    story.submit("a");
    story.pass(1_000);

    story.stage.holding = true;
    story.pass(10_000);
    story.stage.holding = false;
    story.pass(1_000);

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void aDeletedPoolsWorkerIsNotBelievedSoItsWriteIsUnknown() {
    Story story = story(WRITE);
    story.stage.cutOff = true; // From the cluster's own workers, which says nothing of a pool's.
    story.submit("a");
    ToWorker.Release write = story.writes.getFirst();
    StagePool east = story.stage.pool(EAST);
    assertThat(story.writers).containsExactly(east.worker);

    east.deleted = true;
    story.report(
        east.worker,
        new FromWorker.WriteEnded(write.call().id(), write.write(), Story.success("1"), 1));
    story.pass(8_000);

    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
  }

  @Test
  void oneSilentPoolHoldsUpNoOtherReadOfANewLeader() {
    Story story = story("steps: [{id: one, tool: owners}, {id: two, tool: logs}]");
    story.submit("a");

    story.failOver();
    story.report(story.stage.pool(WEST).worker, holding());
    story.pass(100);
    assertThat(story.readsOf("one")).hasSize(2);

    end(story, WEST, story.reads.getLast());
    story.pass(100);
    assertThat(story.readsOf("two")).as("east may have it already").isEmpty();
    story.report(story.stage.pool(EAST).worker, holding());
    story.pass(100);
    assertThat(story.readsOf("two")).hasSize(1);
  }

  @Test
  void aWorkerThatIsBackIsAskedAboutTheReadsThatItsLinkMayHaveLost() {
    Story story = story(READ);
    story.submit("a");
    var call = story.reads.getFirst().call().id();

    story.on(new Event.WorkerLost(story.stage.pool(EAST).worker));
    story.on(new Event.WorkerJoined(story.stage.pool(EAST).worker));

    assertThat(story.otherOrders).contains(new ToWorker.Renew(List.of(call, call)));
  }

  @Test
  void aNewLeaderAsksNoPoolThatItsWorkflowsDoNotUse() {
    Story story = story(READ);
    story.submit("a");
    story.failOver();
    story.otherOrders.clear();

    story.on(new Event.WorkerJoined(story.stage.pool(WEST).worker));

    assertThat(story.otherOrders).isEmpty();
  }

  @Test
  void aReadsEndMayOvertakeTheListThatHandsItOver() {
    Story story = story(READ);
    story.submit("a");
    ToWorker.Read read = story.reads.getFirst();
    story.failOver();

    end(story, EAST, read);
    story.report(
        story.stage.pool(EAST).worker,
        holding(new FromWorker.HeldRead(read.call().id(), read.version(), false, 0, null, 0)));
    story.pass(100);

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.reads).hasSize(1);
  }

  @Test
  void oneSilentPoolKeepsOnlyThePlacesOfItsOwnTools() {
    Story story = story("steps: [{id: one, tool: scarce}, {id: two, tool: logs}]");
    story.stage.redefine("logs", "max_concurrency", 9);
    story.submit("a");
    story.guess("a", "two", "{}");
    story.pass(10);
    assertThat(story.reads).hasSize(2);

    story.failOver();
    story.report(story.stage.pool(WEST).worker, holding());
    story.pass(300);

    assertThat(story.store().allowances().getFirst().tools())
        .map(Allowance.Calls::tool)
        .containsExactly("logs");
  }

  @Test
  void aFailureWaitsToHearWhatAnEndedWorkflowHasLeftInItsPool() {
    Story story = story(READ);
    story.submit("a");
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    story.failOver();
    story.pass(100);
    story.submit("b");
    WorkerId worker = story.stage.pool(EAST).worker;

    var busy = new Outcome.Rejected("HTTP 400: it is running", false);
    story.report(worker, new FromWorker.ReadEnded(story.reads.getLast().call().id(), busy, 1));
    story.pass(1_000);
    assertThat(story.status("b")).isEqualTo(Status.RUNNING);
    story.report(worker, holding());
    story.pass(1_000);

    assertThat(story.reads).hasSize(3);
  }

  private static FromWorker holding(FromWorker.HeldRead... reads) {
    return new FromWorker.Holding(0, 2, List.of(reads));
  }

  private static void end(Story story, PoolId pool, ToWorker.Read read) {
    story.report(
        story.stage.pool(pool).worker,
        new FromWorker.ReadEnded(read.call().id(), Story.success("1"), 1));
  }

  private static Story story(String runbook) {
    var story = new Story(runbook);
    Map.of("logs", EAST, "page", EAST, "owners", WEST, "scarce", WEST)
        .forEach((tool, pool) -> story.stage.redefine(tool, "pool", pool.name()));
    return story;
  }

  @Test
  void aSharedReplyOfADeletedPoolIsNotUsed() {
    Story story = story(READ);
    story.stage.redefine("logs", "share_for", "1m");
    story.submit("a");
    story.pass(100);
    end(story, EAST, story.reads.getLast());
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);

    story.stage.pool(EAST).remake();
    story.submit("b");

    assertAsksTheNewPool(story, "b");
  }

  @Test
  void norIsOneThatWaitsForItsTurn() {
    Story story = story("steps: [{id: slow, tool: owners}, {id: one, tool: logs}]");
    story.submit("a");
    story.guess("a", "one", "{}");
    end(story, EAST, story.reads.getLast());

    story.stage.pool(EAST).remake();
    end(story, WEST, story.reads.getFirst());

    assertAsksTheNewPool(story, "a");
  }

  @Test
  void norOneThatWasPrepared() {
    Story story = story("prepare: true\n" + READ);
    var labels = Map.of("alertname", "Down");
    story.ask(
        new Request.Prepare(
            Story.key("pending"), "story", Story.json("{}"), Mode.SPECULATIVE, labels, 0));
    end(story, EAST, story.reads.getLast());
    var claimed =
        (Reply.Prepared) story.ask(new Request.ClaimPreparation(Story.key("pending"), labels, "a"));

    story.stage.pool(EAST).remake();
    story.ask(Story.submission("a", "{}").withHandover(claimed.handover()));

    assertAsksTheNewPool(story, "a");
  }

  private static void assertAsksTheNewPool(Story story, String id) {
    story.pass(100);
    assertThat(story.status(id)).isEqualTo(Status.RUNNING);
    end(story, EAST, story.reads.getLast());
    assertThat(story.status(id)).isEqualTo(Status.COMPLETED);
  }

  @Test
  void anOlderWorkerIsAskedByAnOrderThatItCanNoLongerCarryOut() {
    Story story = story(READ);
    story.submit("a");
    ToWorker.Read order = story.reads.getFirst();

    story.on(new Event.WorkerLost(story.stage.pool(EAST).worker));
    story.on(new Event.WorkerJoined(story.stage.pool(EAST).worker));
    story.pass(1_500);

    assertThat(story.reads)
        .contains(new ToWorker.Read(order.call(), order.version(), Long.MIN_VALUE));
  }
}
