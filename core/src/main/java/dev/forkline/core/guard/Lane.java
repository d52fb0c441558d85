package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Need;
import org.jspecify.annotations.Nullable;

/** The confirmed calls that wait for one token bucket, and this node's tokens of it. */
final class Lane {
  /** The key of a tool's only lane, unless it has a bucket for each value of an argument. */
  static final String COMMON = "";

  /** A lane that is not used for this long gives its tokens back, and is then forgotten. */
  private static final long IDLE_MILLIS = 10_000;

  /** A guess that is refused asks again within this time, or not at all. */
  private static final long RARE_SPARE_MILLIS = 500;

  final WaitingCalls waiting = new WaitingCalls();
  int tokens;
  int reserve;

  /** Tokens of calls that have not left yet. To the ledger they are still held. */
  int undispatched;

  /** Whether the last report had any of those. */
  boolean toldOfUndispatched;

  final String key;
  private int returned;
  private Mail.@Nullable Unused unused;
  private long leasedAt;
  private long usedAt;
  private long guessedAt = Long.MIN_VALUE / 2;
  private long firstGuessAt;

  Lane(String key) {
    this.key = key;
  }

  void touch(long now) {
    usedAt = now;
  }

  void noteGuess(long now) {
    firstGuessAt = now - guessedAt > RARE_SPARE_MILLIS ? now : firstGuessAt;
    guessedAt = now;
  }

  /** Whether guesses have only just begun, so that spare tokens for them are on their way. */
  boolean expectsSpare(long now) {
    return now - firstGuessAt < 2 * Pacing.BUSY_MILLIS;
  }

  void giveBack(int count, long since) {
    unused =
        unused == null
            ? new Mail.Unused(count, since)
            : new Mail.Unused(unused.tokens() + count, Math.min(unused.since(), since));
  }

  /** Keeps what was given back for a later report, since the next one will not be heard. */
  void deferReturned() {
    if (returned > 0) {
      giveBack(returned, leasedAt);
      returned = 0;
    }
  }

  void dropTokens() {
    if (tokens > 0) {
      giveBack(tokens, leasedAt);
      tokens = 0;
    }
  }

  long leasedAt() {
    return leasedAt;
  }

  void take(Mail.Transfer transfer, long date) {
    leasedAt = date;
    int change = Math.max(transfer.tokens(), -tokens);
    tokens += change;
    returned += Math.max(0, -change);
    reserve = transfer.reserve();
  }

  /** Of the call that goes next. */
  long rank(long now) {
    return waiting.isEmpty() ? Long.MAX_VALUE : WaitingCalls.rank(waiting.first(now), now);
  }

  /**
   * A token that a node holds is lost if the node dies. So {@code rare} ones are held ahead of need
   * only for guesses, which cannot wait for one.
   */
  Mail.Tokens report(double weight, boolean rare, boolean withUnused, long now) {
    boolean wantsSpare = rare ? now - guessedAt <= RARE_SPARE_MILLIS : !isIdle(now);
    int[] tiers = new int[WaitingCalls.TIERS];
    waiting.count(waiting.size(), tiers, now);
    var need =
        new Need(
            undispatched,
            waiting.size(),
            rank(now),
            wantsSpare ? weight : 0,
            waiting.isEmpty() ? null : Need.ranks(tiers));
    toldOfUndispatched = undispatched > 0;
    var report =
        new Mail.Tokens(key, tokens + undispatched, returned, need, withUnused ? unused : null);
    returned = 0;
    unused = withUnused ? null : unused;
    return report;
  }

  boolean hasTokens() {
    return tokens > 0 || undispatched > 0 || returned > 0 || unused != null;
  }

  boolean isIdle(long now) {
    return !key.equals(COMMON) && waiting.isEmpty() && now - usedAt > IDLE_MILLIS;
  }
}
