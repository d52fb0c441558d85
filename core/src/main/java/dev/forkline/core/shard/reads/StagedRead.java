package dev.forkline.core.shard.reads;

import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.permits.Allowances;
import dev.forkline.core.shard.permits.AttemptPermit;
import dev.forkline.core.shard.term.Context;
import java.util.function.BooleanSupplier;

/**
 * A limited read at a pool's worker. Its permit lasts while it waits for the line or for a place,
 * and so does its token. Once the worker has that place, the read gets a new deadline if it needs
 * one.
 */
final class StagedRead {
  /** It doubles if that was too short for the line. */
  private static final long SEND_WITHIN_MILLIS = 4_000;

  private static final int MOST_DOUBLINGS = 3;

  private final Context context;
  private final Allowances allowances;
  private final ReadAttempt attempt;
  private final AttemptPermit lease;
  private final Allowances.Place place;
  private final BooleanSupplier isWanted;
  private int deadlines;
  private boolean awaitsLog;

  StagedRead(
      Context context,
      Allowances allowances,
      ReadAttempt attempt,
      AttemptPermit lease,
      Allowances.Place place,
      BooleanSupplier isWanted) {
    this.context = context;
    this.allowances = allowances;
    this.attempt = attempt;
    this.lease = lease;
    this.place = place;
    this.isWanted = isWanted;
  }

  void send(ToWorker.Read order) {
    boolean holdsToken = place.tool().maxRate() > 0;
    context.send(attempt.worker, new ToWorker.StageRead(order, holdsToken));
    if (!holdsToken) {
      lease.onFreeToLeave();
    }
  }

  void onReady() {
    if (awaitsLog) {
      return;
    }
    long within = SEND_WITHIN_MILLIS << Math.min(deadlines++, MOST_DOUBLINGS);
    long deadline =
        context.node.workers().groupOf(attempt.worker).clockMillis(attempt.worker) + within;
    lease.extend(within);
    awaitsLog = !allowances.allow(place, within);
    if (awaitsLog) {
      context.pendingFacts.then(
          place.namespace(), () -> attempt.call.guarded(() -> answer(deadline)));
    } else {
      answer(deadline);
    }
  }

  private void answer(long deadline) {
    awaitsLog = false;
    context.send(
        attempt.worker,
        !attempt.lost && isWanted.getAsBoolean()
            ? new ToWorker.GoRead(attempt.id, deadline)
            : new ToWorker.Withdraw(attempt.id));
  }
}
