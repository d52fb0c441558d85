package dev.forkline.core.shard;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.sharing.Commons;
import dev.forkline.core.sharing.SharedCall;
import dev.forkline.core.sharing.SharedQuery;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An attempt that other workflows may be waiting for, with its hedge. It belongs to the leader, and
 * so outlives a workflow that is cancelled, is refuted or stops waiting.
 */
final class Offering {
  private final Context context;
  private final Commons commons;
  private final SharedQuery query;
  private final CallId id;
  private final List<Attempt> open = new ArrayList<>(1);
  private final List<Runnable> afterwards = new ArrayList<>(0);

  Offering(Context context, Commons commons, SharedQuery query, Attempt first) {
    this.context = context;
    this.commons = commons;
    this.query = query;
    id = first.id;
    context.sharers.offerings.add(this);
    add(first);
  }

  /** An attempt that is ordered later meets every requirement that the first does. */
  void add(Attempt attempt) {
    open.add(attempt);
    attempt.offering = this;
  }

  /** A worker drops the reply to a call that it has been told to forget, so that must wait. */
  void whenOver(Runnable forget) {
    afterwards.add(forget);
  }

  void onEnded(Attempt attempt, Outcome outcome) {
    long tookMillis = attempt.tookMillis;
    open.remove(attempt);
    attempt.offering = null;
    if (outcome instanceof Outcome.Succeeded(Json output, _)) {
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
    context.sharers.offerings.remove(this);
    open.forEach(attempt -> attempt.offering = null);
    commons.conclude(query, id, success, context.now());
    afterwards.forEach(Runnable::run);
  }
}
