package dev.forkline.replication.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.replication.Member;
import dev.forkline.replication.ratis.Lull;
import dev.forkline.replication.wire.Message;
import dev.forkline.replication.wire.ReplicaNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends each peer one heartbeat for all the groups that this node leads and that are in a {@link
 * Lull} with it. A peer has a thread of its own while there are any, so a dead one delays no other.
 */
final class SharedHeartbeats {
  private static final long ANSWER_MILLIS = 2_000;

  private record Entry(Lull lull, Message.Unchanged claim) {}

  private final ReplicaNetwork network;
  private final long everyNanos;
  private final Map<Member, List<Entry>> byPeer = new HashMap<>();

  SharedHeartbeats(long electionMillis, ReplicaNetwork network) {
    this.network = network;
    everyNanos = MILLISECONDS.toNanos(electionMillis) / 3;
  }

  synchronized void add(int group, Lull lull) {
    byPeer.computeIfAbsent(lull.follower(), this::start).add(new Entry(lull, lull.claim(group)));
  }

  private List<Entry> start(Member peer) {
    var entries = new ArrayList<Entry>();
    Thread.ofPlatform().daemon().name("replication-beats").start(() -> beat(peer, entries));
    return entries;
  }

  private void beat(Member peer, List<Entry> entries) {
    long due = System.nanoTime() + everyNanos;
    for (long usedAt = due; !retires(peer, entries, usedAt); ) {
      LockSupport.parkNanos(due - System.nanoTime());
      due = System.nanoTime() + everyNanos;
      List<Entry> lasting = lasting(entries);
      if (!lasting.isEmpty()) {
        usedAt = due;
        send(peer, lasting);
      }
    }
  }

  private synchronized List<Entry> lasting(List<Entry> entries) {
    entries.removeIf(entry -> entry.lull().isOver());
    return List.copyOf(entries);
  }

  /** Not at once, or a group that has an entry now and then would start a thread for each. */
  private synchronized boolean retires(Member peer, List<Entry> entries, long usedAt) {
    return entries.isEmpty()
        && System.nanoTime() - usedAt > MILLISECONDS.toNanos(ANSWER_MILLIS)
        && byPeer.remove(peer) != null;
  }

  private void send(Member peer, List<Entry> entries) {
    BitSet agreed = ask(peer, entries);
    for (int i = 0; i < entries.size(); i++) {
      if (agreed.get(i)) {
        entries.get(i).lull().heard();
      } else {
        entries.get(i).lull().end();
      }
    }
  }

  private BitSet ask(Member peer, List<Entry> entries) {
    var claims = new ArrayList<Message.Unchanged>(entries.size());
    entries.forEach(entry -> claims.add(entry.claim()));
    try {
      var request = new Message.Heartbeats(claims);
      return network.call(peer, claims.getFirst().group(), request, ANSWER_MILLIS)
              instanceof Message.Agreed(BitSet places)
          ? places
          : new BitSet();
    } catch (IOException eachGroupReportsIt) {
      return new BitSet();
    }
  }
}
