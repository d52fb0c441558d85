package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Need;
import org.jspecify.annotations.Nullable;

/** The confirmed calls that wait for one token bucket, and this node's tokens of it. */
final class Lane {
  /** The key of a tool's only lane, unless it has a bucket for each value of an argument. */
  static final String COMMON = "";

  /** A lane that is not used for this long gives its tokens back, and is then forgotten. */
  private static final long IDLE_MILLIS = 10_000;

  final WaitingCalls waiting = new WaitingCalls();
  int tokens;
  int reserve;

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
    firstGuessAt = now - guessedAt > IDLE_MILLIS ? now : firstGuessAt;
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

  void take(Mail.Transfer transfer, long now) {
    leasedAt = now;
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
   * A token that a node holds is lost if the node dies, and may be if the keeper changes. So {@code
   * rare} ones are held ahead of need only for guesses, which cannot wait for one.
   */
  Mail.Tokens report(double weight, boolean rare, boolean withUnused, long now) {
    boolean wantsSpare = rare ? now - guessedAt <= IDLE_MILLIS : !isIdle(now);
    var need = new Need(0, waiting.size(), rank(now), wantsSpare ? weight : 0);
    var report = new Mail.Tokens(key, tokens, returned, need, withUnused ? unused : null);
    returned = 0;
    unused = withUnused ? null : unused;
    return report;
  }

  boolean hasTokens() {
    return tokens > 0 || returned > 0 || unused != null;
  }

  boolean isIdle(long now) {
    return !key.equals(COMMON) && waiting.isEmpty() && now - usedAt > IDLE_MILLIS;
  }
}
