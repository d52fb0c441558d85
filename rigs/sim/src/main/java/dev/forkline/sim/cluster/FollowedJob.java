package dev.forkline.sim.cluster;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.job.JobMachine;
import dev.forkline.core.job.JobNews;
import dev.forkline.core.job.JobRequest;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.tool.Job;
import dev.forkline.sim.oracle.Exchange;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** The shell of a production {@link JobMachine}, which checks how it leaves its job behind. */
final class FollowedJob implements JobMachine.Shell {
  private final Worker worker;
  private final World world;
  private final Exchange exchange;
  private final Job job;
  private final HostedJob hosted;
  private final Consumer<Outcome> onEnd;
  private final JobMachine machine;
  private final long timeoutAt;
  private long wakeAt = JobMachine.NEVER;
  private boolean named;
  private boolean refused;
  private boolean cancelSent;

  FollowedJob(Worker worker, ToolServer tools, Exchange exchange, Consumer<Outcome> onEnd) {
    this.worker = worker;
    this.exchange = exchange;
    this.onEnd = onEnd;
    world = worker.world;
    job = requireNonNull(exchange.tool().endpoint().job());
    hosted = new HostedJob(world, tools, exchange);
    machine = new JobMachine(exchange.tool(), this, worker.clock());
    timeoutAt = worker.clock() + exchange.tool().timeoutMillis();
  }

  void start() {
    machine.start(JobMachine.NEVER);
    setAlarm();
  }

  void stop(Outcome outcome) {
    machine.stop(outcome, worker.clock());
    requireCancel();
    setAlarm();
  }

  @Override
  public void send(JobRequest request, long sendBy, long endsBy) {
    cancelSent |= request == JobRequest.CANCEL;
    world.reachedIf(request == JobRequest.CANCEL && hosted.isRunning(), Race.JOB_CANCELLED);
    var ended = new AtomicBoolean();
    Consumer<JobNews> end =
        news -> {
          if (!ended.getAndSet(true)) {
            hear(request, news);
          }
        };
    var timedOut = new Outcome.Unknown(exchange.name() + " " + request + " timed out", 0);
    worker.after(
        Math.max(0, endsBy - worker.clock()), () -> end.accept(new JobNews.Trouble(timedOut)));
    if (worker.clock() <= sendBy) {
      world.after(
          world.dice().millis(1, 100),
          () -> {
            JobNews news = hosted.answer(request);
            if (news != null) {
              worker.after(world.dice().millis(1, 100), () -> end.accept(news));
            }
          });
    }
  }

  private void hear(JobRequest request, JobNews news) {
    world.tell(worker, () -> exchange.name() + " " + request + " gives " + news);
    named |= news instanceof JobNews.Running;
    refused |= news instanceof JobNews.Trouble(Outcome.Rejected _);
    machine.heard(request, news, worker.clock());
    setAlarm();
  }

  @Override
  public void report(Outcome outcome) {
    boolean knowable = (named || job.deduplicates()) && !refused;
    require(
        !hosted.isRunning() || !knowable || worker.clock() >= timeoutAt,
        "a job keeps its place at its tool until it ends",
        exchange);
    requireCancel();
    worker.after(0, () -> onEnd.accept(outcome));
  }

  private void requireCancel() {
    require(
        !hosted.isRunning() || !named || job.cancel() == null || cancelSent,
        "a job that is given up is cancelled",
        exchange);
  }

  private void setAlarm() {
    long due = machine.nextWakeAt();
    if (due < wakeAt) {
      wakeAt = due;
      worker.after(Math.max(0, due - worker.clock()), () -> wake(due));
    }
  }

  private void wake(long due) {
    if (due == wakeAt) {
      wakeAt = JobMachine.NEVER;
      machine.timePassed(worker.clock());
      setAlarm();
    }
  }
}
