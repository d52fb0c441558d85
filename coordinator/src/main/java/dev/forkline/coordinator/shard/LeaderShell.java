package dev.forkline.coordinator.shard;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.process.Halt;
import dev.forkline.coordinator.status.NodeStatus;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.history.AnswerPlan;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.Census;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.Event;
import dev.forkline.core.shard.NodePorts;
import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.shard.leader.Leader;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Program;
import dev.forkline.replication.Log;
import dev.forkline.store.ShardStore;
import dev.forkline.store.failure.StoreFailedException;
import dev.forkline.store.history.Compressor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shell of one shard's {@link Leader}: feeds it events, and carries out its effects. */
final class LeaderShell {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderShell.class);
  private static final int FACTS_WORTH_A_THREAD = 400;
  private static final int QUICKLY_COUNTED_WORKFLOWS = 50;
  private static final long SLOW_CENSUS_MILLIS = 2_000;

  /** A batch on its way, which this node's replica need not decode again. */
  record InFlight(byte[] entry, Batch batch) {}

  final ShardTerm seat;
  private final Log log;
  private final ShardStore store;
  private final NodeServices node;
  private final LeaderCrashes crashes;
  private final LeaderThreads threads;
  private final StoreReaders readers;
  private final IntSupplier leadersHere;
  private final TermTime time;
  private final LargeDefinitions.Account definitions;
  private final Mailbox mailbox;
  private final BatchTimer batchTimer = new BatchTimer();
  private final CommitTime commitTime = new CommitTime();
  private final AtomicLong requestIds = new AtomicLong();
  private final Map<Long, CompletableFuture<Reply>> requests = new ConcurrentHashMap<>();
  private final List<CompletableFuture<ShardStore>> awaitingRound = new ArrayList<>();
  private final Set<Runnable> awaitingCommit = new HashSet<>();

  private @Nullable Leader leader;
  private long now;
  private long censusAt;
  private long batches;
  private long batchBytes;
  private boolean failed;
  private volatile @Nullable InFlight inFlight;
  private volatile NodeStatus.@Nullable Work work;
  private volatile long queueMillis;
  private volatile boolean over;

  LeaderShell(
      ShardTerm seat,
      Log log,
      ShardStore store,
      LeaderCrashes crashes,
      NodeServices node,
      IntSupplier leadersHere,
      TermTime time,
      LargeDefinitions.Account definitions,
      LeaderThreads threads,
      StoreReaders readers) {
    this.readers = readers;
    this.seat = seat;
    this.log = log;
    this.store = store;
    this.node = node;
    this.crashes = crashes;
    this.time = time;
    this.definitions = definitions;
    this.threads = threads;
    this.leadersHere = leadersHere;
    mailbox = new Mailbox(threads, tasks -> Halt.onFailure(name(), () -> turn(tasks)).run());
  }

  /** Starts loading the shard's live workflows. Requests queue meanwhile. */
  void start() {
    mailbox.execute(() -> {});
  }

  void post(Event event) {
    Supplier<Event> waiting = ageing(event);
    mailbox.execute(() -> handle(waiting.get()));
  }

  /** A shared key's window runs while the report of its write lies in the mailbox. */
  static Supplier<Event> ageing(Event event) {
    if (!(event instanceof Event.Reported(var worker, FromWorker.WriteEnded ended))) {
      return () -> event;
    }
    long postedAt = ClusterClock.monotonicMillis();
    return () -> new Event.Reported(worker, ended.after(ClusterClock.monotonicMillis() - postedAt));
  }

  /**
   * {@code done} runs once what the event leads to in that namespace is committed, or cannot be.
   */
  void post(Event event, String namespace, Runnable done) {
    Supplier<Event> waiting = ageing(event);
    mailbox.execute(
        () -> {
          awaitingCommit.add(done);
          handle(waiting.get());
          if (leader == null) {
            stopAwaiting(done);
          } else {
            leader.afterCommit(namespace, () -> stopAwaiting(done));
          }
        });
  }

  private void stopAwaiting(Runnable done) {
    if (awaitingCommit.remove(done)) {
      done.run();
    }
  }

  CompletableFuture<Reply> ask(Request request) {
    long id = requestIds.incrementAndGet();
    var reply = new CompletableFuture<Reply>();
    requests.put(id, reply);
    reply.whenComplete(
        (_, failure) -> {
          requests.remove(id);
          if (failure != null) {
            post(new Event.Abandoned(id, request.key()));
          }
        });
    mailbox.execute(
        () -> {
          if (over) {
            reply.completeExceptionally(
                failed ? new UnavailableException(LeaderCrashes.WHAT) : deposed());
          } else if (awaitsItsRunbook(request)) {
            reply.completeExceptionally(
                new UnavailableException("Its leader is still compiling that long runbook."));
          } else if (!reply.isDone()) {
            handle(new Event.Asked(id, request));
          }
        });
    return reply;
  }

  private boolean awaitsItsRunbook(Request request) {
    String name =
        switch (request) {
          case Request.Submit submit -> submit.runbook();
          case Request.Prepare prepare -> prepare.runbook();
          default -> null;
        };
    String namespace = request.key().namespace();
    Program program = name == null ? null : node.catalog().program(namespace, name);
    return program != null && definitions.isCompiling(namespace, program, threads::executeBeside);
  }

  /** Gives the store after a round that starts from now, when it holds all that has been shown. */
  CompletableFuture<ShardStore> proveLead() {
    return storeAfter(Leader::afterRound);
  }

  /** Like {@link #proveLead}, and the store holds all that this leader has decided so far. */
  CompletableFuture<ShardStore> confirm() {
    return storeAfter(Leader::afterAllCommitted);
  }

  private CompletableFuture<ShardStore> storeAfter(BiConsumer<Leader, Runnable> wait) {
    var confirmed = new CompletableFuture<ShardStore>();
    mailbox.execute(
        () -> {
          if (leader == null) {
            confirmed.completeExceptionally(deposed());
          } else {
            awaitingRound.add(confirmed);
            wait.accept(
                leader,
                () -> {
                  confirmed.complete(store);
                  awaitingRound.removeIf(CompletableFuture::isDone);
                });
          }
        });
    return confirmed;
  }

  @Nullable InFlight inFlight() {
    return inFlight;
  }

  NodeStatus.@Nullable Work work() {
    return work;
  }

  /** Takes a census, and says how far behind the leader is. Loading does not count as lag. */
  long survey() {
    if (work == null) {
      return 0;
    }
    long askedAt = ClusterClock.monotonicMillis();
    mailbox.execute(
        () -> {
          queueMillis = ClusterClock.monotonicMillis() - askedAt;
          takeCensus();
          if (leader != null) {
            leader.surveyBacklog(node.admission()::standing);
          }
        });
    return mailbox.takeLagMillis();
  }

  /** News of a commit passes the mailbox's queue, but the events that it is for have not. */
  long takeCommitDelayMillis() {
    return Math.max(queueMillis, commitTime.takeExcessMillis(ClusterClock.monotonicMillis()));
  }

  /** Waits for the present turn, after which the leader touches nothing. Askers try again. */
  synchronized void end() {
    over = true;
    mailbox.cancelAlarm();
    time.counted.end();
    if (leader != null) {
      Leader resigning = leader;
      leader = null;
      try {
        resigning.resign(tick());
      } catch (RuntimeException bug) {
        report(bug);
      }
    }
    List.copyOf(awaitingCommit).forEach(this::stopAwaiting);
    time.end();
    definitions.close();
    requests.values().forEach(reply -> reply.completeExceptionally(deposed()));
    awaitingRound.forEach(confirmed -> confirmed.completeExceptionally(deposed()));
  }

  private synchronized void turn(Runnable tasks) {
    try {
      node.clock().settle();
      if (!over && !node.clock().isAgreed()) {
        resign(); // It could free a key, or end a wait, too early.
      }
      if (leader == null && !over) {
        load();
      }
      tasks.run();
      if (leader != null) {
        keepTime(leader);
      }
    } catch (StoreFailedException e) {
      LOG.error("Giving up shard {}, since its store cannot be read", seat.shard(), e);
      resign();
    } catch (RuntimeException | StackOverflowError bug) {
      // Nothing that this leader decided counts before it is committed, so it can just be dropped.
      // To halt instead would take every shard down, node after node, if the cause is in the log.
      report(bug);
      failed = true;
      end();
      threads.setAlarm(() -> threads.execute(() -> log.resign(seat.term())), crashes.note(bug));
    }
  }

  private void report(Throwable bug) {
    LOG.error(
        "The leader of shard {} met a bug, and gives up. Please report this.", seat.shard(), bug);
  }

  private void load() {
    var surroundings =
        new NodePorts(
            node.catalog(),
            node.workers(),
            node.admission(),
            node.gate(),
            node.planner(),
            time,
            node.sharedReads(),
            this::post,
            crashes.quarantine,
            definitions,
            node.clock()::leadOverWallsMillis,
            node.clock().reachedBeforeStart(),
            node.publicUrl());
    leader = Leader.askingFirst(seat, store, surroundings, tick(), this::perform);
    time.counted.onLoaded();
    takeCensus();
  }

  private void keepTime(Leader running) {
    if (running.nextWakeAt() <= tick()) {
      handle(new Event.TimePassed());
    }
    long cutAt = batchTimer.dueAt(running.urgency(), now);
    if (!running.hasFullBatch()) {
      cutAt = Math.max(cutAt, batchTimer.gathersUntil(running.waiters()));
    }
    if (cutAt <= now) {
      batchTimer.noteWaiters(running.waiters(), now);
      append(running.cut());
      cutAt = BatchTimer.NEVER;
    }
    mailbox.wakeBy(Math.min(cutAt, running.nextWakeAt()), now);
  }

  private void append(Batch decided) {
    batchTimer.note(decided);
    batchTimer.cut(
        decided.facts().size(), leadersHere.getAsInt(), node.admission().roundGapMillis(), now);
    batches++;
    commitTime.began(ClusterClock.monotonicMillis());
    if (decided.facts().size() < FACTS_WORTH_A_THREAD) {
      propose(decided);
    } else {
      threads.executeBeside(() -> besideTurns(() -> propose(decided)));
    }
  }

  private void propose(Batch decided) {
    int format = node.format().get();
    Batch batch = Compressor.pack(decided, format);
    byte[] entry = batch.facts().isEmpty() ? new byte[0] : Codec.encode(batch, format);
    invariant(
        entry.length == 0 || Codec.formatOf(entry) <= node.format().get(),
        "every replica reads what is logged",
        seat);

    // In this order, since whoever ends a leader then waits for the batch that it has in flight.
    inFlight = new InFlight(entry, batch);
    if (over) {
      inFlight = null;
      return;
    }
    int bytes = entry.length;
    log.append(seat.term(), entry)
        .whenComplete(
            (_, failure) -> {
              mailbox.executeFirst(() -> appended(bytes, failure));
              threads.hurry(); // Rounds are few, and every write and answer waits for one.
            });
  }

  private void appended(int bytes, @Nullable Throwable failure) {
    batchBytes += bytes;
    inFlight = null;
    commitTime.ended(ClusterClock.monotonicMillis());
    if (failure == null) {
      handle(new Event.Committed());

    } else {

      resign();
    }
  }

  private void resign() {
    end();
    log.resign(seat.term());
  }

  private void handle(Event event) {
    if (leader != null) {
      leader.on(event, tick()).forEach(this::perform);
    }
  }

  private void perform(Effect effect) {
    switch (effect) {
      case Effect.Answer(long id, var reply) -> {
        CompletableFuture<Reply> open = requests.get(id);
        if (open != null) {
          open.complete(reply);
        }
      }
      case Effect.Show(long id, var plan) ->
          readers.forSteps(plan.key().namespace(), plan.stepCount()).execute(() -> show(id, plan));
      case Effect.Send(var worker, var message) ->
          node.workers()
              .send(worker, HostBar.applied(message, node.metadata().catalog()), lastLook(message));
      case Effect.Advise(var worker, var message) -> node.workers().advise(worker, message);
      case Effect.Tell tell -> node.mesh().sendToLeader(tell.shard(), Shards.KEYS, tell);
      case Effect.Consult consult ->
          node.mesh().sendToLeader(consult.shard(), Shards.COPIES, consult);
      case Effect.Observe(var workflow, var what) -> {
        if (what instanceof Effect.Observation.StepCommitted(var step, _, _)) {
          time.committed(workflow.key().namespace(), step);
        }
        observe(o -> o.observe(workflow, what));
      }
      case Effect.FiringDue(var firing) -> observe(observer -> observer.firingDue(firing));
      case Effect.NoticeLost(var notice, var reason) -> {
        LOG.warn(
            "The {} notice of {} may not have reached anyone, so look at that workflow: {}",
            notice.step(),
            notice.workflow(),
            reason);
        observe(observer -> observer.noticeLost(notice));
      }
    }
  }

  private BooleanSupplier lastLook(ToWorker order) {
    ToWorker.Release release = order.released();
    if (release == null) {
      return () -> true;
    }
    BooleanSupplier mayLeave = requireNonNull(leader).lastLook(release);
    // The next leader may answer a cancel that this one never hears of.
    return () -> !over && mayLeave.getAsBoolean();
  }

  /** On a reader's thread. */
  private void show(long id, AnswerPlan plan) {
    CompletableFuture<Reply> open = requests.get(id);
    if (open == null) {
      return;
    }
    besideTurns(
        () -> {
          Reply reply = plan.read(store, AnswerPlan.INLINE_BYTES);
          // After the term, the store may have been set back to a snapshot, and lack the steps.
          if (!over) {
            open.complete(reply);
          }
        });
  }

  /** A failure of work on another thread counts as if a turn had met it. */
  private void besideTurns(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException e) {
      mailbox.execute(
          () -> {
            if (!over) {
              throw e;
            }
          });
    }
  }

  private void observe(Consumer<Observer> call) {
    try {
      call.accept(node.observer());
    } catch (RuntimeException e) {
      LOG.warn("An observer failed", e); // Metrics and traces are not worth a node.
    }
  }

  private void takeCensus() {
    if (leader != null && now >= censusAt) {
      Census c = leader.census();
      // It visits every workflow.
      censusAt = c.workflows() > QUICKLY_COUNTED_WORKFLOWS ? now + SLOW_CENSUS_MILLIS : 0;
      work =
          new NodeStatus.Work(
              c.workflows(),
              c.calls(),
              c.openAttempts(),
              c.writes(),
              c.openKeys(),
              c.watchers(),
              batches,
              batchBytes,
              mailbox.busyPercent());
    }
  }

  private long tick() {
    now = Math.max(now, node.clock().now());
    return now;
  }

  private String name() {
    return "the leader of shard " + seat.shard();
  }

  static UnavailableException deposed() {
    return new UnavailableException("Its leader has just changed.");
  }
}
