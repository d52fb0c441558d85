package dev.forkline.sim.cluster;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.history.AnswerPlan;
import dev.forkline.core.history.StoredValues;
import dev.forkline.core.port.Admission;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.Census;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.Event;
import dev.forkline.core.shard.NodePorts;
import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.shard.Urgency;
import dev.forkline.core.shard.WorkflowBug;
import dev.forkline.core.shard.leader.Leader;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.MemoryStore;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Uplink;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The shell of one production {@link Leader}. */
final class Term {
  private static final Census NOTHING = new Census(0, 0, 0, 0, 0, 0);
  private static final long NEVER = Long.MAX_VALUE;

  final Coordinator node;
  final ShardTerm seat;
  private final Cluster cluster;
  private final World world;
  private final Tenure tenure;
  private final MemoryStore store;
  private final Leader leader;
  private final Map<Long, Consumer<Reply>> askers = new HashMap<>();
  private final Set<Long> abandoned = new HashSet<>();
  private final Set<CallId> cancelled = new HashSet<>();
  private final Set<CallId> ended = new HashSet<>();
  private int loads;

  private long requests;
  private long wakeAt = NEVER;
  private long cutAt = NEVER;
  private boolean over;

  Term(Cluster cluster, Tenure tenure, ShardTerm seat) {
    this.cluster = cluster;
    this.tenure = tenure;
    node = tenure.node;
    store = tenure.store;
    this.seat = seat;
    world = cluster.world;
    world.tell(this, () -> "serves as one of " + seat.shards());
    if (seat.term() > 1) {
      cluster.oracle.unsettled();
    }
    leader = load();
    if (world.dice().chance(0.3)) {
      leader.aimForBatchesOf(world.dice().oneOf(1, 1_000, 10_000));
    }
    keepTime();
  }

  /** One that throws as it loads has told nobody of itself, so the next can have its seat. */
  private Leader load() {
    Admission admission = (_, _) -> world.strikes(Fault.SUBMISSION_REFUSED) ? "busy" : null;
    var rereading = new Rereading(world, store, cluster.oracle);
    while (true) {
      int attempt = ++loads;
      Consumer<Event> post = event -> node.after(0, () -> handleIf(attempt == loads, event));
      var surroundings =
          new NodePorts(
              node.catalog,
              node.links,
              admission,
              node.gate,
              node.planner,
              new ErraticTime(world, node),
              node.courier.sharedReads,
              post,
              node.bugs.suspectsOf(seat.shard()));
      try {
        var loaded = new Leader(seat, rereading.store(), surroundings, node.clock());
        rereading.loaded();
        return loaded;
      } catch (WorkflowBug bug) {
        node.bugs.metWhileLoading(bug);
      }
    }
  }

  private void handleIf(boolean wanted, Event event) {
    if (wanted) {
      handle(event);
    }
  }

  private List<Effect> decide(Event event) {
    try {
      return leader.on(event, node.clock());
    } catch (WorkflowBug bug) {
      world.tell(this, bug::toString);
      node.bugs.met(bug);
      tenure.resign();
      return List.of();
    }
  }

  void post(Event event) {
    node.after(0, () -> handle(event));
  }

  void ask(Request request, Consumer<Reply> asker) {
    world.reachedIf(!tenure.leads(), Race.DEPOSED_LEADER_ASKED);
    long id = ++requests;
    askers.put(id, asker);
    handle(new Event.Asked(id, request));
    if (request instanceof Request.Get && world.strikes(Fault.CLIENT_HANGS_UP)) {
      node.after(world.dice().millis(1, 3_000), () -> abandon(id, request));
    }
  }

  private void abandon(long id, Request request) {
    if (askers.containsKey(id)) {
      abandoned.add(id);
      handle(new Event.Abandoned(id, request.key()));
    }
  }

  void onReport(WorkerId worker, FromWorker report) {
    if (report instanceof FromWorker.ReadEnded(CallId call, _, _)) {
      cluster.oracle.heardEndOf(call, worker);
      world.reachedIf(cancelled.contains(call), Race.RESULT_CROSSES_CANCEL);
      world.reachedIf(!ended.add(call), Race.RESULT_TWICE);
      world.reachedIf(call.shard() != seat.shard(), Race.HEIR_HEARS_OF_READ);
      world.reachedIf(call.term() < seat.term(), Race.RESULT_OF_EARLIER_TERM);
    }
    handle(new Event.Reported(worker, report));
  }

  void onDigest(WorkerId worker, Uplink.Fingerprint fingerprint) {
    handle(new Event.Digested(worker, fingerprint));
  }

