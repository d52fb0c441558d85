package dev.forkline.worker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import dev.forkline.transport.Incarnations;
import dev.forkline.transport.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class WorkerLifeTest extends Rig {
  @Test
  void aWorkerDialsANewcomerOfAClusterWhoseRevisionsHaveGoneBack() throws Exception {
    try (var next = new StandInLeader("c1")) {
      String old = leader.address.toString();
      leader.send(new Downlink.Coordinators(9, List.of(old)));

      leader.send(new Downlink.Coordinators(5, List.of(old, next.address.toString())));

      until(next.link::isDone);
    }
  }

  @Test
  void aWorkerFollowsTheListOfCoordinatorsAndReportsToWhoeverAdopts() throws Exception {
    var answer = holdReplies();
    try (var next = new StandInLeader("c1")) {
      CallId call = leader.startRead(tool("read"), "{}");
      leader.send(new Downlink.Coordinators(1, List.of(next.address.toString())));
      next.order(new ToWorker.Adopt(0, 2));
      assertThat(next.report(FromWorker.Holding.class, _ -> true).reads())
          .extracting(FromWorker.HeldRead::call)
          .containsExactly(call);

      answer.countDown();

      assertThat(next.report(FromWorker.ReadEnded.class, _ -> true).outcome())
          .isEqualTo(success("1"));
      Link removed = leader.link.get();
      until(() -> !removed.isOpen());
    }
  }

  @Test
  void sigtermLetsAnOpenWriteFinishAndWaitsUntilItIsCommitted() throws Exception {
    var answer = holdReplies();
    try (var own = new StandInLeader("c1")) {
      Process process = own.startProcess(directory, WorkerMain.JVM_FLAGS);
      try {
        CallId open = own.release(tool("write"), "{}", Long.MAX_VALUE);
        until(() -> server.seen.size() == 1);
        process.destroy();
        own.await(Uplink.Heartbeat.class, Uplink.Heartbeat::draining);

        CallId refused = own.release(tool("write"), "{}", Long.MAX_VALUE);
        assertThat(own.outcomeOf(refused)).isEqualTo(new Outcome.NotSent());
        own.order(new ToWorker.Acknowledge(refused, false));
        own.send(new Downlink.Clear(List.of(0), 1));
        answer.countDown();
        assertThat(own.outcomeOf(open)).isEqualTo(success("1"));
        assertThat(own.outcomeOf(open)).as("repeated, so still alive").isEqualTo(success("1"));
        own.order(new ToWorker.Acknowledge(open, true));

        assertThat(process.waitFor()).isZero();
        assertThat(server.seen).hasSize(1);
      } finally {
        process.destroyForcibly();
      }
    }
  }

  @Test
  void aDrainWaitsForAShardThatHasNoLeaderToSpeakForIt() throws Exception {
    leader.await(Uplink.Heartbeat.class, _ -> true);
    worker.drain();
    long began = leader.await(Uplink.Heartbeat.class, Uplink.Heartbeat::draining).clockMillis();
    leader.send(new Downlink.Clear(List.of(0), 2));
    leader.read(tool("read"), "{}");
    leader.await(Uplink.Heartbeat.class, beat -> beat.clockMillis() > began + 7_000);
    assertThat(worker.finished()).isNotDone();

    leader.send(new Downlink.Clear(List.of(0, 1), 2));

    assertThat(worker.finished().get(60, SECONDS)).isTrue();
  }

  @Test
  @Tag("long")
  @EnabledOnOs(OS.LINUX)
  void aWorkerVouchesByItsLockAloneForOneThatWasKilled() throws Exception {
    var processes = new ArrayList<Process>();
    try (var first = new StandInLeader("c1");
        var second = new StandInLeader("c2");
        var third = new StandInLeader("c3")) {
      var ids = new ArrayList<WorkerId>();
      for (StandInLeader each : List.of(first, second, third)) {
        processes.add(each.startProcess(directory, WorkerMain.JVM_FLAGS, "\"locks\": \".\","));
        ids.add(new WorkerId("w1", each.link.get(60, SECONDS).peer().incarnation()));
      }
      new ProcessBuilder("sh", "-c", "kill -STOP " + processes.get(1).pid()).start().waitFor();
      processes.get(2).destroyForcibly().waitFor();
      String lockless = ids.get(2).incarnation().replaceAll("life-[^/]+", "life-" + new UUID(0, 0));

      first.send(new Downlink.Check(new WorkerId("w1", lockless)));
      for (WorkerId id : ids) {
        first.send(new Downlink.Check(id));
      }

      assertThat(first.await(Uplink.Exited.class, _ -> true).worker()).isEqualTo(ids.get(2));
    } finally {
      processes.forEach(Process::destroyForcibly);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aNeighbourVouchesForAKilledWorkerButNotForAPausedOne() throws Exception {
    try (var own = new StandInLeader("c1")) {
      Process process = own.startProcess(directory, WorkerMain.JVM_FLAGS);
      try {
        var victim = new WorkerId("w1", own.link.get(60, SECONDS).peer().incarnation());
        new ProcessBuilder("sh", "-c", "kill -STOP " + process.pid()).start().waitFor();
        assertThat(Incarnations.hasExited(victim.incarnation())).isFalse();

        process.destroyForcibly().waitFor();
        leader.send(new Downlink.Check(new WorkerId("far", "another-host" + victim.incarnation())));
        leader.send(new Downlink.Check(worker.id()));
        leader.send(new Downlink.Check(victim));

        assertThat(leader.await(Uplink.Exited.class, _ -> true).worker()).isEqualTo(victim);
      } finally {
        process.destroyForcibly();
      }
    }
  }

  @Test
  void theRehearsalMakesBothItsCalls() throws Exception {
    assertThat(WorkerWarmUp.run()).isTrue();
  }

  private CountDownLatch holdReplies() {
    var answer = new CountDownLatch(1);
    server.script =
        request -> {
          answer.await();
          request.reply(200, "1");
        };
    return answer;
  }
}
