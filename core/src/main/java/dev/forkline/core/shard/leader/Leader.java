package dev.forkline.core.shard.leader;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.LockMessage;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.Census;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.Event;
import dev.forkline.core.shard.NodePorts;
import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.shard.Urgency;
import dev.forkline.core.shard.WorkflowBug;
import dev.forkline.core.shard.keys.KeyLocks;
import dev.forkline.core.shard.keys.LockLines;
import dev.forkline.core.shard.keys.LockMail;
import dev.forkline.core.shard.permits.Allowances;
import dev.forkline.core.shard.permits.KeepersLog;
import dev.forkline.core.shard.prepare.Preparations;
import dev.forkline.core.shard.reads.OpenReadAttempts;
import dev.forkline.core.shard.reads.ReadParts;
import dev.forkline.core.shard.requests.ClientRequests;
import dev.forkline.core.shard.requests.Watchers;
import dev.forkline.core.shard.settling.WriteSearches;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.PendingFacts;
import dev.forkline.core.shard.term.ShardMail;
import dev.forkline.core.shard.term.TenantScheduler;
import dev.forkline.core.shard.turns.KeyClaim;
import dev.forkline.core.shard.workflow.OrphanedWrites;
import dev.forkline.core.shard.workflow.ParkedRun;
import dev.forkline.core.shard.workflow.Run;
import dev.forkline.core.shard.workflow.RunParts;
import dev.forkline.core.shard.workflow.Runs;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.shard.writes.WriteParts;
import dev.forkline.core.shard.writes.WriteStages;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The leader of one shard for one term. It is pure: the same events give the same effects.
 *
 * <p>To follow a workflow: {@link ClientRequests} starts a {@link Run}. The run takes its steps in
 * order, each as a {@code Turn}. {@code ReadTurn} holds the commit rule for reads; {@code
 * WriteMachine}, the rules for writes. The {@link PendingFacts} holds back whatever the outside
 * could see until the facts under it are committed.
 */
public final class Leader {
  private final Context context;
  private final NodeShares held;
  private final ShardMail mail;
  private final TenantScheduler scheduler;
  private final OpenReadAttempts attempts;
  private final Writes writes;
  private final WriteStages stages = new WriteStages();
  private final ReportFilter filter;
  private final KeyLocks keys;
  private final LockLines lines;
  private final Watchers watchers;
  private final Runs runs;
  private final Preparations preparations;
  private final WriteSearches searches;
  private final KeepersLog keepersLog;
  private final Adoptions adoptions;
  private final ClientRequests requests;
  private boolean untouched = true;

  /** Takes over a shard. The store must hold the whole log of every earlier term. */
  public Leader(ShardTerm seat, Store store, NodePorts node, long now) {
    this(new Context(seat, store, node, now), _ -> {});
  }

  /**
   * Like the constructor, but the questions for the workers go to {@code atOnce} before the shard
   * is loaded, so that they answer meanwhile.
   */
  public static Leader askingFirst(
      ShardTerm seat, Store store, NodePorts node, long now, Consumer<Effect> atOnce) {
    return new Leader(
        new Context(seat, store, node, now), context -> context.takeEffects().forEach(atOnce));
  }

