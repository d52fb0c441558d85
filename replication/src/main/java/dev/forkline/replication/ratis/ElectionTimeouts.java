package dev.forkline.replication.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Ratis's time-outs, with an upper end that grows while elections fail. Each vote needs a sync at
 * the candidate and one at the voter, so no fixed time-out suits every disk. A replica that knows
 * its leader keeps the short one, and notices a dead leader as quickly as ever.
 *
 * <p>The upper end also outlasts a majority's answers. Ratis ends a pre-vote by it, which raises no
 * term, and deposes a leader that has not heard a majority for so long.
 *
 * <p>The lower end stays, because Ratis reads the two ends one after the other.
 */
final class ElectionTimeouts implements DivisionProperties {
  private static final long MAX_MILLIS = 20_000;
  private static final int GROWTH = 2;

  /** Enough that most draws outlast a vote, if the other disks are like this one. */
  private static final int OWN_SYNCS = 8;

  /** Enough that most draws outlast an answer. */
  private static final int ANSWERS = 3;

  private final DivisionProperties fixed;
  private final DivisionInfo info;
  private final LongSupplier syncMillis;
  private final LongSupplier answerMillis;
  private volatile long forsakenTerm = -1;
  private long seenTerm;
  private int leaderlessTerms;

  /** The highest upper end that a running timer may have been drawn from. */
  private long highestMillis;

  ElectionTimeouts(
      RaftServer.Division division, LongSupplier syncMillis, LongSupplier answerMillis) {
    fixed = division.properties();
    info = division.getInfo();
    seenTerm = info.getCurrentTerm();
    this.syncMillis = syncMillis;
    this.answerMillis = answerMillis;
  }

  @Override
  public TimeDuration maxRpcTimeout() {
    long millis = Math.max(afterFailedElections(), ANSWERS * answerMillis.getAsLong());
    if (info.isLeader() && info.getCurrentTerm() != forsakenTerm) {
      millis = Math.max(millis, fixed.minRpcTimeoutMs() + Owner.LONGEST_ANSWER_MILLIS);
    }
    return millis > fixed.maxRpcTimeoutMs()
        ? TimeDuration.valueOf(millis, MILLISECONDS)
        : fixed.maxRpcTimeout();
  }

  /** A leader waits for a majority's answers as long as they may still come, and no longer. */
  void expectAnswers(long term, boolean mayCome) {
    forsakenTerm = mayCome ? -1 : term;
  }

  /**
   * Says once that the upper end has fallen by half, as it does when a stalled disk recovers. A
   * time-out that was drawn before is then far too long. The growth itself stays, since it may be
   * another's disk that needs it.
   */
  synchronized boolean hasShrunk() {
    long millis = afterFailedElections();
    if (millis == 0 || 2 * millis > highestMillis) {
      return false;
    }
    highestMillis = millis;
    return true;
  }

  private synchronized long afterFailedElections() {
    long term = info.getCurrentTerm();
    leaderlessTerms += term == seenTerm ? 0 : 1;
    seenTerm = term;
    if (info.getLeaderId() != null) {
      leaderlessTerms = 0;
    }
    if (leaderlessTerms == 0) {
      highestMillis = 0;
      return 0;
    }
    double grown = fixed.maxRpcTimeoutMs() * Math.pow(GROWTH, leaderlessTerms - 1);
    long millis =
        (long) Math.min(MAX_MILLIS, grown + (double) (OWN_SYNCS * syncMillis.getAsLong()));
    highestMillis = Math.max(highestMillis, millis);
    return millis;
  }

  @Override
  public TimeDuration minRpcTimeout() {
    return fixed.minRpcTimeout();
  }

  @Override
  public TimeDuration rpcSleepTime() {
    return fixed.rpcSleepTime();
  }

  @Override
  public TimeDuration rpcSlownessTimeout() {
    return fixed.rpcSlownessTimeout();
  }
}
