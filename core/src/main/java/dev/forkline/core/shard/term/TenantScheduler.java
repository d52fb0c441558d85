package dev.forkline.core.shard.term;

import dev.forkline.core.port.Timeshare;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Shares a leader's time among namespaces. Events are cheap, and are taken in order. What is dear
 * is a workflow's move after them: evaluating, planning and starting calls.
 *
 * <p>A move is made at once, unless its namespace has lately had more than a slice of time. Then it
 * joins that namespace's queue. Between events, the queues get a slice each in turn.
 */
public final class TenantScheduler {
  private static final long SLICE_NANOS = 4_000_000;

  /** A namespace that uses under half of the leader's time is never queued. */
  private static final long FORGIVEN_NANOS_PER_MILLI = 500_000;

  /** So that a pause of the whole process is not held against whoever was moving. */
  private static final long MAX_DEBT_NANOS = 10 * SLICE_NANOS;

  private record Move(Runnable action, long since) {}

  private final Context context;
  private final Timeshare time;
  private final Alarms.Alarm alarm;
  private final Map<String, Claimant> claimants = new HashMap<>();
  private final Deque<Claimant> queued = new ArrayDeque<>();

  public TenantScheduler(Context context) {
    this.context = context;
    time = context.node.timeshare();
    alarm = context.alarms.make(this::serve);
  }

  /** Counts a live workflow in. */
  public Claimant enter(String namespace) {
    time.live(namespace, 1);
    return visit(namespace);
  }

  /** For work that takes its namespace's time, but is no workflow. */
  public Claimant visit(String namespace) {
    Claimant claimant = claimants.computeIfAbsent(namespace, Claimant::new);
    claimant.live++;
    return claimant;
  }

  /** Runs the action after the moves that a namespace has queued. */
  public void afterQueued(String namespace, Runnable action) {
    Claimant claimant = claimants.get(namespace);
    if (claimant == null || claimant.moves.isEmpty()) {
      action.run();
    } else {
      claimant.offer(action);
    }
  }

  /** Deficit round robin: a queue whose last move overran its slice sits rounds out. */
  private void serve() {
    Claimant next = queued.remove();
    while ((next.overrunNanos -= SLICE_NANOS) >= 0) {
      queued.add(next);
      next = queued.remove();
    }
    while (next.overrunNanos < 0 && !next.moves.isEmpty()) {
      Move move = next.moves.remove();
      next.overrunNanos += next.make(move.action(), context.now() - move.since());
      context.pendingFacts.boundary();
    }
    next.overrunNanos = Math.max(0, next.overrunNanos);
    if (!next.moves.isEmpty()) {
      queued.add(next);
    }
    if (!queued.isEmpty()) {
      alarm.ringBy(context.now());
    }
  }

  /** One namespace at this leader. */
  public final class Claimant {
    private final String namespace;
    private final Deque<Move> moves = new ArrayDeque<>(0);
    private int live;
    private long debtNanos;
    private long debtAt = context.now();
    private long overrunNanos;

    private Claimant(String namespace) {
      this.namespace = namespace;
    }

    /** Makes a move now, or in the namespace's turn. */
    public void offer(Runnable move) {
      debtNanos = Math.max(0, debtNanos - (context.now() - debtAt) * FORGIVEN_NANOS_PER_MILLI);
      debtAt = context.now();
      if (moves.isEmpty() && debtNanos < SLICE_NANOS) {
        make(move, 0);
        return;
      }
      if (moves.isEmpty()) {
        queued.add(this);
        alarm.ringBy(context.now());
      }
      moves.add(new Move(move, context.now()));
    }

    /** Makes a move that cannot wait. */
    public void insist(Runnable move) {
      make(move, 0);
    }

    private long make(Runnable move, long waitedMillis) {
      long began = time.nanos();
      move.run();
      long took = time.nanos() - began;
      debtNanos = Math.min(debtNanos + took, MAX_DEBT_NANOS);
      time.used(namespace, took, waitedMillis);
      return Math.min(took, MAX_DEBT_NANOS);
    }

    /** Counts a live workflow out. */
    public void leave() {
      time.live(namespace, -1);
      depart();
    }

    /** Ends a {@link #visit}. */
    public void depart() {
      if (--live == 0) {
        claimants.remove(namespace);
      }
    }
  }
}
