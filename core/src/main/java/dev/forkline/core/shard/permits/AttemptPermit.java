package dev.forkline.core.shard.permits;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.WorkerId;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's hold on its tool. It lasts until the reply or the time-out, even when the call is
 * no longer wanted or its worker is gone, because the tool may still be working on it.
 */
public final class AttemptPermit {
  /** Lets the worker's own report of a time-out arrive first. */
  private static final long REPORT_GRACE_MILLIS = 2000;

  private final Context context;
  private final Allowances allowances;
  private final CallGate.Permit permit;
  private final Allowances.@Nullable Place place;
  private final Alarms.Alarm expiry;
  private boolean ended;

  /** Set while it is a write whose order has not left this leader. */
  public boolean undispatched;

  /** {@code place} is null for a call that an earlier leader may have made. */
  public AttemptPermit(
      Context context,
      Allowances allowances,
      CallGate.Permit permit,
      Allowances.@Nullable Place place,
      Runnable onExpiry) {
    this.context = context;
    this.allowances = allowances;
    this.permit = permit;
    this.place = place;
    allowances.permits.add(this);
    if (place != null) {
      allowances.opened(place);
    }
    expiry =
        context.alarms.make(
            () -> {
              if (!ended) {
                end(new Outcome.Unknown("no report from its worker", 0), 0);
                onExpiry.run();
              }
            });
  }

  /** The call may leave its worker up to {@code withinMillis} after it was ordered. */
  public void expireAfter(long orderedAt, long withinMillis, long timeoutMillis) {
    expiry.ringBy(orderedAt + timeoutMillis + Math.max(withinMillis, REPORT_GRACE_MILLIS));
  }

  public void onDispatched() {
    undispatched = false;
  }

  /** Nothing that this leader waits for holds its call back any more, so its token is spent. */
  public void onFreeToLeave() {
    permit.dispatched();
  }

  /** Its call may only now have left its worker. */
  public void renew() {
    if (place != null) {
      long until = context.now() + place.tool().timeoutMillis() + REPORT_GRACE_MILLIS;
      expiry.ringNoSoonerThan(until);
    }
  }

  /** Its call has been given so much longer to leave. */
  public void extend(long withinMillis) {
    if (place != null) {
      expiry.ringNoSoonerThan(context.now() + withinMillis + place.tool().timeoutMillis());
    }
  }

  /** Whether it still counts against a declared limit. */
  public boolean isCounted() {
    return !ended && place != null && place.counted();
  }

  public void end(@Nullable Outcome outcome, long tookMillis) {
    if (!ended) {
      ended = true;
      expiry.clear();
      allowances.permits.remove(this);
      if (place != null) {
        allowances.closed(place);
      }
      permit.end(outcome, tookMillis, context.now());
    }
  }

  public boolean wasCrowdedOut() {
    return permit.wasCrowdedOut();
  }

  public boolean isAt(WorkerId worker) {
    return place != null && place.worker().equals(worker);
  }
}
