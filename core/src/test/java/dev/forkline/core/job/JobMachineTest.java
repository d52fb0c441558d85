package dev.forkline.core.job;

import static dev.forkline.core.job.JobRequest.CANCEL;
import static dev.forkline.core.job.JobRequest.FETCH;
import static dev.forkline.core.job.JobRequest.POLL;
import static dev.forkline.core.job.JobRequest.SUBMIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JobMachineTest implements JobMachine.Shell {
  private static final Tool TOOL =
      Tool.of(
          Json.parse(
              """
              {"kind": "tool", "name": "t", "effect": "read", "url": "http://127.0.0.1:1", "timeout": "10s",
               "job": {"id": "body.id", "done": "body.done", "poll": {"path": "/${{ job_id }}"},
                 "fetch": {"path": "/${{ job_id }}/rows"}, "cancel": {"path": "/${{ job_id }}/stop"}}}
              """));
  private static final Outcome STOPPED = new Outcome.NotSent();
  private static final JobNews RUNNING = new JobNews.Running();
  private static final JobNews RESULT = new JobNews.Over(new Outcome.Succeeded(Json.NULL, null));
  private static final JobNews BROKEN = new JobNews.Trouble(new Outcome.Unknown("HTTP 502", 0));
  private static final JobNews REFUSED =
      new JobNews.Trouble(new Outcome.Rejected("HTTP 403", false));

  private final List<JobRequest> sent = new ArrayList<>();
  private final List<Outcome> reported = new ArrayList<>();
  private final JobMachine machine = new JobMachine(TOOL, this, 0);
  private long now;

  @Override
  public void send(JobRequest request, long sendBy, long timeoutAt) {
    sent.add(request);
  }

  @Override
  public void report(Outcome outcome) {
    reported.add(outcome);
  }

  @BeforeEach
  void submit() {
    machine.start(Long.MAX_VALUE);
  }

  private void hear(JobRequest request, JobNews news) {
    machine.heard(request, news, now);
  }

  private void wake() {
    now = machine.nextWakeAt();
    machine.timePassed(now);
  }

  private void poll() {
    hear(SUBMIT, RUNNING);
    wake();
  }

  @Test
  void aStoppedJobKeepsItsPlaceUntilItsCancelIsAccepted() {
    poll();
    machine.stop(STOPPED, now);
    hear(CANCEL, BROKEN);
    wake();
    assertThat(reported).isEmpty();

    hear(CANCEL, RESULT);
    assertThat(sent).containsExactly(SUBMIT, POLL, CANCEL, CANCEL);
    assertThat(reported).containsExactly(STOPPED);
  }

  @Test
  void aJobThatCannotBeCancelledIsPolledToItsEndAndNotFetched() {
    poll();
    machine.stop(STOPPED, now);
    hear(CANCEL, REFUSED);
    hear(POLL, RUNNING);
    wake();
    assertThat(reported).isEmpty();

    hear(POLL, new JobNews.Ready());
    assertThat(sent).containsExactly(SUBMIT, POLL, CANCEL, POLL);
    assertThat(reported).containsExactly(STOPPED);
  }

  @Test
  void whatAJobSaysAfterItsCancelIsNotItsResult() {
    poll();
    machine.stop(STOPPED, now);
    hear(POLL, RESULT);
    assertThat(reported).containsExactly(STOPPED);
  }

  @Test
  void aJobWhoseIdComesAfterTheTimeOutIsStillCancelled() {
    wake();
    assertThat(now).isEqualTo(10_000);
    assertThat(reported).singleElement().isInstanceOf(Outcome.Unknown.class);

    hear(SUBMIT, RUNNING);
    hear(CANCEL, RESULT);
    assertThat(sent).containsExactly(SUBMIT, CANCEL);
    assertThat(reported).hasSize(1);
    assertThat(machine.nextWakeAt()).isEqualTo(JobMachine.NEVER);
  }

  @Test
  void aTimeOutIsReportedInTimeThoughTheCancelHangsAndSaysWhatWentWrong() {
    poll();
    hear(POLL, new JobNews.Trouble(new Outcome.NotApplied("HTTP 429", 60_000, true)));
    wake();
    wake();

    assertThat(now).isEqualTo(11_000);
    assertThat(sent).containsExactly(SUBMIT, POLL, CANCEL);
    assertThat(reported).singleElement().asString().contains("within 10000 ms", "HTTP 429");
  }

  @Test
  void aWorkerThatWakesFromALongPauseStillCancels() {
    poll();
    machine.timePassed(600_000);
    assertThat(sent).containsExactly(SUBMIT, POLL, CANCEL);
  }

  @Test
  void aSubmitWithoutAKeyIsNeverSentAgain() {
    hear(SUBMIT, BROKEN);
    assertThat(reported).containsExactly(new Outcome.Unknown("HTTP 502", 0));
    assertThat(machine.nextWakeAt()).isEqualTo(JobMachine.NEVER);
  }

  @Test
  void aJobThatHasEndedIsNotCancelled() {
    poll();
    hear(POLL, new JobNews.Ready());
    machine.stop(STOPPED, now);
    hear(FETCH, BROKEN);
    assertThat(sent).containsExactly(SUBMIT, POLL, FETCH);
    assertThat(reported).containsExactly(STOPPED);
  }

  @Test
  void aRetryAfterOutlastsTheJobsTimeOut() {
    poll();
    long askedAt = now;
    hear(POLL, new JobNews.Trouble(new Outcome.NotApplied("HTTP 429", 60_000, true)));
    wake();
    hear(CANCEL, RESULT);

    assertThat(reported)
        .singleElement()
        .isInstanceOfSatisfying(
            Outcome.Unknown.class,
            it -> assertThat(now + it.retryAfterMillis()).isEqualTo(askedAt + 60_000));
  }
}
