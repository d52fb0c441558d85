package dev.forkline.sim.cluster;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.WorkerEffect;
import dev.forkline.core.worker.WorkerEvent;
import dev.forkline.core.worker.WorkerState;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.sim.oracle.Exchange;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One incarnation of a worker: the shell of a production {@link WorkerState}. */
final class Worker extends Host {
  private static final long NEVER = Long.MAX_VALUE;

  /** An idle desk only lets old results age out, which need not cost an event twice a second. */
  private static final long IDLE_WAKE_MILLIS = 10_000;

  final WorkerId id;
  final SecretWrites secretWrites;

  /** Null if it has a link to every coordinator. */
  final @Nullable Travels travels;

  /** Null unless it is a pool's worker that stages calls. */
  final @Nullable PoolLine line;

  private final Cluster cluster;
  private final int smallBytes;
  private final WorkerState state;
  private final long clockOffset;

  /** Whether a neighbour on its machine can vouch for its exit. */
  private final boolean witnessed;

  private final Set<CallId> cancelled = new HashSet<>();
  private final Map<CallId, FollowedJob> jobs = new HashMap<>();
  private final Map<CallId, ToolCall> placed = new HashMap<>();
  private long wakeAt = NEVER;

  Worker(Cluster cluster, WorkerId id) {
    super(cluster.world, id.name() + "." + id.incarnation());
    this.cluster = cluster;
    this.id = id;
    secretWrites = new SecretWrites(cluster, this);
    clockOffset = world.dice().between(-900_000_000, 900_000_000);
    witnessed = world.dice().chance(0.7);
    // A reply has some 50 bytes, so about half of them are then large.
    smallBytes = world.mix().has(Fault.SHORT_OF_ROOM) ? 42 : ByteBudget.SMALL_BYTES;
    state = new WorkerState(smallBytes);
    line =
        id.pool() == null || cluster.setting.line() == Setting.Line.NONE
            ? null
            : new PoolLine(cluster, this, this::handle);
    travels =
        cluster.setting.hasSubsets() && id.pool() == null
            ? new Travels(cluster, this, state)
            : null;
  }

  boolean isLinkedTo(Coordinator node) {
    return travels == null || travels.reach(node);
  }

  boolean isAtHomeWith(Coordinator node) {
    return travels == null || travels.ties(node).home();
  }

  void reviewLine() {
    if (line != null) {
      line.review();
    }
  }

  long clock() {
    return world.now() + clockOffset;
  }

  boolean isKnownDead() {
    return isDead() && witnessed;
  }

  boolean isDraining() {
    return state.isDraining();
  }

  @Override
  void woke(long millis) {
    handle(new WorkerEvent.Stalled(millis));
  }

  void drain() {
    run(
        () -> {
          world.tell(this, () -> "drains");
          handle(new WorkerEvent.DrainBegan());
          world.after(world.dice().millis(1, 300), cluster::reviewLinks);
          after(world.dice().millis(300, 6_000), () -> cluster.nemesis.stop(this));
        });
  }

  void obey(String coordinator, ToWorker order) {
    if (order instanceof ToWorker.Forget(var calls)) {
      cancelled.addAll(calls);
    } else if (order instanceof ToWorker.Read read) {
      world.reachedIf(cancelled.contains(read.call().id()), Race.CANCEL_OVERTAKES_START);
    }
    ToolCall payload = order.payload();
    if (payload != null) {
      requireOwn(payload);
    }
    handle(new WorkerEvent.Ordered(coordinator, order));
  }

  private void requireOwn(ToolCall call) {
    PoolId pool = PoolId.of(call.workflow().namespace(), Tool.of(call.tool()));
    require(Objects.equals(pool, id.pool()), "a worker gets only its own pool's calls", call);
  }

  private void handle(WorkerEvent event) {
    for (WorkerEffect effect : state.on(event, clock())) {
      if (effect instanceof WorkerEffect.SendWrite
          || effect instanceof WorkerEffect.Tell(_, FromWorker.WriteEnded _)) {
        cluster.nemesis.atBoundary(this);
      }
      run(() -> perform(effect));
    }
    long due = state.nextWakeAt();
    long at =
        due == NEVER || !state.isSettled() || smallBytes < ByteBudget.SMALL_BYTES
            ? due
            : due + IDLE_WAKE_MILLIS;
    if (at < wakeAt) {
      wakeAt = at;
      after(at - clock(), () -> wake(at));
    }
  }

