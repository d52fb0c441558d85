package dev.forkline.core.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.port.Workers;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.copies.CopyLedger.HandOver;
import dev.forkline.core.shard.permits.Allowances;
import dev.forkline.core.shard.reads.OpenReadAttempts;
import dev.forkline.core.shard.reads.WorkflowReads;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Uplink;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes over the reads that earlier leaders left with one group of workers, so that they are not
 * made again.
 */
final class Adoption {
  /**
   * A worker may hold a {@code Retry-After} that is in no log, so new reads wait until each has
   * answered or is down. This ends the wait for one that stays up, and whose answer is lost.
   */
  private static final long PATIENCE_MILLIS = 2 * Uplink.SILENCE_MILLIS;

  /**
   * After this long, a worker that connects has nothing of an earlier leader's worth asking for.
   */
  private static final long ASK_FOR_MILLIS = 300_000;

  private static final long LOOK_AGAIN_MILLIS = 10;

  private final Context context;
  private final Allowances allowances;
  private final OpenReadAttempts attempts;
  private final InheritedReadUsers inheritors;
  private final @Nullable PoolId pool;
  private final long askUntil;
  private final boolean inherits;
  private final Map<WorkerId, Long> firstAskedAt = new HashMap<>();
  private final Set<WorkerId> unanswered = new HashSet<>();

  /** Those of the unanswered that are still in touch. */
  private final Set<WorkerId> awaited = new HashSet<>();

  private final Alarms.Alarm patience;
  private final Alarms.Alarm lookingAgain;

  /** Whether the workers of other nodes have come; null once they have. */
  private @Nullable BooleanSupplier summons;

  /** Sends the first questions, which need nothing from the store. Returns who was asked. */
  static List<WorkerId> askAll(Context context) {
    List<WorkerId> workers = context.node.workers().all();
    workers.forEach(worker -> sendQuestion(context, worker));
    return workers;
  }

  Adoption(
      Context context,
      Allowances allowances,
      OpenReadAttempts attempts,
      InheritedReadUsers inheritors,
      @Nullable PoolId pool,
      List<WorkerId> asked) {
    this.pool = pool;
    this.context = context;
    this.allowances = allowances;
    this.attempts = attempts;
    this.inheritors = inheritors;
    askUntil = context.now() + ASK_FOR_MILLIS;
    patience = context.alarms.make(this::finish);
    lookingAgain = context.alarms.make(this::finishIfAllAnswered);

    asked.forEach(this::await);
    inherits = inheritors.exist();
    attempts.setAdopting(pool, inherits && !awaited.isEmpty());
  }

  /** Starts the wait. Loading the shard took time, so it counts from the first event. */
  void begin() {
    Workers workers = context.node.workers();
    if (pool == null) {
      var named =
          allowances.inheritance.unheard().filter(it -> it.pool() == null).distinct().toList();
      summons = workers.summon(context.seat.shard(), context.seat.shards(), named);
    }
    List<WorkerId> up = (pool == null ? workers : workers.pool(pool)).all();
    askNewcomers(up);
    // No event tells of one that was lost while the shard was loaded.
    if (awaited.retainAll(up) && awaited.isEmpty()) {
      finishIfAllAnswered();
    }
    if (!awaited.isEmpty() || attempts.isAdopting(pool)) {
      patience.ringBy(context.now() + PATIENCE_MILLIS);
    }
  }

  private void askNewcomers(List<WorkerId> up) {
    up.stream().filter(worker -> !firstAskedAt.containsKey(worker)).forEach(this::onJoined);
  }

  /** One that was asked before is asked again, since its link may have lost the question. */
  void onJoined(WorkerId worker) {
    boolean isFirst = inherits && firstAskedAt.isEmpty();
    boolean isNew = !firstAskedAt.containsKey(worker) && context.now() < askUntil;
    if (isFirst) {
      attempts.setAdopting(pool, true);
    }
    if (isFirst || isNew || unanswered.contains(worker)) {
      ask(worker);
    }
  }

