package dev.forkline.core.worker;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that one incarnation of a worker decides and remembers. It has no clock, thread or socket:
 * {@code now} is the worker's own monotonic time, in milliseconds.
 */
public final class WorkerState {
  /** How long after its time-out a write's connection is kept open for a reply. */
  public static final long LATE_REPLY_MILLIS = 60_000;

  /** A drain that waited for every job could be ended by a kill, which would leave them running. */
  static final long DRAIN_JOBS_MILLIS = 15_000;

  private static final long SWEEP_MILLIS = 500;

  private final List<WorkerEffect> effects = new ArrayList<>();
  private final Leaders leaders = new Leaders();
  private final RunningClock clock = new RunningClock();
  private final HeldReads reads;
  private final ReceivedWrites attempts;
  private final StagedReads stagedReads = new StagedReads(effects::add);
  private final StagedWrites stagedWrites;

  /** Null unless it is linked to a gateway that answers for it. */
  private @Nullable SentReports sent;

  /** The jobs whose leases that gateway keeps. Their orders may still be on the line. */
  private final Set<CallId> leased = new LinkedHashSet<>();

  private boolean draining;
  private long stopJobsAt = Long.MAX_VALUE;
  private long sweepAt = Long.MAX_VALUE;

  /** A write must not arrive once its tool may have forgotten an attempt that was sent after it. */
  public static long lingerMillis(Tool tool) {
    return tool.deduplicatesMillis() == 0
        ? LATE_REPLY_MILLIS
        : Math.clamp(tool.deduplicatesMillis() - tool.timeoutMillis(), 0, LATE_REPLY_MILLIS);
  }

  public WorkerState() {
    this(ByteBudget.SMALL_BYTES);
  }

  /** An output of more than {@code smallBytes} is large. */
  public WorkerState(int smallBytes) {
    reads = new HeldReads(effects::add, clock, smallBytes);
    attempts = new ReceivedWrites(effects::add, clock, smallBytes);
    stagedWrites = new StagedWrites(attempts, effects::add);
  }

  public List<WorkerEffect> on(WorkerEvent event, long now) {
    switch (event) {
      case WorkerEvent.Ordered(var coordinator, var message) ->
          obey(coordinator, message, false, now);
      case WorkerEvent.OrderedLate(var coordinator, var read) -> obey(coordinator, read, true, now);
      case WorkerEvent.FoundPlace(var call) -> stagedReads.foundPlace(call, now);
      case WorkerEvent.LineChanged(boolean vouched) -> {
        sent = vouched ? new SentReports() : null;
        leased.clear();
        stagedReads.withdrawAll(now);
        stagedWrites.dropAll();
      }
      case WorkerEvent.ReportLeft(var call) -> {
        if (sent != null) {
          sent.left(call, now);
        }
      }
      case WorkerEvent.WaitBegan(var call) -> {
        reads.waitBegan(call, now);
        attempts.timerOf(call).ifPresent(timer -> timer.waitBegan(now));
      }
      case WorkerEvent.WaitEnded(var call) -> {
        reads.waitEnded(call, now);
        attempts.timerOf(call).ifPresent(timer -> timer.waitEnded(now));
      }
      case WorkerEvent.AskedToWait(var call, long millis) -> reads.askedToWait(call, millis, now);
      case WorkerEvent.Stalled(long millis) -> clock.stalled(millis);
      case WorkerEvent.CallEnded(var call, var outcome) -> {
        reads.ended(call, outcome, now);
        attempts.ended(call, outcome, now);
        stagedReads.ended(call);
        leased.remove(call);
        if (sent != null) {
          sent.ended(call);
        }
        stagedWrites.ended(call, !(outcome instanceof Outcome.NotSent));
      }
      case WorkerEvent.WriteLeft(var call) -> attempts.left(call, now);
      case WorkerEvent.WriteOverdue(var call, long timeoutMillis) ->
          attempts.overdue(call, timeoutMillis, now);
      case WorkerEvent.WriteOutlived(var call, long timeoutMillis, var reason) -> {
        attempts.outlived(call, timeoutMillis, reason, now);
        stagedWrites.ended(call, true);
      }
      case WorkerEvent.ClusterChanged() -> {
        leaders.forget();
        reads.forgetAll();
        attempts.clusterChanged();
      }
      case WorkerEvent.TimePassed() -> sweep(now);
      case WorkerEvent.DrainBegan() -> {
        draining = true;
        stopJobsAt = now + DRAIN_JOBS_MILLIS;
      }
    }
    if (sweepAt == Long.MAX_VALUE && (remembered() > 0 || reads.hasDelayed())) {
      sweepAt = now + SWEEP_MILLIS;
    }
    SentReports line = sent;
    if (line != null) {
      effects.removeIf(effect -> !line.admits(effect, event));
    }
    var result = List.copyOf(effects);
    effects.clear();
    return result;
  }

  /** When a {@code TimePassed} is due, or {@code Long.MAX_VALUE} while nothing is remembered. */
  public long nextWakeAt() {
    return Math.min(sweepAt, nextOverdueAt());
  }

  private long nextOverdueAt() {
    return Math.min(reads.nextOverdueAt(), attempts.nextOverdueAt());
  }

