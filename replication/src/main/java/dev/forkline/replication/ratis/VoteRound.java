package dev.forkline.replication.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.util.TimeDuration;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * One round of pre-votes or votes. While nobody has refused, it outlasts its time-out: a new round
 * would only throw away the answers that are on their way.
 */
final class VoteRound {
  private static final long LOOK_NANOS = MILLISECONDS.toNanos(25);

  /** A voter may be saving the term when it is asked, and then has to save its vote. */
  private static final int SYNCS_OF_A_VOTER = 2;

  private static final long LONGEST_SYNC_MILLIS = 8_000;

  private final long longerMillis;
  private final Set<Thread> asking = new HashSet<>();
  private volatile boolean refused;
  private boolean over;

  /** The voters' disks are taken to be as slow as this one has just been. */
  VoteRound(long syncMillis) {
    longerMillis =
        Owner.LONGEST_ANSWER_MILLIS + SYNCS_OF_A_VOTER * Math.min(syncMillis, LONGEST_SYNC_MILLIS);
  }

  /** Takes the time-out that Ratis has drawn, and gives the one that it is to use. */
  TimeDuration stretch(TimeDuration usual, CheckedSupplier<Boolean, IOException> stands) {
    long due = System.nanoTime() + usual.toLong(NANOSECONDS);
    Thread.ofPlatform().daemon().name("vote-round").start(() -> watch(due, stands));
    return usual.add(longerMillis, MILLISECONDS);
  }

  /** A candidate that has heard of a leader takes its entries only once the round has ended. */
  private void watch(long due, CheckedSupplier<Boolean, IOException> stands) {
    long longer = MILLISECONDS.toNanos(longerMillis);
    try {
      while (System.nanoTime() - due < (refused ? 0 : longer) && stands.get()) {
        LockSupport.parkNanos(LOOK_NANOS);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      end();
    }
  }

  RequestVoteReplyProto ask(CheckedSupplier<RequestVoteReplyProto, Throwable> voter)
      throws Throwable {
    enter();
    try {
      RequestVoteReplyProto reply = voter.get();
      if (!reply.getServerReply().getSuccess()) {
        refused = true;
      }
      return reply;
    } finally {
      leave();
    }
  }

  private synchronized void enter() throws InterruptedIOException {
    if (over) {
      throw new InterruptedIOException("the round is over");
    }
    asking.add(Thread.currentThread());
  }

  private synchronized void leave() {
    asking.remove(Thread.currentThread());
  }

  /** As Ratis does when it ends a round itself. The threads serve this round alone. */
  private synchronized void end() {
    over = true;
    asking.forEach(Thread::interrupt);
  }
}
