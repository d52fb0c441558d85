package dev.forkline.replication.host;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.forkline.replication.Member;
import dev.forkline.replication.disk.Mark;
import dev.forkline.replication.recovery.KnownMarks;
import dev.forkline.replication.recovery.MarkStamp;
import dev.forkline.replication.recovery.Standing;
import dev.forkline.replication.recovery.Trust;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one incarnation says and hears about marks. {@link KnownMarks} has the rules. */
final class MarkExchange {
  private static final Logger LOG = LoggerFactory.getLogger(MarkExchange.class);
  private static final long EVERY_NANOS = SECONDS.toNanos(10);

  private final Mark mark;
  private final GroupCalls peers;
  private final KnownMarks known = new KnownMarks();

  /** By the peer that gave it. */
  private final Map<String, Long> tickets = new ConcurrentHashMap<>();

  private final Map<String, Long> lastTried = new ConcurrentHashMap<>();

  /**
   * A second check-in would get a new ticket and void the first's, over and over on a slow line.
   */
  private final Set<String> beingTold = ConcurrentHashMap.newKeySet();

  private int repeatsLeft = 5;

  MarkExchange(Mark mark, GroupCalls peers) {
    this.mark = mark;
    this.peers = peers;
  }

  /** The mark's bound, if those who confirm it are a majority with this replica. */
  Optional<Trust.Bound> prove(Standing own, Collection<Member> others, Predicate<String> counts)
      throws InterruptedException {
    List<Standing> confirming =
        show(own, others).stream()
            .filter(Message.Report.class::isInstance)
            .map(reply -> ((Message.Report) reply).standing())
            .filter(peer -> counts.test(peer.id()))
            .toList();
    List<String> ids = confirming.stream().map(Standing::id).toList();
    boolean proven =
        !ids.isEmpty()
            && confirming.stream()
                .allMatch(
                    peer -> peer.roster().quorum(id -> id.equals(own.id()) || ids.contains(id)));
    Trust.Bound left = mark.bound();
    return proven
        ? Optional.of(new Trust.Bound(Math.max(left.term(), own.term()), left.owed()))
        : Optional.empty();
  }

  /**
   * A start that asks a peer before that has seen its mark, and then dies, voids the mark. A cold
   * process is slow to be heard, so at first it shows the mark again rather than go on to ask.
   */
  private List<Message.Reply> show(Standing own, Collection<Member> others)
      throws InterruptedException {
    while (true) {
      Optional<MarkStamp> stamp = mark.lastStamp(System.nanoTime());
      if (stamp.isEmpty()) {
        return List.of();
      }
      List<Message.Reply> replies = peers.callAll(others, new Message.ShowMark(own, stamp.get()));
      boolean heard = !replies.isEmpty() && !replies.contains(new Message.Busy());
      if (heard || repeatsLeft == 0) {
        return replies;
      }
      repeatsLeft--;
    }
  }

  /** The peers that have not been told of the mark lately. */
  List<Member> due(List<Member> others) {
    long now = System.nanoTime();
    lastTried.values().removeIf(tried -> now - tried > EVERY_NANOS);
    return others.stream()
        .filter(peer -> !lastTried.containsKey(peer.id()) && !beingTold.contains(peer.id()))
        .toList();
  }

  MarkStamp nextStamp() throws IOException {
    return mark.nextStamp(System.nanoTime());
  }

  /** Only if the replica was whole, with settled members, after it had taken the stamp. */
  void checkIn(Standing own, List<Member> due, MarkStamp stamp) {
    for (Member peer : due) {
      if (beingTold.add(peer.id())) {
        lastTried.put(peer.id(), stamp.nanos());
        Thread.ofPlatform().daemon().name("check-in").start(() -> checkIn(own, peer, stamp));
      }
    }
  }

  private void checkIn(Standing own, Member peer, MarkStamp stamp) {
    try {
      long held = tickets.getOrDefault(peer.id(), 0L);
      Message.Reply reply = peers.call(peer, new Message.CheckIn(own, held, stamp));
      if (reply instanceof Message.Ticket(_, long number)) {
        tickets.put(peer.id(), number);
        reply = peers.call(peer, new Message.CheckIn(own, number, stamp));
      }
      if (!(reply instanceof Message.Done || reply instanceof Message.Absent)) {
        lastTried.remove(peer.id());
      }
    } catch (IOException e) {
      LOG.trace("{} has not heard of the mark of group {}", peer.id(), peers.group(), e);
    } finally {
      beingTold.remove(peer.id());
    }
  }

  /** Only for a whole replica whose members are settled. */
  Message.Reply onCheckIn(Message.CheckIn in, Standing own) {
    if (!in.from().roster().equals(own.roster())) {
      return new Message.Busy();
    }
    if (known.checkIn(in.from(), in.ticket(), in.stamp(), System.nanoTime())) {
      return new Message.Done();
    }
    long ticket = ThreadLocalRandom.current().nextLong();
    known.giveTicket(in.from(), ticket);
    lastTried.remove(in.from().id()); // If it has restarted, it has forgotten our mark.
    return new Message.Ticket(own, ticket);
  }

  Message.Reply onShow(Message.ShowMark shown, Standing own) {
    if (known.confirm(shown.from(), shown.stamp(), System.nanoTime())) {
      return own.whole() ? new Message.Report(own) : new Message.Recovering();
    }
    return known.isOnlyLate(shown.from(), shown.stamp())
        ? new Message.Busy()
        : new Message.Recovering();
  }

  void askedBy(Standing asker) {
    known.askedBy(asker);
  }

  /** Call this before an entry or a snapshot that may change the members is sent or taken. */
  void membersMayChange() throws IOException {
    mark.rename();
    known.forgetAll();
    tickets.clear(); // A peer that is asked for a ticket tells of its own mark again at once.
    lastTried.clear();
  }
}
