package dev.forkline.core.guard;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Lets a ledger lend only tokens that its log has counted as spent. So neither a keeper that has
 * been deposed, nor the next one, nor a restart of every node can make a token twice.
 *
 * <p>Each rare token is logged. For any other tool the log says until when this keeper may lend,
 * and the next one takes every bucket to be empty then.
 */
final class TokenLog {
  /** In the log, it stands for all of a tool's buckets. */
  static final String EVERY = "*";

  /** The furthest that the log runs ahead of the buckets, with the clocks' difference. */
  static final long AHEAD_MILLIS = 5_000;

  private static final long SHORTEST_LEAVE_MILLIS = 400;
  private static final long LONGEST_LEAVE_MILLIS = 4_000;

  /** How far the log runs ahead of a bucket, so that not every round needs an entry. */
  private static final long SLACK_MILLIS = 1_000;

  /**
   * The same while a token is lent. It keeps its bucket from filling until its call leaves, which
   * waits for a commit if it is a write, and the next keeper cannot learn when that was.
   */
  static final long LENT_SLACK_MILLIS = Pacing.LEASE_MILLIS;

  private record Entry(Map<String, Integer> tokens, long leaveUntil) {}

  private final ToolId tool;
  private final SeatLog log;
  private final Runnable wake;
  private Map<String, Long> logged;
  private @Nullable PendingLogWrite<Entry> inFlight;
  private long leaveUntil;
  private long provenUntil;
  private long leaveMillis = SHORTEST_LEAVE_MILLIS;

  // Of one round of sharing.
  private final Map<String, Integer> cleared = new TreeMap<>();
  private final Map<String, Integer> lacking = new TreeMap<>();
  private boolean asked;

  TokenLog(ToolId tool, SeatLog log, Runnable wake, long now) {
    provenUntil = now; // Nothing is lent before a round that is asked for later has committed.
    this.tool = tool;
    this.log = log;
    this.wake = wake;
    logged = log.refills(tool);
  }

  Map<String, Long> logged() {
    return logged;
  }

  /** When the log has all buckets full, or 0. The quota may have been lowered since. */
  long everyFullAt(Quota quota, long now) {
    return quota.rate() == 0
        ? 0
        : Math.min(
            logged.getOrDefault(EVERY, 0L), now + AHEAD_MILLIS + quota.millisToEarn(quota.burst()));
  }

  /**
   * The date of a lease with tokens: no next keeper can have counted them as spent before this. A
   * keeper that wakes from a pause does not know that it is deposed, so that is not the present.
   */
  long dateOfTokens(long now) {
    return Math.min(now, provenUntil);
  }

  boolean hasNews() {
    return inFlight != null && inFlight.isDone();
  }

  /** Begins a round of sharing. */
  void begin(long now) {
    cleared.clear();
    lacking.clear();
    asked = false;
    if (inFlight != null && inFlight.isDone()) {
      cleared.putAll(inFlight.what.tokens());
      leaveUntil = inFlight.what.leaveUntil();
      provenUntil = Math.max(inFlight.askedAt, leaveUntil);
      // Or leave from a slow log would always have run out on arrival.
      leaveMillis =
          Math.clamp(3 * (now - inFlight.askedAt), SHORTEST_LEAVE_MILLIS, LONGEST_LEAVE_MILLIS);
      inFlight = null;
    }
  }

  /** How many of the {@code wanted} may be lent now, from a bucket with so many {@code free}. */
  int take(String key, int wanted, int free, Quota quota, long now) {
    asked = true;
    if (!quota.hasRareTokens()) {
      // Past the longest leave, a log that is this slow holds the calls back by itself.
      return now <= leaveUntil || !cleared.isEmpty() ? wanted : 0;
    }
    int taken = Math.min(wanted, cleared.getOrDefault(key, 0));
    cleared.merge(key, -taken, Integer::sum);
    lacking.put(key, Math.min(free - taken, lacking.getOrDefault(key, 0) + wanted - taken));
    return taken;
  }

  /**
   * Ends the round. {@code fullAt} has each bucket, as if all that is lent were spent, and {@code
   * isHeld} says whether a node holds a token of it.
   */
  void end(Map<String, Long> fullAt, Predicate<String> isHeld, Quota quota, long now) {
    if (inFlight != null || quota.rate() == 0) {
      return;
    }
    boolean aging = now > provenUntil + AHEAD_MILLIS;
    boolean renews = aging && fullAt.keySet().stream().anyMatch(isHeld);
    if (quota.hasRareTokens()) {
      logEach(fullAt, isHeld, renews, quota, now);
      return;
    }
    boolean lent = fullAt.values().stream().anyMatch(at -> at > now);
    if (renews
        || (asked && now > leaveUntil - leaveMillis / 2)
        || (lent && now > leaveUntil + AHEAD_MILLIS)) {
      long until = now + leaveMillis;
      long full = Math.max(until + quota.millisToEarn(quota.burst()), everyFullAt(quota, now));
      send(Map.of(EVERY, full), new Entry(Map.of(EVERY, 1), until), now);
    }
  }

  private void logEach(
      Map<String, Long> fullAt, Predicate<String> isHeld, boolean renews, Quota quota, long now) {
    lacking.values().removeIf(tokens -> tokens <= 0);
    var wanted = new TreeMap<String, Long>();
    fullAt.forEach(
        (key, at) -> wanted.put(key, at + quota.millisToEarn(lacking.getOrDefault(key, 0))));
    wanted.values().removeIf(at -> at <= now);
    wanted.replaceAll(
        (key, at) -> lacking.containsKey(key) || isHeld.test(key) ? at + LENT_SLACK_MILLIS : at);
    ToLongFunction<String> ahead =
        key -> Math.max(now, logged.getOrDefault(key, now)) - wanted.getOrDefault(key, now);
    boolean behind = wanted.keySet().stream().anyMatch(key -> ahead.applyAsLong(key) < 0);
    boolean givenBack =
        logged.keySet().stream().anyMatch(key -> ahead.applyAsLong(key) > 2 * SLACK_MILLIS);
    if (renews || !lacking.isEmpty() || behind || givenBack) {
      wanted.replaceAll((_, at) -> at + SLACK_MILLIS);
      send(wanted, new Entry(new TreeMap<>(lacking), 0), now);
    }
  }

  private void send(Map<String, Long> fullAt, Entry entry, long now) {
    logged = fullAt;
    inFlight = new PendingLogWrite<>(entry, now, wake);
    log.record(tool, fullAt, inFlight);
  }

  /** Every bucket is full, and no token is lent. */
  void close() {
    if (!logged.isEmpty()) {
      log.record(tool, Map.of(), () -> {});
    }
  }

  /** The seat is lost. Gives back the tokens that were logged and never lent. */
  void abandon(ToolGate local) {
    PendingLogWrite<Entry> last = inFlight;
    if (last != null && last.isDone() && last.what.leaveUntil() == 0) {
      last.what.tokens().forEach((key, tokens) -> local.giveBack(key, tokens, last.askedAt));
    }
  }
}
