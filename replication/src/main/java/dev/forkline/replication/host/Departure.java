package dev.forkline.replication.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.forkline.replication.GroupStatus.Role;
import dev.forkline.replication.Member;
import dev.forkline.replication.ratis.Engine;
import dev.forkline.replication.recovery.Farewell;
import dev.forkline.replication.recovery.Roster;
import dev.forkline.replication.recovery.Standing;
import dev.forkline.replication.recovery.Trust;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/**
 * Leaves a {@link Farewell} with other replicas as this one stops. If that fails, it just stops.
 */
final class Departure {
  private static final int MAX_TRIES = 4;
  private static final long PAUSE_MILLIS = 100;
  private static final long STEP_DOWN_NANOS = SECONDS.toNanos(1);

  private static final long CHANGE_NANOS = SECONDS.toNanos(3);

  private Departure() {}

  static void leave(TrustFilter trustFilter, GroupCalls peers)
      throws IOException, InterruptedException {
    if (trustFilter.trust() instanceof Trust.Whole) {
      seeAnyChangeThrough(trustFilter, peers);
    }
    if (!trustFilter.shut() || !becomesFollower(trustFilter.engine())) {
      return;
    }
    Standing own = trustFilter.standing();
    // On a busy machine, the keeper may be slow to answer, or still be taking over the lead.
    for (int tries = 0; tries < MAX_TRIES && !leave(own, peers); tries++) {
      MILLISECONDS.sleep(PAUSE_MILLIS);
    }
  }

  /** Once the leader has heard this, it begins no change of members that needs this replica. */
  private static void seeAnyChangeThrough(TrustFilter trustFilter, GroupCalls peers)
      throws InterruptedException {
    trustFilter.announceLeaving();
    long due = System.nanoTime() + CHANGE_NANOS;
    while (isChanging(trustFilter.standing(), peers) && due - System.nanoTime() > 0) {
      MILLISECONDS.sleep(PAUSE_MILLIS);
    }
  }

  private static boolean isChanging(Standing own, GroupCalls peers) throws InterruptedException {
    List<Message.Reply> replies = peers.callAll(othersThan(own), new Message.Leaving(own));
    Roster roster = own.roster();
    // A member that has been dropped may never hear of it, and nobody waits for that one.
    boolean stays = roster.current().stream().anyMatch(member -> member.id().equals(own.id()));
    return (stays && !roster.previous().isEmpty())
        || replies.stream()
            .anyMatch(
                reply ->
                    reply instanceof Message.Busy
                        || (reply instanceof Message.Ticket(Standing other, _)
                            && other.leads()
                            && other.roster().includes(own.id())
                            && !(other.roster().previous().isEmpty()
                                && other.roster().equals(own.roster()))));
  }

  private static List<Member> othersThan(Standing own) {
    return own.roster().all().stream().filter(member -> !member.id().equals(own.id())).toList();
  }

  private static boolean leave(Standing own, GroupCalls peers) throws InterruptedException {
    var others = new ArrayList<>(othersThan(own));
    var tickets = new HashMap<String, Long>();
    var willing = new ArrayList<Standing>();
    for (Message.Reply reply : peers.callAll(others, new Message.Leaving(own))) {
      if (reply instanceof Message.Ticket(Standing keeper, long number)) {
        tickets.put(keeper.id(), number);
        willing.add(keeper);
      }
    }
    List<String> keepers = Farewell.keepers(own, willing);
    if (keepers.isEmpty()) {
      return others.isEmpty();
    }
    var farewell = new Farewell(own.incarnation(), own.term(), own.last(), keepers);
    others.removeIf(member -> !keepers.contains(member.id()));
    peers.callAll(others, new Message.Leave(own.id(), farewell, tickets));
    return true; // Even if no answer came: a second farewell, with other keepers, would be unsafe.
  }

  /** A leader's log can still grow, and a candidate may yet become one. */
  private static boolean becomesFollower(Engine engine) throws IOException, InterruptedException {
    long due = System.nanoTime() + STEP_DOWN_NANOS;
    while (engine.role() != Role.FOLLOWER) {
      if (due - System.nanoTime() < 0) {
        return false;
      }
      if (engine.role() == Role.LEADER) {
        var _ = engine.handOver(null);
      }
      MILLISECONDS.sleep(10);
    }
    return true;
  }
}