  private Leader(Context context, Consumer<Context> beforeLoading) {
    this.context = context;
    held = new NodeShares(context);
    Allowances allowances = held.allowances;
    mail = new ShardMail(context);
    scheduler = new TenantScheduler(context);
    List<WorkerId> asked = Adoption.askAll(context);
    beforeLoading.accept(context);
    try {
      mail.start(this::onNewLeader);
      attempts = new OpenReadAttempts(context, allowances);
      writes =
          new Writes(
              new WriteParts(
                  context, held.portions, allowances, held.queue, mail, stages, this::check));
      filter = new ReportFilter(context, attempts, writes, stages);
      keys = new KeyLocks(context, mail, this::hasOlderWorkflows);
      lines = new LockLines(new LockMail(context, mail));
      watchers = new Watchers(context, writes, this::progress, this::run, this::parked);
      var reads =
          new ReadParts(
              context,
              scheduler,
              held.portions,
              allowances,
              held.queue,
              attempts,
              held.rooms,
              held.sharers);
      var parts = new RunParts(context, scheduler, held.portions, mail, reads, writes, watchers);
      runs = new Runs(parts);
      searches = new WriteSearches(reads, runs, mail, keys);
      OrphanedWrites.halt(context, writes, runs);
      preparations = new Preparations(reads);
      keepersLog = new KeepersLog(context);
      adoptions =
          new Adoptions(
              context, allowances, attempts, new InheritedReadUsers(runs, writes, searches), asked);
      requests = new ClientRequests(parts, runs, watchers, preparations);
    } catch (RuntimeException | StackOverflowError e) {
      held.giveBack(); // Nobody could resign it.
      throw e;
    }
    try {
      blaming(context::runChores);
    } catch (RuntimeException | StackOverflowError e) {
      resign(context.now());
      throw e;
    }
  }

  /** Handles one event. After an exception, only {@link #resign} may follow. */
  public List<Effect> on(Event event, long now) {
    blaming(() -> handle(event, now));
    return context.takeEffects();
  }

  private void blaming(Runnable work) {
    try {
      work.run();
    } catch (WorkflowBug bug) {
      runs.blame(bug);
      throw bug;
    }
  }

  private void handle(Event event, long now) {
    context.advanceTo(now);
    if (untouched) {
      untouched = false;
      adoptions.begin(keepersLog);
    }
    switch (event) {
      case Event.Asked(long id, Request.ReadLock request) -> lines.answer(id, request);
      case Event.Asked(long id, var request) -> requests.handle(id, request);
      case Event.Abandoned(long id, var workflow) -> watchers.drop(id, workflow);
      case Event.Committed() -> context.pendingFacts.committed();
      case Event.TimePassed() -> context.alarms.takeDue(context.now()).forEach(context::soon);
      case Event.Reported(var worker, var message) -> onReport(worker, message);
      case Event.Digested(var worker, _) when !context.node.workers().isBelieved(worker) -> {}
      case Event.Digested(var worker, var fingerprint) -> writes.onDigest(worker, fingerprint);
      case Event.Told(var message) -> onKeyMessage(message);
      case Event.Consulted(var message) -> attempts.copyMail.on(message);
      case Event.Admitted(long ticket) -> held.admitted(ticket);
      case Event.GuardAsked() -> keepersLog.serve();
      case Event.RanAside(long ticket) -> context.ranAside(ticket);
      case Event.SharingChanged(long search) -> held.sharers.onChanged(search);
      case Event.WorkerJoined(var worker) -> {
        attempts.onJoined(worker);
        adoptions.of(worker).ifPresent(adoption -> adoption.onJoined(worker));
      }
      case Event.WorkerLost(var worker) when context.isStranger(worker) -> {}
      case Event.WorkerLost(var worker) -> {
        attempts.onLost(worker);
        writes.onLost(worker);
        stages.onLost(worker);
        held.allowances.reviewSoon();
        adoptions.of(worker).ifPresent(adoption -> adoption.expectNothingFrom(worker));
      }
    }
    context.runChores();
    context.pendingFacts.boundary();
  }

  private @Nullable Progress progress(WorkflowKey key) {
    return runs.progress(key);
  }

  private void check(WriteDriver write) {
    searches.follow(write);
  }

  private boolean hasOlderWorkflows() {
    return runs.hasOlderWorkflows();
  }

  private @Nullable Run run(WorkflowKey key) {
    return runs.get(key);
  }

  private @Nullable ParkedRun parked(WorkflowKey key) {
    return runs.parked(key);
  }

