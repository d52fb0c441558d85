package dev.forkline.core.sharing;

import dev.forkline.core.state.CallId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One coordinator's part in sharing, for all its shards. Thread-safe. */
public final class SharedReads {
  /** What a node keeps of replies for later reads. */
  public static final long MAX_KEPT_BYTES = 32L << 20;

  /**
   * Past this many queries, a keeper clears every node that asks. Those that nobody would call for
   * get half.
   */
  private static final int MAX_REGISTERS = 20_000;

  private static final long SWEEP_MILLIS = 1_000;

  /** How old the list of live coordinators may be. */
  private static final long ROLL_MILLIS = 100;

  /** For each other node, the pause between two announcements of milestones. */
  private static final long ANNOUNCE_MILLIS = 2;

  /** Mail to send, or to drop if there is no link. */
  public record Outgoing(String to, ShareMail mail) {}

  final String self;
  final VectorClock causes;
  final SharingPeers correspondents;
  final RecentReplies shelf;
  final Timers timers = new Timers();

  private final Supplier<List<String>> roll;
  private final Runnable onWork;
  private final Map<SharedQuery, LocalQuery> boards = new HashMap<>();
  private final Map<SharedQuery, KeptQuery> registers = new HashMap<>();
  private final Deque<ShareMail.Note> toSelf = new ArrayDeque<>();
  private final Timers.Timer sweeping = timers.new Timer(this::sweep);
  private final Timers.Timer announcing = timers.new Timer(this::announce);
  private List<Outgoing> outbox = new ArrayList<>();
  private List<String> live = List.of();
  private long rollAgainAt = Long.MIN_VALUE;
  private long announceAgainAt = Long.MIN_VALUE;
  private long promisedAt = Timers.NEVER;

  /**
   * @param life differs from 0, and from that of every other process that has had this name
   * @param roll gives the live coordinators, this one included
   * @param onWork runs under the lock, when {@link #work} is due before {@link #dueAt} last said
   */
  public SharedReads(
      String self, long life, long maxKeptBytes, Supplier<List<String>> roll, Runnable onWork) {
    this.self = self;
    this.roll = roll;
    this.onWork = onWork;
    causes = new VectorClock(self, life);
    correspondents = new SharingPeers(self);
    shelf = new RecentReplies(maxKeptBytes);
  }

  /** Names the present, so that a read can ask for a call that was ordered after it. */
  public synchronized Milestone milestone(long now) {
    Milestone reached = causes.advance();
    announcing.runBy(Math.max(now, announceAgainAt));
    finish(now);
    return reached;
  }

  /**
   * Ends a call that was {@link CallSearch#offer offered}. With no success, others must do without.
   */
  public synchronized void conclude(
      SharedQuery query, CallId call, SharedCall.@Nullable Success success, long now) {
    board(query).conclude(call, success, now);
    finish(now);
  }

  /** Whether a read anywhere may be waiting for an offered call. Ask again until it is false. */
  public synchronized boolean isAwaited(SharedQuery query, CallId call, long now) {
    board(query).disown(call, now);
    finish(now);
    LocalQuery board = boards.get(query);
    return board != null && board.knows(call);
  }

  /** {@code now} must have been read after the mail arrived. */
  public synchronized void receive(String from, ShareMail mail, long now) {
    correspondents.heard(from, mail, now);
    causes.hear(from, mail.sender());
    boolean hasTimes =
        mail.note() instanceof ShareMail.Offered || mail.note() instanceof ShareMail.Relayed;
    if (!hasTimes || mail.receiversLife() == causes.own().life()) {
      read(from, mail.note(), now);
    }
    finish(now);
  }

  /** Does what is due, and hands over the mail. */
  public synchronized List<Outgoing> work(long now) {
    promisedAt = Long.MIN_VALUE;
    timers.runDue(now);
    finish(now);
    List<Outgoing> taken = outbox;
    outbox = new ArrayList<>();
    return taken;
  }

  /** When {@link #work} is next due; {@code Long.MAX_VALUE} for never. Ask after each of those. */
  public synchronized long dueAt(long now) {
    promisedAt = outbox.isEmpty() ? timers.nextAt() : now;
    return promisedAt;
  }

