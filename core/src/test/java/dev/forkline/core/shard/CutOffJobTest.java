package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.WorkerEffect;
import dev.forkline.core.worker.WorkerEvent;
import dev.forkline.core.worker.WorkerState;
import dev.forkline.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader and a real desk, with a job of half an hour, and a link that can be cut. */
class CutOffJobTest {
  private final Story story = new Story("steps: [{id: search, tool: search}]");
  private WorkerState state = new WorkerState();
  private final List<CallId> stopped = new ArrayList<>();
  private boolean linked = true;

  private CallId start() {
    story.stage.redefine("search", "timeout", "30m");
    story.submit("w");
    ToWorker.Read job = story.reads.getFirst();
    atWorker(new WorkerEvent.Ordered("c0", job));
    pass(100);
    return job.call().id();
  }

  private void atWorker(WorkerEvent event) {
    for (WorkerEffect effect : state.on(event, story.now())) {
      if (effect instanceof WorkerEffect.Tell(_, var report) && linked) {
        story.report(report);
      } else if (effect instanceof WorkerEffect.StopJob(var job, var outcome)
          && !stopped.contains(job)) {
        stopped.add(job);
        atWorker(new WorkerEvent.CallEnded(job, outcome));
      }
    }
  }

  private void pass(long millis) {
    for (long passed = 0; passed < millis; passed += 100) {
      List<ToWorker> orders = linked ? List.copyOf(story.otherOrders) : List.of();
      story.otherOrders.clear();
      orders.forEach(order -> atWorker(new WorkerEvent.Ordered("c0", order)));
      story.pass(100);
      atWorker(new WorkerEvent.TimePassed());
    }
  }

  @Test
  void aJobThatIsWantedRunsOnUnderEachLeader() {
    start();
    pass(60_000);
    linked = false;
    pass(6_000);
    linked = true;
    story.elect();
    pass(60_000);

    assertThat(stopped).isEmpty();
    assertThat(story.reads).hasSize(1);
  }

  @Test
  void oneWhoseLeaderIsOutOfReachIsCancelledAndItsPlaceIsFreedOnceTheLinkIsBack() {
    CallId job = start();
    linked = false;
    story.ask(new Request.Cancel(Story.key("w"), "test"));

    pass(10_500);
    assertThat(stopped).containsExactly(job);
    pass(600_000);
    assertThat(story.permits.open).isOne();
    linked = true;
    pass(2_500);

    assertThat(story.permits.open).isZero();
  }

  @Test
  void oneThatIsStillWantedIsThenMadeAgain() {
    start();
    linked = false;
    pass(11_000);
    linked = true;
    pass(2_500);

    assertThat(story.reads).hasSize(2);
    assertThat(story.permits.open).isOne();
  }

  @Test
  void aResultWhoseReportWasLostIsReportedAgain() {
    CallId job = start();
    linked = false;
    atWorker(new WorkerEvent.CallEnded(job, Story.success("1")));
    linked = true;
    pass(2_500);

    assertThat(story.status("w")).isEqualTo(Status.COMPLETED);
    assertThat(story.reads).hasSize(1);
  }

  /** Its memory goes with it, and another worker gets the leader's orders. */
  private void replaceTheWorker() {
    state = new WorkerState();
    story.stage.picked = new WorkerId("w2", "first");
    story.on(new Event.WorkerLost(Story.WORKER));
    story.on(new Event.WorkerJoined(story.stage.picked));
    pass(60_000);
  }

  @Test
  void oneWhoseWorkerDiesIsMadeAgainAndKeepsItsPlace() {
    start();

    replaceTheWorker();

    assertThat(story.reads).hasSize(2);
    assertThat(story.permits.open).isEqualTo(2);
  }

  @Test
  @KnownBug("orphaned-job")
  void andAnotherWorkerCancelsTheFirst() {
    CallId job = start();

    replaceTheWorker();

    assertThat(stopped).contains(job);
  }

  @Test
  void aPauseOfTheWorkerCancelsNothing() {
    start();
    story.pass(30_000);
    atWorker(new WorkerEvent.Stalled(30_000));
    atWorker(new WorkerEvent.TimePassed());

    assertThat(stopped).isEmpty();
  }
}