  private void onReport(WorkerId worker, FromWorker message) {
    switch (filter.believed(worker, message)) {
      case null -> adoptions.keepIfEarly(worker, message);
      case FromWorker.ReadEnded(var call, var outcome, long took) ->
          attempts.onEnded(call, outcome, took);
      case FromWorker.ReadOverdue(var call, var pause) ->
          attempts.onOverdue(call, pause == null ? 0 : pause);
      case FromWorker.ReadsDelayed(_, var calls) -> {
        calls.forEach(attempts::onDelayed);
        calls.forEach(stages::onDelayed);
      }
      case FromWorker.Ready(var call) -> onReady(worker, call);
      case FromWorker.ReadLeft(var call) -> attempts.onLeft(call);
      case FromWorker.ReadDropped(var call, var outcome, long took) ->
          attempts.onDropped(call, outcome, took);
      case FromWorker.WriteEnded ended -> writes.onEnded(worker, ended);
      case FromWorker.WriteOpen open -> writes.onOpen(open);
      case FromWorker.Holding holding ->
          adoptions.onHolding(worker, holding).forEach(early -> onReport(worker, early));
    }
  }

  /**
   * What nobody will give a deadline must not keep its place. A later leader's is not for this one.
   */
  private void onReady(WorkerId worker, CallId call) {
    boolean isLater = call.shard() == context.seat.shard() && call.term() > context.seat.term();
    if (!isLater && !attempts.onReady(worker, call) && !stages.onReady(worker, call)) {
      context.send(worker, new ToWorker.Withdraw(call));
    }
  }

  private void onKeyMessage(KeyMessage message) {
    switch (message) {
      case KeyMessage.Numbered numbered -> {
        KeyMessage inner = mail.open(numbered);
        if (inner != null) {
          onKeyMessage(inner);
        }
      }
      case KeyMessage.OfFind(var inner) -> searches.on(inner);
      case KeyMessage.OfLock(var inner) -> onLockMessage(inner);
      case KeyMessage.Received receipt -> mail.onReceived(receipt);
      case KeyMessage.Withdrawn withdrawn -> keys.onWithdrawn(withdrawn);
      case KeyMessage.Claim claim -> keys.onClaim(claim);
      case KeyMessage.Unsettled unsettled -> keys.onUnsettled(unsettled);
      case KeyMessage.Settled settled -> keys.onSettled(settled);
      case KeyMessage.Granted granted -> onGranted(granted);
      case KeyMessage.Recorded recorded -> writes.onRecorded(recorded.holder());
      case KeyMessage.Taken taken ->
          runs.claimOf(taken.claimant(), taken.key()).ifPresent(c -> c.on(taken));
      case KeyMessage.Vacant _ -> {} // An earlier leader asked.
      case KeyMessage.Survey survey -> keys.older.on(survey);
      case KeyMessage.Surveyed answer -> keys.older.on(answer);
      case KeyMessage.NoOlderKeys _ -> keys.older.onEnded();
      case KeyMessage.Shared shared ->
          runs.claimOf(shared.claimant(), shared.key()).ifPresent(c -> c.on(shared));
    }
  }

  private void onLockMessage(LockMessage message) {
    switch (message) {
      case LockMessage.Wants wish -> lines.on(wish);
      case LockMessage.Leaves news -> lines.on(news);
      case LockMessage.Stays answer -> lines.on(answer);
      case LockMessage.Awarded award -> runs.bids.on(award);
      case LockMessage.InLine place -> runs.bids.on(place);
      case LockMessage.Busy refusal -> runs.bids.on(refusal);
      case LockMessage.Superseded news -> runs.bids.on(news);
    }
  }

  /** Says again where each key and lock stands that this shard has in common with that one. */
  private void onNewLeader(int shard) {
    keys.onNewLeader(shard);
    lines.onNewLeader(shard);
    runs.bids.onNewLeader(shard);
    writes.onNewLeader(shard);
    runs.claims().forEach(claim -> claim.onNewLeader(shard));
  }

