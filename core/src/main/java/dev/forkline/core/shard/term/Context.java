package dev.forkline.core.shard.term;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.Event;
import dev.forkline.core.shard.NodePorts;
import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.Write;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What every part of one leader shares: its node, its log, the time, and its effects. */
public final class Context {
  private static final long CALLS_PER_MILLI = 1024;

  public final ShardTerm seat;
  public final Store store;
  public final NodePorts node;
  public final PendingFacts pendingFacts = new PendingFacts();
  public final Alarms alarms = new Alarms();

  private final Deque<Runnable> chores = new ArrayDeque<>();
  private final Map<Long, Runnable> afterAside = new HashMap<>();
  private final Set<PoolId> poolsAddressed = new HashSet<>();
  private List<Effect> effects = new ArrayList<>();
  private final long seatedAt;
  private long now;
  private long numbers;

  /**
   * It starts from the clock, since a term alone does not name one leader: a shard that resumes
   * from an older replica uses terms again, while its workers still hold their calls.
   */
  private long calls;

  public Context(ShardTerm seat, Store store, NodePorts node, long now) {
    this.seat = seat;
    this.store = store;
    this.node = node;
    this.now = now;
    seatedAt = now;
    calls = now * CALLS_PER_MILLI;
  }

  public long now() {
    return now;
  }

  /** When this leader began. */
  public long seatedAt() {
    return seatedAt;
  }

  public void advanceTo(long time) {
    now = Math.max(now, time);
  }

  /** When a timer that was set at {@code since} is surely over, whichever leader set it. */
  public long endOf(long since, long until) {
    return until == Alarms.NEVER ? until : until + skewAt(since);
  }

  /** How far this clock may be from the one that gave this shard's log that time. */
  public long skewAt(long loggedAt) {
    boolean maybeInherited = seat.term() > 1 && loggedAt <= seatedAt + seat.skewMillis();
    return maybeInherited ? seat.skewMillis() : 0;
  }

  public CallId nextCall() {
    return new CallId(seat.shard(), seat.term(), calls++);
  }

  /** For an {@link Event.Admitted}. */
  public long nextTicket() {
    return numbers++;
  }

  /** A name that no leader of this shard has given before. */
  public String nextName() {
    return Long.toString(now, 36) + "-" + seat.term() + "-" + numbers++;
  }

  public void emit(Effect effect) {
    effects.add(effect);
  }

  public void send(WorkerId worker, ToWorker message) {
    PoolId pool = worker.pool();
    if (pool != null) {
      poolsAddressed.add(pool);
    }
    emit(new Effect.Send(worker, message));
  }

  /** Whether it is of a pool to which this leader has never said anything, as most are. */
  public boolean isStranger(WorkerId worker) {
    PoolId pool = worker.pool();
    return pool != null && !poolsAddressed.contains(pool);
  }

  /** {@link Alarms#NEVER} if {@code allowedMillis} is 0. */
  public long deadline(Submission workflow, long allowedMillis) {
    long startedAt = workflow.startedAt();
    return allowedMillis > 0 ? endOf(startedAt, startedAt + allowedMillis) : Alarms.NEVER;
  }

  /**
   * Runs a chore before this event is over, but not inside the code that asks for it. One event can
   * move more writes than a log entry holds, so a batch may end after any chore.
   */
  public void soon(Runnable chore) {
    chores.add(chore);
  }

  public void runChores() {
    for (Runnable chore = chores.poll(); chore != null; chore = chores.poll()) {
      chore.run();
      pendingFacts.boundary();
    }
  }

  /** Has another thread run {@code job}, and runs {@code then} in a later event. */
  public void aside(String namespace, Runnable job, Runnable then) {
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

  public void ranAside(long ticket) {
    Objects.requireNonNull(afterAside.remove(ticket)).run();
  }

  public List<Effect> takeEffects() {
    List<Effect> taken = effects;
    effects = new ArrayList<>();
    return taken;
  }

  /** The program that a workflow began with; null if neither the store nor the node has it. */
  public @Nullable Program programOf(Submission workflow) {
    Program stored = store.program(workflow.program());
    return stored != null ? stored : lostProgramOf(workflow);
  }

  /** A growth under an earlier release could move a workflow without its program. */
  public @Nullable Program lostProgramOf(Submission workflow) {
    return node.catalog()
        .findProgram(workflow.key().namespace(), workflow.runbook(), workflow.program());
  }

  /** Whether an operator holds this write. */
  public boolean holds(Write.Order order, Tool tool) {
    return holds(order.id().workflow().namespace(), order.runbook(), order.included(), tool.name());
  }

  /** The same, for one that is to have a shared key. */
  public boolean holds(KeyMessage.Claim claim) {
    return claim.runbook() != null
        && holds(claim.key().namespace(), claim.runbook(), claim.included(), claim.key().tool());
  }

  private boolean holds(
      String namespace, String runbook, @Nullable List<String> included, String tool) {
    return node.catalog().holds(namespace, runbook, tool)
        || (included != null
            && included.stream().anyMatch(each -> node.catalog().holds(namespace, each, tool)));
  }

  /** Whether every node reads what only this format has. */
  public boolean hasFormat(int format) {
    return node.catalog().format() >= format;
  }

  /** Null unless the cluster was founded from a backup. */
  public @Nullable String restoreId() {
    Restore restore = node.catalog().restore();
    return restore == null ? null : restore.id();
  }

  /** Whether any shard may have forgotten what it has told the others. */
  public boolean hasLostAMajority() {
    Restore restore = node.catalog().restore();
    return restore != null && restore.inPlace() != null;
  }

  /** Whether a workflow or a write with this mark is beyond the reach of a backup's cluster. */
  public boolean isCleared(@Nullable String clearedFor) {
    return Objects.equals(clearedFor, restoreId());
  }
}