  private void wake(long at) {
    if (wakeAt == at) {
      wakeAt = NEVER;
      handle(new WorkerEvent.TimePassed());
    }
  }

  private void perform(WorkerEffect effect) {
    switch (effect) {
      case WorkerEffect.Tell(_, var report) when line != null -> tellGateway(line, report);
      case WorkerEffect.TellAll(var report) when line != null -> tellGateway(line, report);
      case WorkerEffect.Tell(String coordinator, var report) ->
          tell(cluster.coordinator(coordinator), report);
      case WorkerEffect.TellAll(var report) ->
          cluster.coordinators.forEach(node -> tell(node, report));
      case WorkerEffect.MakeRead(var call, long deadline) -> {
        cluster.oracle.arrived(call);
        makeRead(call, deadline);
      }
      case WorkerEffect.FindPlace(var call) -> findPlace(call);
      case WorkerEffect.Proceed(var id, long deadline) -> {
        ToolCall call = requireNonNull(placed.remove(id));
        handle(new WorkerEvent.WaitEnded(id));
        cluster.oracle.arrived(call);
        if (isInTime(call, deadline)) {
          new OpenCall(call).send(false);
        }
      }
      case WorkerEffect.SendWrite(var call, long deadline) -> prepareWrite(call, deadline);
      case WorkerEffect.StopJob(var call, var outcome) -> stopJob(call, outcome);
      case WorkerEffect.Connect _, WorkerEffect.Discard _, WorkerEffect.WakeIn _ -> {}
    }
  }

  private void findPlace(ToolCall call) {
    placed.put(call.id(), call);
    handle(new WorkerEvent.WaitBegan(call.id()));
    after(waitForRoom(), () -> handle(new WorkerEvent.FoundPlace(call.id())));
  }

  private void tellGateway(PoolLine gateway, FromWorker report) {
    if (report instanceof FromWorker.ReadEnded(var call, var outcome, _)
        && outcome.bytes() > smallBytes) {
      after(waitForRoom(), () -> handle(new WorkerEvent.WaitEnded(call)));
    }
    boolean ends =
        report instanceof FromWorker.ReadEnded || report instanceof FromWorker.WriteEnded;
    gateway.report(
        report,
        () -> {
          if (ends) {
            handle(new WorkerEvent.ReportLeft(report.subjects().getFirst()));
          }
        });
  }

  private void tell(Coordinator node, FromWorker report) {
    if (report instanceof FromWorker.ReadEnded(var call, var outcome, _)
        && outcome.bytes() > smallBytes) {
      after(
          waitForRoom(),
          () -> {
            send(node, report);
            handle(new WorkerEvent.WaitEnded(call));
          });
    } else {
      send(node, report);
    }
  }

  /** It can outlast any tool's time-out. */
  private long waitForRoom() {
    return world.strikes(Fault.SHORT_OF_ROOM) ? world.dice().millis(1, 12_000) : 0;
  }

  void send(Coordinator node, FromWorker said) {
    if (!isLinkedTo(node)) {
      return;
    }
    world.reachedIf(
        said instanceof FromWorker.Holding it && !it.reads().isEmpty() && !isAtHomeWith(node),
        Race.VISITOR_HANDS_OVER);
    FromWorker report = cluster.liars.embellish(id, said);
    world.reachedIf(report instanceof FromWorker.ReadsDelayed, Race.READ_WAITS_AT_WORKER);
    cluster.network.send(
        this,
        node,
        () -> node.withTerms(seat -> seat.hears(report), term -> term.onReport(id, report)));
  }

  private void makeRead(ToolCall call, long deadline) {
    long wait = waitForRoom();
    if (wait > 0) {
      handle(new WorkerEvent.WaitBegan(call.id()));
      after(
          wait,
          () -> {
            handle(new WorkerEvent.WaitEnded(call.id()));
            makeRead(call, deadline);
          });
    } else if (isInTime(call, deadline)) {
      new OpenCall(call).send(false);
    }
  }

