package dev.forkline.core.shard.reads;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.protocol.CopyMessage.Reason;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.copies.Copy;
import dev.forkline.core.shard.copies.CopyLedger;
import dev.forkline.core.shard.copies.CopyMail;
import dev.forkline.core.shard.permits.Allowances;
import dev.forkline.core.shard.permits.AttemptPermit;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.PendingFacts;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A leader's reads that are open at workers, and the way to each for a worker's reports. */
public final class OpenReadAttempts {
  private static final long FORGET_EVERY_MILLIS = 500;
  private static final long ANSWER_MILLIS = 1_000;
  private static final Outcome UNREPORTED = new Outcome.Unknown("no report", 0);

  private record Open(ReadAttempt attempt, AttemptPermit lease, Allowances.Place place) {}

  private record Stray(AttemptPermit lease, Copy copy, ObjLongConsumer<Outcome> onEnded) {}

  private final Context context;
  private final Allowances allowances;
  private final Map<CallId, Open> open = new LinkedHashMap<>();

  private final Map<CallId, StagedRead> staged = new HashMap<>();

  /** Earlier leaders' reads that no step wants, but that still hold a place at their tools. */
  private final Map<CallId, Stray> strays = new LinkedHashMap<>();

  private final Map<WorkerId, List<CallId>> toForget = new LinkedHashMap<>();

  /** The open reads and strays whose workers were told to drop them, and may not have heard. */
  private final Map<CallId, WorkerId> unwanted = new LinkedHashMap<>();

  /** Those that have left a read unsent since the log last showed that this leader leads. */
  private final Set<WorkerId> doubters = new HashSet<>();

  public final CopyLedger copies;
  public final CopyMail copyMail;
  private final JobRenewals renewals;
  private final Alarms.Alarm forgetting;
  private final Set<PoolId> adoptingFrom = new HashSet<>();
  private boolean adopting;

  public OpenReadAttempts(Context context, Allowances allowances) {
    this.context = context;
    this.allowances = allowances;
    copies = new CopyLedger(context);
    copyMail = new CopyMail(context, copies);
    renewals = new JobRenewals(context);
    forgetting = context.alarms.make(this::sendForgets);
  }

  /** While a new leader waits to hear what the workers hold, it starts no read. */
  public boolean isAdopting() {
    return adopting;
  }

  /** The same for one pool's workers and reads, or with null for the cluster's own workers. */
  public boolean isAdopting(@Nullable PoolId pool) {
    return pool == null ? adopting : adoptingFrom.contains(pool);
  }

  boolean isAdoptingFromAPool() {
    return !adoptingFrom.isEmpty();
  }

  public void setAdopting(@Nullable PoolId pool, boolean waits) {
    if (pool == null) {
      adopting = waits;
    } else if (waits) {
      adoptingFrom.add(pool);
    } else {
      adoptingFrom.remove(pool);
    }
  }

  void track(ReadAttempt attempt, long withinMillis, Allowances.Place place) {
    var lease =
        new AttemptPermit(
            context, allowances, requireNonNull(attempt.permit), place, () -> onExpired(attempt));
    lease.expireAfter(attempt.sentAt, withinMillis, place.tool().timeoutMillis());
    open.put(attempt.id, new Open(attempt, lease, place));
    ReadCall call = attempt.call;
    attempt.copy =
        copies.open(place.tool(), attempt.version(), call.reasonFor(attempt), attempt.sentAt);
  }

  /**
   * Sends an open read's order. A limited one that is late may leave if it still {@code isWanted}.
   */
  void send(ToWorker.Read order, BooleanSupplier isWanted) {
    CallId id = order.call().id();
    Open read = requireNonNull(open.get(id));
    WorkerId worker = read.attempt().worker;
    if (order.deadline() != Long.MAX_VALUE
        && context.node.workers().groupOf(worker).stagesCalls(worker)) {
      var waiting =
          new StagedRead(
              context,
              allowances,
              read.attempt(),
              read.lease(),
              read.place(),
              () -> isOpen(id) && !unwanted.containsKey(id) && isWanted.getAsBoolean());
      staged.put(id, waiting);
      waiting.send(order);
    } else {
      context.send(worker, order);
      read.lease().onFreeToLeave();
    }
  }

  /** Returns false unless this leader has staged such a read at that worker. */
  public boolean onReady(WorkerId worker, CallId id) {
    StagedRead read = isWith(worker, id) ? staged.get(id) : null;
    if (read != null) {
      requireNonNull(open.get(id)).attempt().call.guarded(read::onReady);
    }
    return read != null;
  }