  /** The queries that reads at this node want or offer. */
  public synchronized int queries() {
    return boards.size();
  }

  public synchronized long keptBytes() {
    return shelf.bytes();
  }

  private void read(String from, ShareMail.Note note, long now) {
    switch (note) {
      case ShareMail.Advanced() -> {}
      case ShareMail.Sought sought ->
          register(sought.query(), sought.wouldCall() ? MAX_REGISTERS : MAX_REGISTERS / 2)
              .onSought(from, sought, now);
      case ShareMail.Declined(var query) -> register(query).onDeclined(from, now);
      case ShareMail.Offered(var query, var call) -> register(query).onOffered(call, now);
      case ShareMail.Withdrawn(var query, var call) -> register(query).onWithdrawn(call, now);
      case ShareMail.Unwanted(var query, var call) -> register(query).onUnwanted(from, call, now);
      case ShareMail.Relayed(var query, var call) -> board(query).onRelayed(from, call, now);
      case ShareMail.Voided(var query, var call) -> board(query).onVoided(call, now);
      case ShareMail.Cleared(var query, var heard) -> {
        heard.forEach(causes::hear);
        board(query).onCleared(from, now);
      }
    }
  }

  LocalQuery board(SharedQuery query) {
    return boards.computeIfAbsent(query, _ -> new LocalQuery(this, query));
  }

  private KeptQuery register(SharedQuery query) {
    return register(query, MAX_REGISTERS);
  }

  /** Past the bound it serves one message, and is then dropped. */
  private KeptQuery register(SharedQuery query, int bound) {
    KeptQuery known = registers.get(query);
    KeptQuery register = known != null ? known : new KeptQuery(this, query);
    if (registers.size() < bound) {
      registers.put(query, register);
    }
    return register;
  }

  boolean keeps(SharedQuery query, KeptQuery register) {
    return register.equals(registers.get(query));
  }

  void discard(SharedQuery query, LocalQuery idle) {
    boards.remove(query, idle);
  }

  void discard(SharedQuery query, KeptQuery idle) {
    registers.remove(query, idle);
  }

  String keeperOf(SharedQuery query, long now) {
    return correspondents.keeperOf(query, live(now), now);
  }

  boolean isLive(String node, long now) {
    return live(now).contains(node);
  }

  private List<String> live(long now) {
    if (now >= rollAgainAt) {
      rollAgainAt = now + ROLL_MILLIS;
      List<String> latest = roll.get();
      if (!latest.containsAll(live)) {
        causes.forgetAllBut(latest);
        correspondents.forgetAllBut(latest);
      }
      live = latest;
    }
    return live;
  }

  void send(String to, ShareMail.Note note, long now) {
    if (to.equals(self)) {
      toSelf.add(note);
    } else {
      outbox.add(
          new Outgoing(to, new ShareMail(causes.own(), now, correspondents.lifeOf(to), note)));
    }
  }

  void sendCall(String to, SharedCall call, Function<SharedCall, ShareMail.Note> note, long now) {
    SharedCall theirs = correspondents.inTimeOf(to, call);
    if (theirs != null) {
      send(to, note.apply(theirs), now);
    }
  }

  /** Ends every entry from outside. Mail to itself waits until now, so no method is re-entered. */
  void finish(long now) {
    for (ShareMail.Note note = toSelf.poll(); note != null; note = toSelf.poll()) {
      read(self, note, now);
    }
    if (shelf.bytes() > 0) {
      sweeping.runBy(now + SWEEP_MILLIS);
    }
    if ((outbox.isEmpty() ? timers.nextAt() : now) < promisedAt) {
      promisedAt = Long.MIN_VALUE;
      onWork.run();
    }
  }

  private void sweep(long now) {
    shelf.sweep(now);
  }

  private void announce(long now) {
    List<String> others = live(now).stream().filter(node -> !node.equals(self)).toList();
    others.forEach(node -> send(node, new ShareMail.Advanced(), now));
    announceAgainAt = now + ANNOUNCE_MILLIS * others.size();
  }
}
