package dev.forkline.core.shard.reads;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.sharing.SharedCall;
import dev.forkline.core.sharing.SharedQuery;
import dev.forkline.core.sharing.SharedReads;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An attempt that other workflows may be waiting for, with its hedge. It belongs to the leader, and
 * so outlives a workflow that is cancelled, is refuted or stops waiting.
 */
final class SharedAttempt {
  private static final long ASK_EVERY_MILLIS = 250;

  private final Context context;
  private final Sharers sharers;
  private final SharedReads sharedReads;
  private final SharedQuery query;
  private final CallId id;
  private final boolean stoppable;
  private final Alarms.Alarm review;
  private final List<ReadAttempt> open = new ArrayList<>(1);
  private final List<Runnable> afterwards = new ArrayList<>(0);

  /** Only a job is {@code stoppable}. Any other call runs on anyway, so its reply is kept. */
  SharedAttempt(
      Context context,
      Sharers sharers,
      SharedReads sharedReads,
      SharedQuery query,
      ReadAttempt first,
      boolean stoppable) {
    this.context = context;
    this.sharers = sharers;
    this.sharedReads = sharedReads;
    this.query = query;
    this.stoppable = stoppable;
    id = first.id;
    review = context.alarms.make(this::stopIfUnwanted);
    sharers.offerings.add(this);
    add(first);
  }

  /** An attempt that is ordered later meets every requirement that the first does. */
  void add(ReadAttempt attempt) {
    open.add(attempt);
    attempt.offering = this;
  }

  /** A worker drops the reply to a call that it has been told to forget, so that must wait. */
  void whenOver(Runnable forget) {
    afterwards.add(forget);
    if (stoppable) {
      review.ringBy(context.now());
    }
  }

  private void stopIfUnwanted() {
    if (open.isEmpty()) {
      return;
    }
    if (afterwards.size() < open.size() || sharedReads.isAwaited(query, id, context.now())) {
      review.ringBy(context.now() + ASK_EVERY_MILLIS);
    } else {
      withdraw();
    }
  }

  void onEnded(ReadAttempt attempt, Outcome outcome) {
    long tookMillis = attempt.tookMillis;
    open.remove(attempt);
    attempt.offering = null;
    if (outcome instanceof Outcome.Succeeded(Json output, _, _)) {
      // The report may have been long on its way, so the worker's time counts, and not its arrival.
      conclude(new SharedCall.Success(output, attempt.sentAt + tookMillis, tookMillis));
    } else if (open.isEmpty()) {
      withdraw();
    }
  }

  void withdraw() {
    conclude(null);
  }

  private void conclude(SharedCall.@Nullable Success success) {
    sharers.offerings.remove(this);
    open.forEach(attempt -> attempt.offering = null);
    open.clear();
    review.clear();
    sharedReads.conclude(query, id, success, context.now());
    afterwards.forEach(Runnable::run);
  }
}
