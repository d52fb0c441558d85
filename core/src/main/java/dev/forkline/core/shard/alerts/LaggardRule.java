package dev.forkline.core.shard.alerts;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Firing;
import org.jspecify.annotations.Nullable;

/**
 * Puts off the workflow of a new firing that may be only a lagging server's view of the last.
 *
 * <p>Alertmanager passes on whichever server of a pair spoke last. {@link FiringRule} opens a span
 * all the same, and it is owed a workflow. Only a later notice can lift that debt, so a relapse
 * that ends meanwhile, or is no longer delivered, loses nothing.
 */
final class LaggardRule {
  /** By default Prometheus scrapes, evaluates and repeats an alert this often. */
  private static final long INTERVAL_MILLIS = 60_000;

  /** Alertmanager passes a change on within this time. */
  private static final long RELAY_MILLIS = 3_000;

  /** The same, while it is retrying a delivery. */
  private static final long BUSY_RELAY_MILLIS = 15_000;

  /** What to remember, and whether that firing answers for the delivery. */
  record Verdict(Firing firing, boolean answers) {}

  private LaggardRule() {}

  static Verdict onFiring(@Nullable Firing known, Request.AlertFires notice, long now) {
    Firing next = FiringRule.onFiring(known, notice, now);
    if (known == null) {
      return new Verdict(requireNonNull(next), true);
    }
    Long seenAt = FiringRule.seenAt(notice, now);
    if (next == null) {
      boolean firesOn = known.hasEnded() && (seenAt == null || seenAt > known.until());
      return new Verdict(firesOn ? known.contradictedAt(firesOnSince(known, now)) : known, false);
    }
    Firing.Deferral wait = known.deferral();
    if (wait != null && next.deferral() != null) {
      Firing firing = reviewed(next, wait.keeping(notice.delivery()), notice, now);
      return new Verdict(firing, !wantsNews(firing, now));
    }
    if (wait != null && known.holdsDelivery()) {
      // Only the latest firing is remembered, so this one's workflow must start first.
      return new Verdict(known.deferred(wait.dueBy(now)), false);
    }
    Firing.Response earlier = known.response();
    if (earlier == null || next.response() != null) {
      return new Verdict(next, true);
    }
    Firing.Deferral begun =
        known.hasEnded()
            ? forALateEnd(known, earlier, next, seenAt)
            : forALateStart(known, earlier, next);
    return new Verdict(
        begun == null ? next : next.deferred(begun.keeping(notice.delivery())), true);
  }

  static Firing onResolved(Firing known, Request.AlertResolved notice, long now) {
    Firing next = FiringRule.onResolved(known, notice, now);
    Firing.Deferral wait = known.awaited();
    Long endsAt = notice.endsAt();
    Long startsAt = notice.startsAt();
    if (wait == null || startsAt == null || endsAt == null || !next.hasEnded()) {
      return next;
    }
    Long endsBy = wait.laggardEndsBy();
    boolean lagged = endsBy != null ? endsAt <= endsBy : spansBoth(wait, next, startsAt, endsAt);
    return lagged ? next.withWorkflows(wait.earlier(), null) : next.deferred(wait.dueBy(now));
  }

  private static boolean spansBoth(Firing.Deferral wait, Firing firing, long from, long until) {
    return from <= wait.earlierUntil() && until >= firing.startsAt();
  }

  /**
   * Alertmanager tells of an end only if it has had a 200, so the first deliveries get that. After
   * a 503 it passes other news on without waiting for its next repeat.
   */
  private static boolean wantsNews(Firing firing, long now) {
    Firing.Deferral wait = firing.awaited();
    return wait != null
        && firing.holdsDelivery()
        && wait.laggardEndsBy() == null
        && now - firing.firstHeardAt() >= BUSY_RELAY_MILLIS;
  }

  /**
   * A server that has yet to see a firing repeats the end of the last, which takes this one out of
   * Alertmanager. Its own start is then merged with nothing, until the first server speaks again.
   */
  private static Firing.@Nullable Deferral forALateStart(
      Firing open, Firing.Response earlier, Firing next) {
    long now = next.firstHeardAt();
    Long displacedAt = open.revivedAt();
    long lag = next.startsAt() - open.startsAt();
    long dueAt = Math.min(now, open.firstHeardAt() + lag) + INTERVAL_MILLIS + BUSY_RELAY_MILLIS;
    boolean fits =
        displacedAt != null
            && open.lastHeardAt() < displacedAt + BUSY_RELAY_MILLIS
            && lag <= 2 * INTERVAL_MILLIS // A scrape and an evaluation
            && next.until() - next.startsAt() < INTERVAL_MILLIS;
    return fits ? new Firing.Deferral(earlier, open.until(), null, dueAt, null) : null;
  }

  /**
   * A server that evaluates a scrape from before the end fires on. It says so once, and resolves
   * within an interval.
   */
  private static Firing.@Nullable Deferral forALateEnd(
      Firing ended, Firing.Response earlier, Firing next, @Nullable Long seenAt) {
    long now = next.firstHeardAt();
    long since = firesOnSince(ended, now);
    long lag = since - ended.lastHeardAt();
    long sighting = requireNonNullElse(seenAt, ended.until() + lag);
    boolean fits =
        next.startsAt() == ended.until() + 1
            && next.latestStartsAt() <= ended.until()
            && sighting - ended.until() < Math.min(INTERVAL_MILLIS, lag + BUSY_RELAY_MILLIS)
            && lag < INTERVAL_MILLIS + RELAY_MILLIS
            && now - since < INTERVAL_MILLIS;
    long endsBy = sighting + INTERVAL_MILLIS + RELAY_MILLIS;
    return fits
        ? new Firing.Deferral(
            earlier, ended.until(), endsBy, since + INTERVAL_MILLIS + 2 * RELAY_MILLIS, null)
        : null;
  }

  /** When the first delivery came that outlasts the end. */
  private static long firesOnSince(Firing ended, long now) {
    Long noted = ended.revivedAt();
    return noted != null && noted >= ended.lastHeardAt() ? noted : now;
  }

  /** What one more delivery shows of a deferred firing. */
  private static Firing reviewed(
      Firing firing, Firing.Deferral wait, Request.AlertFires notice, long now) {
    Long seenAt = FiringRule.seenAt(notice, now);
    Long endsBy = wait.laggardEndsBy();
    if (endsBy == null) {
      return seenAt != null
              && firing.awaited() != null
              && spansBoth(wait, firing, notice.startsAt(), seenAt)
          ? firing.withWorkflows(wait.earlier(), null)
          : firing.deferred(wait);
    }
    boolean seenAgain = seenAt != null && seenAt > endsBy - INTERVAL_MILLIS;
    boolean deliveredForAMinute = now >= wait.dueAt() - 2 * RELAY_MILLIS;
    return firing.deferred(seenAgain || deliveredForAMinute ? wait.dueBy(now) : wait);
  }
}