  public void onLeft(CallId id) {
    if (staged.remove(id) != null) {
      requireNonNull(open.get(id)).lease().onFreeToLeave();
    }
  }

  /** An open read's order has left, or its worker has shown that it has it. */
  void onAtWorker(CallId id, WorkerId worker, Tool tool) {
    if (tool.endpoint().job() != null && isOpen(id)) {
      renewals.add(id, worker);
    }
  }

  /**
   * Counts an earlier leader's read against its tool, unless a step has adopted it.
   *
   * @param version null if its worker is of a release that does not name a dropped read
   * @param onEnded gets its outcome, and the time that it took
   */
  public void countStray(
      WorkerId worker,
      FromWorker.OpenRead read,
      @Nullable Version version,
      ObjLongConsumer<Outcome> onEnded) {
    long sentAt = context.now() - read.ageMillis();
    CallId id = read.call();
    if (!isOpen(id)) {
      var target = new CallGate.Target(read.namespace(), "", Tool.of(read.tool()), Json.NULL);
      CallGate.Permit permit = context.node.gate().adopted(target, context.now());
      var place = allowances.place(read.namespace(), target.tool(), worker);
      var lease = new AttemptPermit(context, allowances, permit, place, () -> onStrayExpired(id));
      lease.expireAfter(sentAt, 0, target.tool().timeoutMillis());
      Copy copy =
          version == null
              ? copies.openUnknown(read.namespace(), target.tool(), sentAt)
              : copies.open(target.tool(), version, Reason.EXTRA, sentAt);
      strays.put(id, new Stray(lease, copy, onEnded));
      onAtWorker(id, worker, target.tool());
    }
  }

  public void onEnded(CallId id, Outcome outcome, long tookMillis) {
    ReadAttempt attempt = close(id, outcome, tookMillis);
    if (attempt != null) {
      if (outcome instanceof Outcome.NotSent && doubters.add(attempt.worker)) {
        context.pendingFacts.eventually(PendingFacts.SHARD, () -> doubters.remove(attempt.worker));
      }
      deliver(attempt, outcome);
    }
  }

  /**
   * Whether it may know of a later term, so that an order must wait for a commit. A worker goes
   * back to an earlier term that keeps asking, and a deposed leader knows no later pause or limit.
   */
  boolean isDoubtedBy(WorkerId worker) {
    return doubters.contains(worker);
  }

  /** Some leader, maybe a deposed one, told the worker to drop it. */
  public void onDropped(CallId id, Outcome outcome, long tookMillis) {
    ReadAttempt attempt = close(id, outcome, tookMillis);
    if (attempt != null) {
      deliver(attempt, new Outcome.NotSent());
    }
  }

  private void deliver(ReadAttempt attempt, Outcome outcome) {
    tellSharers(attempt, outcome);
    CacheProbe probe = attempt.probe;
    attempt.call.guarded(
        probe == null
            ? () -> attempt.call.onEnded(attempt, outcome)
            : () -> probe.onEnded(attempt, outcome));
  }

  private static void tellSharers(ReadAttempt attempt, Outcome outcome) {
    if (attempt.offering != null) {
      attempt.offering.onEnded(attempt, outcome);
    }
  }

  /** Its step waits no longer, but the attempt keeps its lease. */
  public void onOverdue(CallId id, long pauseMillis) {
    Open late = open.get(id);
    if (late != null) {
      ReadCall call = late.attempt().call;
      call.guarded(() -> call.onOverdue(late.attempt(), pauseMillis));
    }
  }

  public void onDelayed(CallId id) {
    AttemptPermit lease = leaseOf(id);
    if (lease != null) {
      lease.renew();
    }
  }

  private void onExpired(ReadAttempt attempt) {
    onDropped(attempt.id, UNREPORTED, 0);
  }

  private void onStrayExpired(CallId id) {
    close(id, UNREPORTED, 0);
  }

  private @Nullable ReadAttempt close(CallId id, Outcome outcome, long tookMillis) {
    unwanted.remove(id);
    renewals.remove(id);
    Stray stray = strays.remove(id);
    if (stray != null) {
      stray.lease().end(outcome, tookMillis);
      copies.end(stray.copy(), outcome);
      stray.onEnded().accept(outcome, tookMillis);
    }
    staged.remove(id);
    Open ended = open.remove(id);
    if (ended == null) {
      return null;
    }
    ended.lease().end(outcome, tookMillis);
    ReadAttempt attempt = ended.attempt();
    copies.end(requireNonNull(attempt.copy), outcome);
    attempt.order = null;
    attempt.repliedAt = context.now();
    attempt.pausedAt = context.now();
    attempt.tookMillis = tookMillis;
    attempt.call.guarded(() -> learn(attempt, outcome));
    return attempt;
  }