  private void handle(Event event) {
    if (over) {
      return;
    }
    if (!(event instanceof Event.TimePassed || event instanceof Event.Committed)) {
      world.tell(this, () -> "hears " + Narrator.of(event));
    }
    if (event instanceof Event.WorkerLost
        || (event instanceof Event.Reported(_, FromWorker.Holding _) && seat.term() > 1)) {
      cluster.oracle.unsettled();
    }
    for (Effect effect : decide(event)) {
      ToWorker order = effect instanceof Effect.Send send ? unstaged(send.message()) : null;
      // An order that has always been expired only asks what became of an earlier one.
      if (order instanceof ToWorker.Read(var call, _, long deadline)
          && call.speculative()
          && deadline != Long.MIN_VALUE) {
        require(node.mayGuess(), "nothing is guessed once guessing is switched off", call);
      }
      if (order instanceof ToWorker.Release release) {
        cluster.oracle.released(release.call());
      }
      if (order instanceof ToWorker.Release || effect instanceof Effect.Tell) {
        cluster.nemesis.atBoundary(node);
      }
      node.run(() -> perform(effect));
    }
    boolean paced = node.links.readRoom().pace().hasBills();
    world.reachedIf(paced, Race.STEP_IS_PACED);
    world.reachedIf(
        !paced && !node.links.readRoom().namespacesWaiting().isEmpty(), Race.STEP_WAITS_FOR_ROOM);
    node.links.readRoom().namespacesWaiting().forEach(cluster.oracle::waitsForRoom);
    node.links.argsRoom().attempts().namespacesWaiting().forEach(cluster.oracle::waitsForRoom);
    node.links.payBillsSoon();
    keepTime();
  }

  private void perform(Effect effect) {
    if (!(effect instanceof Effect.Observe)) {
      world.tell(this, () -> Narrator.of(effect));
    }
    switch (effect) {
      case Effect.Answer(long id, var reply) -> {
        Consumer<Reply> asker = requireNonNull(askers.remove(id), "a request is answered once");
        asker.accept(reply);
      }
      case Effect.Show(long id, var plan) ->
          node.after(world.dice().between(0, 3), () -> show(id, plan));
      case Effect.Send(var worker, var order) -> send(cluster.worker(worker), order);
      case Effect.Advise(var id, var advice) -> {
        Worker worker = cluster.worker(id);
        if (worker.isLinkedTo(node)) {
          cluster.network.send(node, worker, () -> worker.secretWrites.heed(advice));
        }
      }
      case Effect.Tell(int shard, var message) ->
          cluster.toLeader(node, shard, term -> term.handle(new Event.Told(message)));
      case Effect.Consult(int shard, var message) -> {
        cluster.oracle.consulted(message);
        cluster.toLeader(node, shard, term -> term.handle(new Event.Consulted(message)));
      }
      case Effect.Observe(var workflow, Effect.Observation.StepCommitted(var step, _, _)) ->
          cluster.oracle.observed(workflow.key(), step);
      case Effect.Observe(var workflow, Effect.Observation.Entered(var phase)) ->
          cluster.oracle.observed(workflow.key(), phase);
      case Effect.Observe(_, Effect.Observation.Prepared _),
          Effect.NoticeLost _,
          Effect.FiringDue _ -> {}
    }
  }

  /** As a node does it: later, and with stand-ins, whose texts are fetched afterwards. */
  private void show(long id, AnswerPlan plan) {
    if (over) {
      return;
    }
    Reply reply = plan.read(store, world.dice().oneOf(0, 100, AnswerPlan.INLINE_BYTES));
    if (reply instanceof Reply.Found found) {
      reply = new StoredValues(store, found.submission()).load(found);
    }
    perform(new Effect.Answer(id, reply));
  }

  /** The oracle judges a call alike, whether or not it is staged. */
  static ToWorker unstaged(ToWorker order) {
    return switch (order) {
      case ToWorker.StageRead staged -> staged.read();
      case ToWorker.GoWrite go -> go.release();
      default -> order;
    };
  }

  private void send(Worker worker, ToWorker message) {
    ToWorker order = unstaged(message);
    if (order instanceof ToWorker.Release release) {
      cluster.oracle.dispatched(release.call(), worker.id);
      world.reachedIf(!tenure.leads(), Race.DEPOSED_LEADER_RELEASES);
    } else if (order instanceof ToWorker.Read(var call, var version, _)) {
      cluster.oracle.ordered(call, version);
    } else if (order instanceof ToWorker.Forget(var calls)) {
      cancelled.addAll(calls);
    }
    if (worker.line != null) {
      worker.line.order(node, message);
    } else if (node.links.reachOrSendFor(worker)) {
      cluster.network.send(node, worker, () -> worker.obey(node.name, order));
    }
    cluster.liars.overhear(this, worker.id, order);
  }

  private void keepTime() {
    long due = leader.nextWakeAt();
    if (due < wakeAt) {
      wakeAt = due;
      node.after(due - node.clock(), () -> wake(due));
    }
    Urgency urgency = leader.urgency();
    if (urgency != Urgency.NONE) {
      long at = world.now() + world.dice().between(0, urgency == Urgency.URGENT ? 5 : 100);
      if (at < cutAt) {
        cutAt = at;
        node.after(at - world.now(), () -> cut(at));
      }
    }
  }

  private void wake(long due) {
    if (wakeAt == due) {
      wakeAt = NEVER;
      handle(new Event.TimePassed());
    }
  }

  private void cut(long at) {
    if (cutAt == at && !over) {
      cutAt = NEVER;
      Batch batch = leader.cut();
      cluster.oracle.proposed(batch);
      tenure.appendDecided(batch, () -> handle(new Event.Committed()));
    }
  }

  void end() {
    over = true;
    leader.resign(node.clock());
  }

  boolean isIdle() {
    return census().equals(NOTHING) && abandoned.containsAll(askers.keySet());
  }

  Census census() {
    return leader.census();
  }

  @Override
  public String toString() {
    return node + "/s" + seat.shard() + "t" + seat.term();
  }
}