  private void onGranted(KeyMessage.Granted granted) {
    WriteDriver delivery = writes.get(granted.holder());
    if (delivery != null && granted.key().equals(delivery.order().sharedKey())) {
      delivery.reportToKeyShard();
      return;
    }
    KeyClaim claim = runs.claimOf(granted.holder(), granted.key()).orElse(null);
    ParkedRun parked = runs.parked(granted.holder().workflow());
    if (claim != null) {
      claim.on(granted);
    } else if (!writes.isParked(granted.holder()) && (parked == null || !parked.keeps(granted))) {
      // A step never claims again once it has moved on, so a grant that finds neither a write nor a
      // claim will never be used. If that write was applied, its receipt is already recorded.
      SharedKey.Receipt receipt =
          mayBeLost(granted.holder()) ? SharedKey.Receipt.ofALostWrite(context.now()) : null;
      mail.tellKeyShard(
          granted.key(), new KeyMessage.Settled(granted.key(), granted.holder(), receipt));
    }
  }

  /** Whether a lost majority may have taken this write with it, or its key's receipt. */
  private boolean mayBeLost(WriteId write) {
    if (!context.hasLostAMajority()) {
      return false;
    }
    Submission submission = context.store.submission(write.workflow());
    Progress progress = runs.progress(write.workflow());
    return submission == null
        || !submission.nonce().equals(write.nonce())
        || progress == null
        || !context.isCleared(progress.clearedFor());
  }

  /** Runs the action once what a namespace's events so far lead to is committed, if ever. */
  public void afterCommit(String namespace, Runnable action) {
    scheduler.afterQueued(namespace, () -> context.pendingFacts.then(namespace, action));
  }

  /**
   * Says whether a write that this leader has just ordered may still leave. An order can wait in
   * its node, so the thread that hands it to its worker asks at that moment.
   */
  public BooleanSupplier lastLook(ToWorker.Release release) {
    WriteDriver delivery = writes.get(release.write());
    CallId call = release.call().id(); // The answer may be kept for longer than the arguments.
    return () -> delivery != null && delivery.mayLeave(call);
  }

  /** When {@link Event.TimePassed} is next due. */
  public long nextWakeAt() {
    return untouched ? context.now() : context.alarms.nextAt();
  }

  /** Runs the action within a later event, once all that is decided so far is committed. */
  public void afterAllCommitted(Runnable action) {
    context.pendingFacts.afterAll(action);
  }

  /** Runs the action within a later event, once this leader has proved that it still leads. */
  public void afterRound(Runnable action) {
    context.pendingFacts.then(PendingFacts.SHARD, action);
  }

  /** How soon to call {@link #cut}. */
  public Urgency urgency() {
    return context.pendingFacts.urgency();
  }

  /** How many workflows and readers are held up until the next {@link #cut}. */
  public int waiters() {
    return context.pendingFacts.waiters();
  }

  /** Whether the next batch can gather no more. */
  public boolean hasFullBatch() {
    return context.pendingFacts.isOverflowing();
  }

  /** Sets the size at which it ends a batch. A simulation makes it small, to have backlogs. */
  public void aimForBatchesOf(long bytes) {
    context.pendingFacts.aimFor(bytes);
  }

  /** The next log entry. Answer with {@link Event.Committed}, or {@link #resign} on any failure. */
  public Batch cut() {
    return context.pendingFacts.cut(context.now());
  }

  /** Gives each namespace whose facts queue for a later batch, with how long they have. */
  public void surveyBacklog(ObjLongConsumer<String> waitedMillis) {
    context.pendingFacts.surveyBacklog(context.now(), waitedMillis);
  }

  /** Gives back all that this leader holds of its node. It takes no event afterwards. */
  public void resign(long now) {
    context.advanceTo(now);

    held.allowances.endPermits();
    try {
      writes.resign();
      runs.resign();
      preparations.resign();
      searches.resign();
    } finally {
      held.giveBack();
    }
  }

  /** Counts what it holds. */
  public Census census() {
    return new Census(
        runs.count(),
        runs.calls() + preparations.calls(),
        attempts.count(),
        writes.count(),
        keys.count() + lines.count(),
        watchers.count());
  }
}
