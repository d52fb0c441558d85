package dev.forkline.replication.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Ratis's time-outs, with an upper end that grows while elections fail. Each vote needs a sync at
 * the candidate and two at the voter, so no fixed time-out suits every disk. A replica that knows
 * its leader keeps the short one, and notices a dead leader as quickly as ever.
 *
 * <p>The lower end stays, because Ratis reads the two ends one after the other.
 */
final class ElectionTimeouts implements DivisionProperties {
  private static final long MAX_MILLIS = 20_000;
  private static final int GROWTH = 2;

  /** Enough that most draws outlast a vote, if the other disks are like this one. */
  private static final int OWN_SYNCS = 8;

  private final DivisionProperties fixed;
  private final DivisionInfo info;
  private final LongSupplier syncMillis;
  private long seenTerm;
  private int leaderlessTerms;

  ElectionTimeouts(RaftServer.Division division, LongSupplier syncMillis) {
    fixed = division.properties();
    info = division.getInfo();
    seenTerm = info.getCurrentTerm();
    this.syncMillis = syncMillis;
  }

  @Override
  public synchronized TimeDuration maxRpcTimeout() {
    long term = info.getCurrentTerm();
    leaderlessTerms += term == seenTerm ? 0 : 1;
    seenTerm = term;
    if (info.getLeaderId() != null) {
      leaderlessTerms = 0;
    }
    if (leaderlessTerms == 0) {
      return fixed.maxRpcTimeout();
    }
    double grown = fixed.maxRpcTimeoutMs() * Math.pow(GROWTH, leaderlessTerms - 1);
    long millis =
        (long) Math.min(MAX_MILLIS, grown + (double) (OWN_SYNCS * syncMillis.getAsLong()));
    return TimeDuration.valueOf(Math.max(fixed.maxRpcTimeoutMs(), millis), MILLISECONDS);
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