  private void ask(WorkerId worker) {
    await(worker);
    patience.ringBy(context.now() + PATIENCE_MILLIS);
    sendQuestion(context, worker);
  }

  private void await(WorkerId worker) {
    firstAskedAt.putIfAbsent(worker, context.now());
    unanswered.add(worker);
    awaited.add(worker);
    attempts.copies.note(pool, HandOver.AWAITED);
  }

  private static void sendQuestion(Context context, WorkerId worker) {
    context.send(
        worker,
        new ToWorker.Adopt(context.seat.shard(), context.seat.term(), context.seat.descent()));
  }

  void onHolding(WorkerId worker, FromWorker.Holding holding) {
    if (holding.term() != context.seat.term() || !awaited.contains(worker)) {
      return;
    }
    holding.terms().forEach(each -> context.node.gate().heardOf(each.shard(), each.term()));
    long askedAt = requireNonNull(firstAskedAt.get(worker));
    for (FromWorker.HeldRead held : holding.reads()) {
      WorkflowReads reads = inheritors.readsOf(held.version());
      // The worker measured the age after we asked, so this errs on the old side.
      long sentAt = askedAt - held.ageMillis();
      if (reads == null) {
        attempts.forget(worker, held.call());
      } else {
        reads.guarded(() -> adopt(reads, worker, held, sentAt));
      }
    }
    countStrays(worker, holding, askedAt);
    attempts.copies.onHandedOver();
    allowances.inheritance.heard(worker, holding.open());
    unanswered.remove(worker);
    expectNothingFrom(worker);
  }

  private void countStrays(WorkerId worker, FromWorker.Holding holding, long askedAt) {
    var named = new HashMap<CallId, FromWorker.HeldRead>();
    holding.reads().forEach(held -> named.put(held.call(), held));
    for (FromWorker.OpenRead read : holding.open()) {
      FromWorker.HeldRead held = named.get(read.call());
      if (held == null) {
        attempts.countStray(worker, read, null, (_, _) -> {});
      } else {
        long sentAt = askedAt - held.ageMillis();
        attempts.countStray(
            worker, read, held.version(), (end, took) -> onStrayEnded(held, sentAt, end, took));
      }
    }
  }

  private void onStrayEnded(FromWorker.HeldRead held, long sentAt, Outcome outcome, long took) {
    WorkflowReads reads = inheritors.readsOf(held.version());
    if (reads != null) {
      reads.guarded(() -> reads.onStrayEnded(held, sentAt, outcome, took));
    }
  }

  private void adopt(WorkflowReads reads, WorkerId worker, FromWorker.HeldRead held, long sentAt) {
    boolean adopted = false;
    try {
      adopted = reads.adopt(worker, held, sentAt);
    } finally {
      if (!adopted) {
        attempts.forget(worker, held.call());
      }
    }
  }

  boolean awaits(WorkerId worker) {
    return awaited.contains(worker);
  }

  void expectNothingFrom(WorkerId worker) {
    if (awaited.remove(worker) && awaited.isEmpty()) {
      finishIfAllAnswered();
    }
  }

  private void finishIfAllAnswered() {
    if (summons != null && attempts.isAdopting(pool)) {
      if (!summons.getAsBoolean()) {
        lookingAgain.ringBy(context.now() + LOOK_AGAIN_MILLIS);
        return;
      }
      summons = null;
      askNewcomers(context.node.workers().all()); // Their events may still be queued.
    }
    if (awaited.isEmpty()) {
      finish();
    }
  }

  private void finish() {
    patience.clear();
    lookingAgain.clear();
    boolean whole = unanswered.isEmpty() && (summons == null || summons.getAsBoolean());
    attempts.copies.note(pool, whole ? HandOver.WHOLE : HandOver.PARTIAL);
    if (attempts.isAdopting(pool)) {
      attempts.setAdopting(pool, false);
      if (pool == null) {
        inheritors.wakeAll(); // The few that wait for one pool look again by themselves.
      }
    }
  }
}
