package dev.forkline.core.shard.alerts;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Migrations;
import org.jspecify.annotations.Nullable;

/**
 * Decides which firing a notice of an alert belongs to.
 *
 * <p>A delivery is a repeat only on proof: its start lies within a span in which the alert is known
 * to have fired, and no resolved notice has closed that span. Only the sender's own times widen a
 * span, since a delivery does not say how late it is. A delivery that may be a late copy or a
 * relapse is turned away for a minute. The sender then shows which it is, since it gives a copy up
 * and goes on sending what still fires.
 */
final class FiringRule {
  /** The shipped alertmanager.yml gives a delivery up after ten seconds. */
  static final long DOUBT_MILLIS = 60_000;

  /** A time that is further past the cluster's comes from a wrong clock. */
  private static final long MAX_AHEAD_MILLIS = 60_000;

  /** The annotation's time may have been cut to whole seconds. */
  private static final long ROUNDING_MILLIS = 1_000;

  private FiringRule() {}

  /** The firing that answers for the delivery, or null if the sender must ask again. */
  static @Nullable Firing onFiring(@Nullable Firing known, Request.AlertFires notice, long now) {
    long startsAt = startOf(notice, known, now);
    Long seenAt = seenAt(notice, now);
    long firedAt = Math.max(startsAt, requireNonNullElse(seenAt, startsAt));
    if (known == null || startsAt > reach(known, startsAt, now)) {
      return new Firing(notice.key(), startsAt, startsAt, firedAt, now, now, null);
    }
    boolean justHeard = now - known.lastHeardAt() < DOUBT_MILLIS;
    // It may be an earlier firing, which must not run in this one's place with its own input.
    boolean mayDisplace =
        known.response() == null && firedAt < Math.min(known.startsAt(), known.latestStartsAt());
    if (!known.hasEnded()) {
      return mayDisplace && justHeard
          ? null
          : known.lastingUntil(Math.max(known.until(), firedAt), now);
    }
    long end = reach(known, startsAt, now);
    if (justHeard || (seenAt != null && seenAt <= Migrations.lastSeenBy(known, end))) {
      // Even a late copy shows that a firing which has had no workflow is owed one.
      return known.response() == null && !mayDisplace ? known : null;
    }
    // It begins after that end, so that a copy of the resolved notice does not end it too.
    return new Firing(notice.key(), end + 1, startsAt, Math.max(end + 1, firedAt), now, now, null);
  }

  /**
   * A rule that has held since a time within an open span has only been given a new start time. At
   * an alert's first evaluation, what it says of that may be left over from an earlier firing.
   */
  private static long startOf(Request.AlertFires notice, @Nullable Firing known, long now) {
    Long activeAt = notice.activeAt();
    Long seenAt = seenAt(notice, now);
    if (known == null || known.hasEnded() || activeAt == null || seenAt == null) {
      return notice.startsAt();
    }
    boolean unbroken =
        seenAt - notice.startsAt() >= ROUNDING_MILLIS && activeAt <= reach(known, activeAt, now);
    return unbroken ? Math.min(activeAt, notice.startsAt()) : notice.startsAt();
  }

  /** The same firing, if the notice has no news of it. */
  static Firing onResolved(Firing known, Request.AlertResolved notice, long now) {
    long end = requireNonNullElse(notice.endsAt(), known.until());
    if (isOfAnEarlierFiring(known, notice, now)) {
      return known.hasEnded() ? known : known.contradictedAt(now);
    }
    return known.hasEnded() && end <= known.until() ? known : known.endedAt(end, now);
  }

  private static boolean isOfAnEarlierFiring(Firing known, Request.AlertResolved notice, long now) {
    Long startsAt = notice.startsAt();
    Long endsAt = notice.endsAt();
    if (endsAt == null) {
      return startsAt != null && startsAt < Math.min(known.startsAt(), known.latestStartsAt());
    }
    if (startsAt != null && startsAt == known.latestStartsAt() && !known.hasEnded()) {
      // A slow clock's firing can end before its span begins, unless it was seen firing after that.
      return endsAt == known.startsAt() - 1
          || (endsAt < known.startsAt() && known.until() > known.startsAt());
    }
    boolean believed = comparable(known.startsAt(), known.firstHeardAt(), endsAt, now);
    return endsAt < (believed ? known.startsAt() : known.firstHeardAt());
  }

  static @Nullable Long seenAt(Request.AlertFires notice, long now) {
    Long seenAt = notice.seenAt();
    return seenAt == null || seenAt < notice.startsAt() - ROUNDING_MILLIS || isAhead(seenAt, now)
        ? null
        : seenAt;
  }

  /** The latest start time that the firing can answer for. */
  private static long reach(Firing known, long startsAt, long now) {
    long heardAt = known.hasEnded() ? known.lastHeardAt() : known.firstHeardAt();
    return comparable(known.until(), known.lastHeardAt(), startsAt, now) ? known.until() : heardAt;
  }

  /** A wrong clock's time can be set against another of that clock, but swallows no right one. */
  private static boolean comparable(long time, long heardAt, long other, long now) {
    return !isAhead(time, heardAt) || isAhead(other, now);
  }

  private static boolean isAhead(long time, long now) {
    return time > now + MAX_AHEAD_MILLIS;
  }
}
