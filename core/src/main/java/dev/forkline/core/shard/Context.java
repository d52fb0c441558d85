package dev.forkline.core.shard;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.guard.CallGate;
import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.Write;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.expression.Dialect;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What every part of one leader shares: its node, its journal, the time, and its effects. */
final class Context {
  private static final long CALLS_PER_MILLI = 1024;

  final ShardTerm seat;
  final Store store;
  final NodePorts node;
  final PendingFacts pendingFacts = new PendingFacts();
  final Alarms alarms = new Alarms();

  /** Every lease that has not ended. One can outlive the write or the step that it was for. */
  final Set<AttemptPermit> leases = new LinkedHashSet<>();

  final ShardMail keyLinks;
  final Allowances allowances;
  final TenantScheduler scheduler;
  final StepRooms rooms;
  final ArgsPortions args;
  final Sharers sharers = new Sharers(this);

  private final Deque<Runnable> chores = new ArrayDeque<>();
  private final Map<Long, Ticket> tickets = new LinkedHashMap<>();
  private final Map<Long, Runnable> afterAside = new HashMap<>();
  private List<Effect> effects = new ArrayList<>();
  private final long seatedAt;
  private long now;
  private long numbers;

  /**
   * It starts from the clock, since a term alone does not name one leader: a shard that resumes
   * from an older replica uses terms again, while its workers still hold their calls.
   */
  private long calls;

  Context(ShardTerm seat, Store store, NodePorts node, long now) {
    this.seat = seat;
    this.store = store;
    this.node = node;
    this.now = now;
    seatedAt = now;
    calls = now * CALLS_PER_MILLI;
    allowances = new Allowances(this);
    keyLinks = new ShardMail(this);
    scheduler = new TenantScheduler(this);
    rooms = new StepRooms(this);
    args = new ArgsPortions(this);
  }

  long now() {
    return now;
  }

  void advanceTo(long time) {
    now = Math.max(now, time);
  }

  /** When a timer that was set at {@code since} is surely over, whichever leader set it. */
  long endOf(long since, long until) {
    return until == Alarms.NEVER ? until : until + skewAt(since);
  }

  /** How far this clock may be from the one that gave this shard's log that time. */
  long skewAt(long loggedAt) {
    boolean maybeInherited = seat.term() > 1 && loggedAt <= seatedAt + seat.skewMillis();
    return maybeInherited ? seat.skewMillis() : 0;
  }

  CallId nextCall() {
    return new CallId(seat.shard(), seat.term(), calls++);
  }

  /** For an {@link Event.Admitted}. */
  long nextTicket() {
    return numbers++;
  }

  /** A name that no leader of this shard has given before. */
  String nextName() {
    return Long.toString(now, 36) + "-" + seat.term() + "-" + numbers++;
  }

  void emit(Effect effect) {
    effects.add(effect);
  }

  void send(WorkerId worker, ToWorker message) {
    emit(new Effect.Send(worker, message));
  }

  /** {@link Alarms#NEVER} if {@code allowedMillis} is 0. */
  long deadline(Submission workflow, long allowedMillis) {
    long startedAt = workflow.startedAt();
    return allowedMillis > 0 ? endOf(startedAt, startedAt + allowedMillis) : Alarms.NEVER;
  }

  /** Tells a shard something about a key, once the facts that it rests on are committed. */
  void tell(int shard, KeyId key, KeyMessage message) {
    pendingFacts.then(key.namespace(), () -> keyLinks.send(shard, message));
  }

  void tellKeyShard(KeyId key, KeyMessage message) {
    tell(key.shard(seat.shards()), key, message);
  }

  /**
   * Runs a chore before this event is over, but not inside the code that asks for it. One event can
   * move more writes than a log entry holds, so a batch may end after any chore.
   */
  void soon(Runnable chore) {
    chores.add(chore);
  }

  void runChores() {
    for (Runnable chore = chores.poll(); chore != null; chore = chores.poll()) {
      chore.run();
      pendingFacts.boundary();
    }
  }

  /** Has another thread run {@code job}, and runs {@code then} in a later event. */
  void aside(String namespace, Runnable job, Runnable then) {
    long ticket = numbers++;
    afterAside.put(ticket, then);
    node.timeshare()
        .aside(
            namespace,
            () -> {
              job.run();
              node.post().accept(new Event.RanAside(ticket));
            });
  }

  void ranAside(long ticket) {
    Objects.requireNonNull(afterAside.remove(ticket)).run();
  }

  List<Effect> takeEffects() {
    List<Effect> taken = effects;
    effects = new ArrayList<>();
    return taken;
  }

  /** Whether an operator holds this write. */
  boolean holds(Write.Order order, Tool tool) {
    return node.catalog().holds(order.id().workflow().namespace(), order.runbook(), tool.name());
  }

  /** Whether every node reads what only this format has. */
  boolean hasFormat(int format) {
    return node.catalog().format() >= format;
  }

  /** The {@link Submission#rules} of a workflow that is submitted now. */
  @Nullable Integer newestRules() {
    return hasFormat(Formats.THIRD) ? Dialect.REVISED.rules() : null;
  }

  /** Null unless the cluster was founded from a backup. */
  @Nullable String restoreId() {
    Restore restore = node.catalog().restore();
    return restore == null ? null : restore.id();
  }

  /** Whether a workflow or a write with this mark is beyond the reach of a backup's cluster. */
  boolean isCleared(@Nullable String clearedFor) {
    return Objects.equals(clearedFor, restoreId());
  }

  /** Queues for a confirmed call. If the permit is not granted at once, {@code onGrant} follows. */
  Ticket queue(CallGate.Target target, long workflowStartedAt, Runnable onGrant) {
    long number = nextTicket();
    Runnable wake = () -> node.post().accept(new Event.Admitted(number));
    var ticket =
        new Ticket(number, node.gate().confirmed(target, workflowStartedAt, wake, now), onGrant);
    tickets.put(number, ticket);
    return ticket;
  }

  void admitted(long number) {
    Ticket ticket = tickets.get(number);
    if (ticket != null) {
      ticket.onGrant.run();
    } else {
      rooms.admitted(number);
      args.admitted(number);
    }
  }

  /**
   * Gives back all that is held of the gate and the room, also by parts that a bug has left half
   * made.
   */
  void leaveGate() {
    endLeases();
    rooms.closeAll();
    args.closeAll();
    List.copyOf(tickets.values()).forEach(Ticket::giveUp);
    sharers.closeAll();
    node.gate().resigned(seat.shard(), now);
  }

  void endLeases() {
    List.copyOf(leases)
        .forEach(lease -> lease.end(lease.undispatched ? new Outcome.NotSent() : null, 0));
  }

  /** A place in the gate's queue, until it is used or given up. */
  final class Ticket {
    private final long number;
    private final CallGate.Permit permit;
    private final Runnable onGrant;

    private Ticket(long number, CallGate.Permit permit, Runnable onGrant) {
      this.number = number;
      this.permit = permit;
      this.onGrant = onGrant;
    }

    boolean isGranted() {
      return permit.isGranted();
    }

    CallGate.Permit use() {
      tickets.remove(number);
      return permit;
    }

    void giveUp() {
      use().end(new Outcome.NotSent(), 0, now);
    }
  }
}
