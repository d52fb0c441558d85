package dev.forkline.core.shard.writes;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.core.worker.OwedReports;
import org.jspecify.annotations.Nullable;

/**
 * Takes one write's arguments to a pool's worker before any attempt is logged. So however long the
 * line needs, no deadline runs, nothing can be in doubt, and a cancel or a hold finds the write
 * still due.
 */
final class WriteStage {
  /**
   * A site that has been cut off seems linked for some seconds, and a write that was released to it
   * would be in doubt. So its worker must have been heard so lately.
   */
  private static final long FRESH_MILLIS = 3 * OwedReports.TICK_MILLIS;

  /** Its gateway speaks for it at each tick, unless it was lost on the way there. */
  private static final long SILENCE_MILLIS = 10 * OwedReports.TICK_MILLIS;

  private static final int MOST_DOUBLINGS = 3;

  private final Context context;
  private final WriteStages stages;
  private final Runnable wake;
  private @Nullable CallId id;
  private @Nullable WorkerId worker;
  private @Nullable CallId lastAttempt;
  private long heardOfAt;
  private long freshUntil;
  private int silences;

  WriteStage(Context context, WriteStages stages, Runnable wake) {
    this.context = context;
    this.stages = stages;
    this.wake = wake;
  }

  /** Null while nothing is staged. */
  @Nullable WorkerId worker() {
    return worker;
  }

  /** Stages it there unless that is under way. If it is not ready, its write will be woken. */
  boolean isReadyAt(WorkerId chosen, Write.Order order, Alarms.Alarm alarm) {
    if (chosen.equals(worker) && context.now() >= lostAt()) {
      silences++;
      withdraw();
    }
    if (!chosen.equals(worker)) {
      withdraw();
      send(chosen, order);
    }
    alarm.ringBy(lostAt());
    return isFresh();
  }

  private long lostAt() {
    return heardOfAt + (SILENCE_MILLIS << Math.min(silences, MOST_DOUBLINGS));
  }

  private void send(WorkerId chosen, Write.Order order) {
    CallId staged = context.nextCall();
    id = staged;
    worker = chosen;
    heardOfAt = context.now();
    stages.byId.put(staged, this);
    WriteId write = order.id();
    var call =
        new ToolCall(
            staged,
            write.workflow(),
            write.step(),
            order.tool(),
            order.args(),
            false,
            order.idempotencyKey(),
            order.traceParent());
    context.send(chosen, new ToWorker.StageWrite(call, write));
  }

  boolean isFresh() {
    return id != null && context.now() < freshUntil;
  }

  /** If that is not sent, its worker says again that it is ready. */
  ToWorker go(ToWorker.Release release) {
    freshUntil = 0;
    heardOfAt = context.now();
    lastAttempt = release.call().id();
    return new ToWorker.GoWrite(requireNonNull(id), release);
  }

  void onReady() {
    heardOfAt = context.now();
    freshUntil = heardOfAt + FRESH_MILLIS;
    silences = 0;
    wake.run();
  }

  void onDelayed() {
    heardOfAt = context.now();
  }

  void onLost() {
    withdraw();
    wake.run();
  }

  void withdraw() {
    if (id != null) {
      context.send(requireNonNull(worker), new ToWorker.Withdraw(id));
      forget();
    }
  }

  /** That attempt may have left, so its worker has dropped what was staged for it. */
  void onUsed(CallId attempt) {
    if (attempt.equals(lastAttempt)) {
      forget();
    }
  }

  private void forget() {
    lastAttempt = null;
    stages.byId.remove(id);
    id = null;
    worker = null;
    freshUntil = 0;
  }
}