  private void learn(ReadAttempt attempt, Outcome outcome) {
    if (attempt.probe == null && outcome.equals(Outcome.metACache())) {
      Version version = attempt.version();
      context
          .node
          .planner()
          .cacheEvidence()
          .metACache(version.workflow().namespace(), version.tool(), context.now());
    }
    attempt.call.notePause(attempt, outcome);
    if (attempt.pair != null) {
      attempt.pair.onEnded(attempt, outcome);
    }
  }

  public void onLost(WorkerId worker) {
    for (Stray stray : strays.values()) {
      if (stray.lease().isAt(worker)) {
        stray.copy().lose(context.now());
      }
    }
    for (Open each : open.values()) {
      if (each.attempt().worker.equals(worker)) {
        onLeft(each.attempt().id); // It gets no further deadline, and no word of it may come.
        requireNonNull(each.attempt().copy).lose(context.now());
        tellSharers(each.attempt(), new Outcome.NotSent());
        ReadCall call = each.attempt().call;
        call.guarded(() -> call.onLost(each.attempt()));
      }
    }
  }

  /** An order is lost while its worker has no link, and a job would then run to its time-out. */
  public void onJoined(WorkerId worker) {
    askAboutLost(worker);
    unwanted.forEach(
        (id, holder) -> {
          if (holder.equals(worker)) {
            forget(worker, id);
          }
        });
  }

  /** A read whose order or report went with the link would keep its place until its time-out. */
  private void askAboutLost(WorkerId worker) {
    List<CallId> unsure =
        Stream.concat(
                open.values().stream().map(Open::attempt).filter(it -> it.lost).map(it -> it.id),
                strays.keySet().stream())
            .filter(id -> isWith(worker, id))
            .toList();
    if (!unsure.isEmpty()) {
      context.send(worker, ToWorker.Renew.askingAbout(unsure));
      if (!context.node.workers().groupOf(worker).stagesCalls(worker)) {
        context
            .alarms
            .make(() -> askByOrders(worker, unsure))
            .ringBy(context.now() + ANSWER_MILLIS);
      }
    }
  }

  /**
   * An older worker does not know that question. But to an order that has expired, it says that the
   * read was not sent, unless it has it. That is believed only once the real order has expired too.
   */
  private void askByOrders(WorkerId worker, List<CallId> unsure) {
    var workers = context.node.workers().groupOf(worker);
    var early = new ArrayList<CallId>();
    for (CallId id : unsure) {
      Open read = open.get(id);
      ToWorker.Read order = read == null ? null : read.attempt().order;
      if (order == null || !workers.takesCalls(worker)) {
        continue;
      }
      if (order.deadline() != Long.MAX_VALUE && workers.clockMillis(worker) <= order.deadline()) {
        early.add(id);
      } else {
        context.send(worker, new ToWorker.Read(order.call(), order.version(), Long.MIN_VALUE));
      }
    }
    if (!early.isEmpty()) {
      context
          .alarms
          .make(() -> askByOrders(worker, early))
          .ringBy(context.now() + FORGET_EVERY_MILLIS);
    }
  }

  /** Cancels a read or drops its result, in one message a worker with all the others. */
  public void forget(WorkerId worker, CallId id) {
    toForget.computeIfAbsent(worker, _ -> new ArrayList<>()).add(id);
    forgetting.ringBy(context.now() + FORGET_EVERY_MILLIS);
  }

  private void sendForgets() {
    toForget.forEach(
        (worker, calls) -> {
          calls.stream().filter(this::isOpen).forEach(id -> unwanted.put(id, worker));
          context.send(worker, new ToWorker.Forget(calls));
        });
    toForget.clear();
  }

  /** Whether it holds a place at its tool, whichever leader made it. */
  boolean isOpen(CallId id) {
    return open.containsKey(id) || strays.containsKey(id);
  }

  /** Whether it is open, and at this worker. */
  public boolean isWith(WorkerId worker, CallId id) {
    AttemptPermit lease = leaseOf(id);
    return lease != null && lease.isAt(worker);
  }

  private @Nullable AttemptPermit leaseOf(CallId id) {
    Open read = open.get(id);
    if (read != null) {
      return read.lease();
    }
    Stray stray = strays.get(id);
    return stray == null ? null : stray.lease();
  }

  public int count() {
    return open.size();
  }
}