  /** Whether a call is open, or a write awaits its release. */
  public boolean isBusy() {
    return openCalls() + stagedWrites.size() > 0;
  }

  /** Whether some call's report has yet to be put on its pool's line. */
  public boolean awaitsItsLine() {
    return sent != null && sent.someWait();
  }

  public boolean isDraining() {
    return draining;
  }

  /** Reads and writes that are open at their tools. */
  public int openCalls() {
    return reads.open() + attempts.open();
  }

  /** Reads and attempts that are remembered, open or not. */
  public int remembered() {
    return reads.size() + attempts.size() + stagedWrites.size();
  }

  /** The workflow of each of those. */
  public Stream<WorkflowKey> workflows() {
    return Stream.concat(reads.workflows(), attempts.workflows());
  }

  /** Whether no call is open, and the outcome of every write is committed. */
  public boolean isSettled() {
    return reads.open() == 0 && attempts.allAcknowledged();
  }

  private void obey(String from, ToWorker message, boolean late, long now) {
    switch (message) {
      case ToWorker.Read read -> ask(from, read, call -> !late && reads.mayBeForgotten(call), now);
      case ToWorker.StageRead staged -> stage(from, staged, late, now);
      case ToWorker.StageWrite staged -> stagedWrites.add(from, staged);
      case ToWorker.GoRead(var call, long deadline) -> {
        if (leaders.heard(call.shard(), call.term())) {
          stagedReads.go(call, deadline, now);
        } else {
          stagedReads.withdraw(call, now);
        }
      }
      case ToWorker.GoWrite go -> {
        leaders.heard(go.staged().shard(), go.staged().term());
        stagedWrites.go(from, go, draining, now);
      }
      case ToWorker.Withdraw(var staged) -> {
        stagedReads.withdraw(staged, now);
        stagedWrites.drop(staged);
      }
      case ToWorker.Forget(var calls) -> calls.forEach(call -> forget(call, now));
      case ToWorker.Renew renew -> {
        reads.renewed(from, renew.jobs(), now);
        if (sent != null && renew.questions().isEmpty()) {
          leased.addAll(renew.jobs());
        }
      }
      case ToWorker.Adopt order -> adopt(from, order, now);
      case ToWorker.Release release -> {
        leaders.heard(release.call().id().shard(), release.call().id().term());
        attempts.released(from, release, draining, now);
      }
      case ToWorker.Inquire inquiry -> attempts.inquired(from, inquiry, now);
      case ToWorker.Acknowledge(var call, var succeeded) -> attempts.acknowledged(call, succeeded);
      case ToWorker.Warm(var tool) -> {
        if (!draining) {
          effects.add(new WorkerEffect.Connect(tool));
        }
      }
    }
  }

  private void ask(String from, ToWorker.Read read, Predicate<CallId> mayBeACopy, long now) {
    boolean refused = isRefused(read, now) || mayBeACopy.test(read.call().id());
    reads.asked(from, read, refused, now);
  }

  /**
   * It is a read like any other, except that its deadline is not judged before it has its place.
   */
  private void stage(String from, ToWorker.StageRead order, boolean late, long now) {
    ToolCall call = order.read().call();
    var read = new ToWorker.Read(call, order.read().version(), Long.MAX_VALUE);
    ask(from, read, id -> !late && reads.mayBeCancelled(id), now);
    if (effects.removeIf(WorkerEffect.MakeRead.class::isInstance)) {
      stagedReads.add(from, order);
      effects.add(new WorkerEffect.FindPlace(call));
    }
  }

  private void forget(CallId read, long now) {
    reads.cancel(read);
    stagedReads.withdraw(read, now);
    if (sent != null) {
      sent.forget(read);
      leased.remove(read);
    }
  }

  /** A deposed leader's read would count against no tool's limit. */
  private boolean isRefused(ToWorker.Read read, long now) {
    CallId call = read.call().id();
    if (leaders.goesBackTo(call.shard(), call.term(), now)) {
      reads.forgetLaterTerms(call);
    }
    return !leaders.heard(call.shard(), call.term()) || draining;
  }

  private void adopt(String from, ToWorker.Adopt order, long now) {
    if (order.descent() != null) {
      // Or a forebear's late read could leave after its heir had counted what is open.
      order.descent().forebears().forEach(it -> leaders.heard(it.shard(), it.lastTerm() + 1));
    }
    if (leaders.heard(order.shard(), order.term())) {
      reads.handOver(order, from, leaders.terms(), now);
    }
  }

  private void sweep(long now) {
    boolean onlyATimeOut = now >= nextOverdueAt() && now < sweepAt;
    reads.reportOverdue(now);
    attempts.reportOverdue(now);
    if (onlyATimeOut) {
      return; // Each step's time-out wakes the worker, and the rest walks all that it remembers.
    }
    if (now >= stopJobsAt) {
      stopJobsAt = Long.MAX_VALUE;
      reads.stopJobs();
    }
    if (sent != null) {
      sent.sweep(now);
      reads.keepRenewed(leased, now);
    }
    reads.sweep(now);
    attempts.sweep(now);
    sweepAt = Long.MAX_VALUE;
  }
}