  private void stopJob(CallId call, Outcome outcome) {
    FollowedJob job = jobs.get(call);
    if (job != null) {
      job.stop(outcome);
    }
  }

  private void prepareWrite(ToolCall call, long deadline) {
    CallId original = call.original();
    if (original == null) {
      sendWrite(call, deadline);
      return;
    }
    handle(new WorkerEvent.WaitBegan(call.id()));
    secretWrites.clear(
        call,
        original,
        deadline,
        () -> {
          handle(new WorkerEvent.WaitEnded(call.id()));
          run(() -> sendWrite(call, deadline));
        },
        outcome -> after(0, () -> handle(new WorkerEvent.CallEnded(call.id(), outcome))));
  }

  private void sendWrite(ToolCall call, long deadline) {
    if (isInTime(call, deadline)) {
      cluster.nemesis.atLastCheck(this);
      run(() -> new OpenCall(call).send(clock() > deadline));
    }
  }

  /** Ends a call that is not. */
  private boolean isInTime(ToolCall call, long deadline) {
    if (clock() > deadline) {
      after(0, () -> handle(new WorkerEvent.CallEnded(call.id(), new Outcome.NotSent())));
    }
    return clock() <= deadline;
  }

  @Nullable String leftovers() {
    return isDead() || state.remembered() == 0
        ? null
        : "%s remembers %d calls, of which %d are open"
            .formatted(name, state.remembered(), state.openCalls());
  }

  /** A request, from its first byte to its reply or time-out. */
  private final class OpenCall {
    private final ToolCall call;
    private boolean ended;
    private boolean lingers;
    private long lateUntil;

    OpenCall(ToolCall call) {
      this.call = call;
    }

    void send(boolean overdue) {
      Exchange exchange = cluster.oracle.sent(call, id, overdue);
      world.tell(Worker.this, () -> "sends " + Narrator.of(call.id()) + " as " + exchange);
      if (exchange.tool().endpoint().job() != null) {
        var job =
            new FollowedJob(Worker.this, cluster.tools, exchange, end -> onReply(exchange, end));
        jobs.put(call.id(), job);
        job.start();
        return;
      }
      if (call.idempotencyKey() != null) {
        handle(new WorkerEvent.WriteLeft(call.id()));
      }
      cluster.tools.serve(exchange, outcome -> run(() -> onReply(exchange, outcome)));
      after(exchange.tool().timeoutMillis(), () -> onTimeOut(exchange));
    }

    private void onTimeOut(Exchange exchange) {
      if (ended) {
        return;
      }
      long linger = call.idempotencyKey() == null ? 0 : WorkerState.lingerMillis(exchange.tool());
      lateUntil = world.now() + linger;
      var unknown = new Outcome.Unknown(exchange.name() + " timed out", 0);
      if (linger == 0 || call.wantsTimes() == null) {
        onReply(exchange, unknown);
        return;
      }
      ended = true;
      lingers = true;
      exchange.ended(unknown, world.now());
      handle(new WorkerEvent.WriteOverdue(call.id(), exchange.tool().timeoutMillis()));
      after(linger, () -> stopLingering(unknown));
    }

    private void stopLingering(Outcome outcome) {
      if (lingers) {
        lingers = false;
        handle(new WorkerEvent.CallEnded(call.id(), outcome));
      }
    }

    private void onReply(Exchange exchange, Outcome outcome) {
      if (!ended) {
        ended = true;
        exchange.ended(outcome, world.now());
        handle(new WorkerEvent.CallEnded(call.id(), outcome));
      } else if (lingers) {
        stopLingering(
            outcome instanceof Outcome.Succeeded
                ? outcome
                : new Outcome.Unknown(exchange.name() + " answered late", 0));
      } else if (outcome instanceof Outcome.Succeeded && world.now() < lateUntil) {
        handle(new WorkerEvent.CallEnded(call.id(), outcome));
      }
    }
  }
}
