package dev.forkline.replication.host;

import dev.forkline.replication.recovery.Roster;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CountDownLatch;

/**
 * The first majority that voted for this replica in one term.
 *
 * <p>Among five, a voter could vote, lose its disk, and recover from three that have not yet heard
 * of the election; one of those could then complete the majority with a vote that is forgotten. So
 * once a majority has voted, its members are asked again, and count only if none has restarted.
 */
final class Campaign {
  private final long term;
  private final Roster roster;
  private final Set<String> voters = new HashSet<>();
  private final CountDownLatch won = new CountDownLatch(1);

  Campaign(long term, Roster roster, String candidate) {
    this.term = term;
    this.roster = roster;
    voters.add(candidate);
  }

  long term() {
    return term;
  }

  /** Waits for a majority, and returns its size, or 0 if this voter came too late to be in it. */
  int join(String voter) throws InterruptedException {
    synchronized (this) {
      if (won.getCount() == 0) {
        return 0;
      }
      voters.add(voter);
      if (roster.quorum(voters::contains)) {
        won.countDown();
      }
    }
    won.await(); // Ratis interrupts this thread when it gives the election up.
    return voters.size();
  }
}
