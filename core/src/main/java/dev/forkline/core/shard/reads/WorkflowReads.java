package dev.forkline.core.shard.reads;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.room.ReadRoom;
import dev.forkline.core.shard.copies.CopyInquiry;
import dev.forkline.core.shard.copies.CopyLedger;
import dev.forkline.core.shard.permits.Allowances;
import dev.forkline.core.shard.permits.GateQueue;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.progress.ProgressLog;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.OffThreadEvals;
import dev.forkline.core.shard.term.Pause;
import dev.forkline.core.sharing.Milestone;
import dev.forkline.core.sharing.SharedReads;
import dev.forkline.core.speculation.Planner;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Glimpse;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.RequestPause;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.arguments.UnusedArgs;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.model.Invocation;
import dev.forkline.runbook.model.Ordering;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One workflow's reads, by version. A call is kept until its step is confirmed, whichever guess led
 * to it, so a corrected path finds every call that it shares with a cancelled one.
 */
public final class WorkflowReads {
  private static final int MAX_DISCARDS_KEPT = 100;
  private static final long ADOPTION_RECHECK_MILLIS = 50;

  /** Workers and leaders both read their clocks in whole milliseconds. */
  private static final long AGE_ERROR_MILLIS = 2;

  private final ReadParts parts;
  private final Context context;
  private final OpenReadAttempts attempts;
  private final Map<Version, ReadCall> calls = new LinkedHashMap<>(4);
  private final NavigableMap<Integer, StepRoom> rooms = new TreeMap<>();
  private final List<Phase.Discarded> discarded = new ArrayList<>(0);
  private final Map<Integer, Integer> spareAttempts = new TreeMap<>();
  private final OffThreadEvals offThreadEvals;
  public final ReadPauses pauses = new ReadPauses();

  /** Ended attempts whose workers keep their refusals for a new leader, until those are logged. */
  private final List<ReadAttempt> refused = new ArrayList<>(0);

  private final @Nullable SharingBarriers precedents;

  /** In serial mode, the latest term whose reply a step has used. Older calls came before it. */
  private long serialTerm;

  private int refusedStep = -1;
  private long refusedAt;
  private @Nullable PausedVersions paused;
  private ReadsOwner owner;
  private Prefix prefix;

  public WorkflowReads(ReadsOwner owner, ReadParts parts, Prefix prefix) {
    this.owner = owner;
    this.parts = parts;
    this.context = parts.context();
    this.attempts = parts.attempts();
    this.prefix = prefix;
    SharedReads sharedReads = context.node.sharedReads();
    precedents = sharedReads == null ? null : new SharingBarriers(context, sharedReads);
    offThreadEvals =
        new OffThreadEvals(
            context, parts.portions(), prefix.submission().key().namespace(), this::wake);
  }

  /** Runs a call's work that no move of its owner has asked for. It logs nothing. */
  public void guarded(Runnable work) {
    context.node.quarantine().abandoning(prefix.submission().key(), work, bug -> owner.onBug(bug));
  }

  public OffThreadEvals offThreadEvals() {
    return offThreadEvals;
  }

  /** From now on its calls, open ones too, work for another owner with the same runbook. */
  public WorkflowReads passTo(ReadsOwner heir, Prefix heirsPrefix) {
    owner = heir;
    prefix = heirsPrefix;

    return this;
  }

  public ReadCall call(Step step, Version version) {
    return calls.computeIfAbsent(
        version, _ -> new ReadCall(this, context, step, prefix.tool(step), version));
  }

  /**
   * A step's tool has changed in its turn. The calls that this leaves as they are take its new
   * name, with their replies, their open attempts and the time that they have used. Other jobs are
   * dropped.
   */
  public void follow(Step step, Tool changed) {
    for (ReadCall call : List.copyOf(calls.values())) {
      Version renamed = call.version().withTool(changed.digest());
      if (renamed.step() == step.index()
          && call.isInTurn()
          && !calls.containsKey(renamed)
          && call.suits(changed)) {
        calls.remove(call.version());
        calls.put(renamed, call);
        call.follow(changed);
      }
    }
    dropOpenJobs(step, version -> !version.tool().equals(changed.digest()));
  }

  GateQueue queue() {
    return parts.queue();
  }

  /**
   * Drops the prepared calls that a workflow could not use at once, and that may go stale before
   * their turns. The planner then starts them together, where their turns would one by one.
   */
  public void dropAgingPrepared() {
    retire(
        call ->
            !call.isInTurn()
                && prefix.submission().isPrepared(call.sentAt())
                && context.now() - call.sentAt() > prefix.freshFor(call.version()) * 3 / 4,
        List.of());
  }

  StepRoom room(Step step) {
    Submission submission = prefix.submission();
    var name = new ReadRoom.StepName(submission.key().namespace(), submission.runbook(), step.id());
    return rooms.computeIfAbsent(
        step.index(), _ -> parts.rooms().open(name, requireNonNull(step.tool()), this::wake));
  }

  @Nullable Sharer sharer(ReadCall call, Tool tool) {
    SharedReads sharedReads = context.node.sharedReads();
    return sharedReads != null && prefix.shares(tool) && call.version().glimpse() == null
        ? new Sharer(call, this, context, parts.sharers(), sharedReads, tool)
        : null;
  }

  @Nullable String droppedArgument(Step step, Tool tool, Version version) {
    return UnusedArgs.ofRead(step, prefix.pinnedTool(step), tool, version.args(), prefix.dialect());
  }

  /** What another workflow's call must have come after, to stand for this version. */
  @Nullable Milestone precedent(Version version, Tool tool) {
    return requireNonNull(precedents).of(version, tool, prefix);
  }

  /** A step that was not skipped has just been confirmed. */
  public void onStepRan(Step step) {
    Step hint = step.hint();
    if (hint != null) {
      Version any = prefix.version(hint, Json.NULL, 0);
      context.node.gate().creditHint(target(prefix.tool(hint), any), context.now());
    }
    if (precedents != null) {
      precedents.confirmed(step, prefix);
    }
  }

  public void onRoundAnswered(Step poll) {
    if (precedents != null) {
      precedents.roundAnswered(prefix.shares(prefix.tool(poll)));
    }
  }

  public @Nullable ReadCall find(Version version) {
    return calls.get(version);
  }

  public Collection<ReadCall> calls() {
    return calls.values();
  }

  /** Starts a read ahead of its turn, or hedges one. */
  public void start(Planner.Want want) {
    Step step = stepOf(want.version());
    CallGate.Bid bid = want.bid();
    boolean early = step.index() > prefix.length();
    ToolEffect effect = prefix.tool(step).effect();
    invariant(
        want.version().glimpse() == null
            || (!want.sure() && Ordering.mayStartEarly(prefix::tool, step)),
        "a scout or a hint is a guess",
        want.version());
    invariant(step.index() >= prefix.length(), "a confirmed step needs no call", want.version());
    invariant(
        effect == ToolEffect.READ || (effect == ToolEffect.LIVE_READ && !early),
        "only a plain read starts early",
        want.version());
    if (!isCurrent(want.version()) || (early && !mayStartEarly(step))) {
      return;
    }
    ReadCall call = call(step, want.version());
    if (want.sure()) {
      call.require();
    } else if (bid == null) {
      call.watch();
    }
    if (bid != null && (bid.hedge() || !want.sure())) {
      call.speculate(bid, !want.sure(), want.watcher());
    }
  }

  /** The planner may go by an older definition of the tool, and knows nothing of caches. */
  private boolean mayStartEarly(Step step) {
    return Ordering.mayStartEarly(prefix::tool, step) && isProved(prefix.tool(step));
  }

  /** Whether nothing that is known of caches keeps the tool's reads to their turns. */
  boolean isProved(Tool tool) {
    String namespace = prefix.submission().key().namespace();
    return !tool.needsCacheBuster()
        || context.node.planner().cacheEvidence().objection(namespace, tool) == null;
  }

  void relyOnEvidence(Tool tool) {
    String namespace = prefix.submission().key().namespace();
    context.node.planner().cacheEvidence().reliedOn(namespace, tool, context.now());
  }

  /** Whether evidence about a step's tool can let this runbook start some read early. */
  boolean gainsByAProbe(Step step, Tool tool) {
    return tool.needsCacheBuster()
        && prefix.submission().mode() != Mode.SERIAL
        && Ordering.mayStartEarly(prefix::tool, step)
        && prefix.runbook().steps().stream()
            .skip(prefix.runbook().mayBePrepared() ? 0 : 1)
            .anyMatch(it -> tool.name().equals(it.tool()));
  }

  boolean mayProbe(Version version) {
    return context.node.catalog().isCurrent()
        && isCurrent(version)
        && mayGuess(prefix.tool(stepOf(version)));
  }

  Tool presentTool(Step step) {
    return prefix.tool(step);
  }

  void watchPaused(Version version) {
    if (paused == null) {
      paused = new PausedVersions(this, context);
    }
    paused.watch(version);
  }

  boolean isToCome(Version version) {
    return version.step() >= prefix.length();
  }

  /** A call must use the definition that its name says, and the catalog can change at any time. */
  boolean isCurrent(Version version) {
    return prefix.tool(stepOf(version)).digest().equals(version.tool());
  }

  private Step stepOf(Version version) {
    Step step = prefix.runbook().steps().get(version.step());
    return version.glimpse() == Glimpse.HINT ? requireNonNull(step.hint()) : step;
  }

  /** A read is sent only after its barrier is committed, whoever asks for it. */
  boolean maySend(Version version) {
    return !attempts.isAdopting()
        && owner.awaitCommit(version.after())
        && usesLatest(version)
        && !awaitsPoolsReads(version);
  }

  private boolean awaitsPoolsReads(Version version) {
    if (!attempts.isAdoptingFromAPool()) {
      return false;
    }
    Tool tool = prefix.tool(stepOf(version));
    boolean awaits = attempts.isAdopting(PoolId.of(version.workflow().namespace(), tool));
    if (awaits) {
      wakeAt(context.now() + ADOPTION_RECHECK_MILLIS);
    }
    return awaits;
  }

  /** Whether no change of its tool can have been answered. If one can, the owner looks again. */
  private boolean usesLatest(Version version) {
    if (!context.node.catalog().isCurrent()) {
      wakeAt(context.now() + Backoff.RECHECK_MILLIS);
      return false;
    }
    boolean current = isCurrent(version);
    if (!current) {
      wakeAt(context.now() + 1);
    }
    return current;
  }

  void dispatch(ReadAttempt attempt, Step step, Tool tool) {
    Submission submission = prefix.submission();
    Version version = attempt.version();
    var place = place(attempt, tool);
    // Once its lease is over, a late order would be one call more than the tool allows.
    boolean limited = place.counted() || tool.maxRate() > 0;
    long within = limited ? attempt.call.sendWithinMillis() : 0;
    long deadline =
        limited
            ? context.node.workers().groupOf(attempt.worker).clockMillis(attempt.worker) + within
            : Long.MAX_VALUE;
    attempts.track(attempt, within, place);
    var call =
        new ToolCall(
            attempt.id,
            submission.key(),
            owner.nameOf(step),
            tool.source(),
            version.args(),
            attempt.guessed,
            null,
            submission.traceParent(),
            attempt.probe == null ? attempt.call.overdueMillis() : null,
            null,
            null,
            null,
            submission.rules());
    if (attempt.call.needsBuster(attempt.guessed)) {
      CacheProbe probe = attempt.probe;
      call = call.withBuster(probe == null ? attempt.ownBuster() : probe.comparison().buster());
    }
    boolean early = step.index() > prefix.length();
    var order = new ToWorker.Read(early ? call.wantingAge() : call, version, deadline);
    if (parts.allowances().allow(place, within) && !attempts.isDoubtedBy(attempt.worker)) {
      send(attempt, order, tool);
    } else {
      context.pendingFacts.then(
          submission.key().namespace(), () -> guarded(() -> sendLate(attempt, order, tool)));
    }
  }

  /**
   * The log may have stalled. A tool may have asked for a pause since, or an operator stepped in.
   */
  private void sendLate(ReadAttempt attempt, ToWorker.Read order, Tool tool) {

    if (attempts.isOpen(attempt.id) && mayStillLeave(attempt, order.version(), tool)) {

      send(attempt, order, tool);
    } else {
      attempts.onEnded(attempt.id, new Outcome.NotSent(), 0);
    }
  }

  private boolean mayStillLeave(ReadAttempt attempt, Version version, Tool tool) {
    boolean confirmed = attempt.kind == ReadAttempt.Kind.CONFIRMED;
    boolean sure = confirmed || attempt.kind == ReadAttempt.Kind.EARLY;
    return usesLatest(version) && (sure || mayGuess(tool)) && !attempt.call.isPaused(confirmed);
  }

  private void send(ReadAttempt attempt, ToWorker.Read order, Tool tool) {
    attempt.order = order;

    attempts.send(order, () -> mayStillLeave(attempt, order.version(), tool));
    attempts.onAtWorker(attempt.id, attempt.worker, tool);
  }

  boolean mayGuess(Tool tool) {
    Submission submission = prefix.submission();
    return context
        .node
        .catalog()
        .guessing(submission.key().namespace(), submission.runbook(), tool.name())
        .enabled();
  }

  private Allowances.Place place(ReadAttempt attempt, Tool tool) {
    return parts.allowances().place(prefix.submission().key().namespace(), tool, attempt.worker);
  }

  /** Takes over an earlier leader's read, unless no step could use it. */
  public boolean adopt(WorkerId worker, FromWorker.HeldRead held, long sentAt) {
    Version version = held.version();
    if (!version.nonce().equals(prefix.submission().nonce()) || version.step() < prefix.length()) {
      return false;
    }
    Step step = stepOf(version);
    Outcome outcome = held.outcome();
    long repliedBy = context.now() - held.ageMillis() + held.tookMillis();
    Pause pause = outcome == null ? null : Pause.in(outcome);
    boolean matters =
        ((outcome == null || outcome instanceof Outcome.Succeeded)
                && !isOutOfSerialOrder(held)
                && !mayPrecedeSubmission(held, step))
            || (pause != null && pause.endsAt(repliedBy) > context.now());
    if (!matters || !isCurrent(version)) {
      return false;
    }
    ReadCall call = call(step, version);
    Tool tool = prefix.tool(step);
    CallGate.Permit permit =
        outcome == null ? context.node.gate().adopted(target(tool, version), context.now()) : null;
    var attempt =
        new ReadAttempt(
            held.call(),
            worker,
            call,
            ReadAttempt.Kind.ADOPTED,
            held.speculative(),
            sentAt,
            permit);
    call.add(attempt);
    if (outcome == null) {
      // The worker may have got to it as late as this, and its time-out runs from then.
      long within = context.now() - held.ageMillis() - sentAt;
      attempts.track(attempt, within, place(attempt, step.limits(tool).tool()));
      attempts.onAtWorker(attempt.id, worker, tool);
    } else {
      attempt.tookMillis = held.tookMillis();
      attempt.repliedAt = Math.min(context.now(), sentAt + held.tookMillis());
      attempt.pausedAt = repliedBy;
      call.notePause(attempt, outcome);
      call.onEnded(attempt, outcome);
    }
    return true;
  }

  /** An earlier leader's read that no step has adopted can still be asked for a pause. */
  public void onStrayEnded(FromWorker.HeldRead held, long sentAt, Outcome outcome, long took) {
    Version version = held.version();
    Pause pause = Pause.in(outcome);
    if (pause != null
        && version.nonce().equals(prefix.submission().nonce())
        && isToCome(version)
        && isCurrent(version)) {
      Tool tool = prefix.tool(stepOf(version));
      var origin = held.speculative() ? RequestPause.Origin.EXTRA : RequestPause.Origin.UNSURE;
      pauses.note(version, tool, pause, origin, sentAt + took, context.now());
      wake();
    }
  }

  /**
   * A leader of an older release prepares even a read that must follow the submission. Its clock is
   * not ours, but every prepared call is speculative.
   */
  private boolean mayPrecedeSubmission(FromWorker.HeldRead held, Step step) {
    return held.speculative()
        && prefix.submission().preparedAt() != null
        && prefix.tool(step).sharesOnlyFresh();
  }

  /** Whether serial mode has used a reply, for an earlier step, that is newer than this read. */
  private boolean isOutOfSerialOrder(FromWorker.HeldRead held) {
    long sentBy = context.now() - held.ageMillis() + AGE_ERROR_MILLIS + context.seat.skewMillis();
    return prefix.submission().mode() == Mode.SERIAL
        && (held.call().term() < serialTerm || sentBy < prefix.confirmedAt());
  }

  /** Drops the calls of the steps up to {@code step}: those it used, and all its refuted ones. */
  public void retire(int step, List<ReadCall> used) {
    offThreadEvals.forget(step);
    pauses.forgetBefore(prefix.length());
    while (!rooms.isEmpty() && rooms.firstKey() <= step) {
      StepRoom room = rooms.pollFirstEntry().getValue();
      room.retire();
      // The step's output stays on the heap until it is committed.
      context.pendingFacts.eventually(prefix.submission().key().namespace(), room::close);
    }
    if (prefix.submission().mode() == Mode.SERIAL) {
      used.forEach(call -> serialTerm = Math.max(serialTerm, call.answeredInTerm()));
    }
    retire(
        call ->
            call.version().step() <= step || (serialTerm > 0 && call.hasAttemptBefore(serialTerm)),
        used);
  }

  public void retire(Predicate<ReadCall> isOver, List<ReadCall> used) {
    var spent = new ArrayList<ReadAttempt>();
    Collection<ReadCall> needed = used.size() > 1 ? new HashSet<>(used) : used;
    for (Iterator<ReadCall> each = calls.values().iterator(); each.hasNext(); ) {
      ReadCall call = each.next();
      if (isOver.test(call)) {
        each.remove();
        for (ReadAttempt attempt : call.retire(needed.contains(call))) {
          spent.add(attempt);
          boolean wasted = !needed.contains(call) || !call.isWinner(attempt);
          if (wasted && needed.contains(call)) {
            spareAttempts.merge(call.version().step(), 1, Integer::sum);
          }
          if (wasted && discarded.size() < MAX_DISCARDS_KEPT) {
            Glimpse glimpse = call.version().glimpse();
            boolean refuted = attempt.guessed && glimpse == null && !needed.contains(call);
            discarded.add(
                new Phase.Discarded(
                    call.version().step(),
                    attempt.sentAt,
                    attempt.repliedAt,
                    refuted ? owner.refuterOf(call.version()) : null,
                    glimpse));
          }
        }
      }
    }
    if (!spent.isEmpty()) {
      forgetOnceCommitted(spent); // Until then, a new leader may need these results again.
    }
  }

  /**
   * The step's turn has come, and shows which arguments are real. An open job with any others, or
   * from before a barrier or a change of its tool, is dropped now, since it would have run to its
   * end before the step is confirmed.
   */
  public void dropRefutedJobs(Step step, List<Invocation> real) {
    if (prefix.tool(step).endpoint().job() != null) {
      int barrier = prefix.version(step, Json.NULL, 0).after();
      var wanted = real.stream().map(Invocation::args).collect(Collectors.toSet());
      dropOpenJobs(
          step,
          it ->
              it.glimpse() != Glimpse.HINT
                  && (!wanted.contains(it.args()) || it.after() != barrier || !isCurrent(it)));
    }
  }

  private void dropOpenJobs(Step step, Predicate<Version> isUnwanted) {
    retire(
        call ->
            call.version().step() == step.index()
                && call.tool().endpoint().job() != null
                && call.output() == null
                && isUnwanted.test(call.version()),
        List.of());
  }

  CopyLedger copies() {
    return attempts.copies;
  }

  CopyInquiry inquiry() {
    return attempts.copyMail.open(this::wake);
  }

  boolean isAtTool(CallId attempt) {
    return attempts.isOpen(attempt);
  }

  void forget(ReadAttempt attempt) {
    if (attempt.offering == null) {
      attempts.forget(attempt.worker, attempt.id);
    } else {
      attempt.offering.whenOver(() -> forget(attempt));
    }
  }

  void forgetOnceLogged(ReadAttempt attempt) {
    refused.add(attempt);
  }

  public void logPauses(ProgressLog progressLog) {
    List<RequestPause> running = pauses.takeChanges(context.now());
    if (running != null) {
      progressLog.notePauses(running);
    }
    if (!refused.isEmpty()) {
      forgetOnceCommitted(List.copyOf(refused));
      refused.clear();
    }
  }

  private void forgetOnceCommitted(List<ReadAttempt> spent) {
    context.pendingFacts.eventually(
        prefix.submission().key().namespace(), () -> spent.forEach(this::forget));
  }

  private CallGate.Target target(Tool tool, Version version) {
    return target(tool, version, tool.timeoutMillis());
  }

  CallGate.Target target(Tool tool, Version version, long timeoutMillis) {
    return new CallGate.Target(
        version.workflow().namespace(),
        prefix.submission().runbook(),
        tool,
        version.args(),
        Priority.of(prefix.submission().priority()),
        Long.MAX_VALUE,
        version,
        timeoutMillis);
  }

  Dialect dialect() {
    return prefix.dialect();
  }

  /** How long a wait that no serial run would have made may last, if it begins then. */
  long patientUntil(long from) {
    return Backoff.patientUntil(from, prefix.deadline());
  }

  void noteRefused(Version early) {
    refusedStep = early.step();
    refusedAt = context.now();
  }

  /**
   * Once the gate has refused one early item of a list, the same plan asks for none of the rest.
   */
  boolean wasJustRefused(Version early) {
    return refusedStep == early.step() && refusedAt == context.now();
  }

  boolean hasDeadline() {
    return prefix.runbook().deadlineMillis() > 0;
  }

  long startedAt() {
    return prefix.submission().startedAt();
  }

  boolean isPrepared(long sentAt) {
    return prefix.submission().isPrepared(sentAt);
  }

  long turnAt() {
    return owner.turnAt();
  }

  void wake() {
    owner.wake();
  }

  void wakeAt(long time) {
    owner.wakeAt(time);
  }

  /** How many attempts at the calls that a step used were discarded. It answers once. */
  public int takeSpareAttempts(int step) {
    Integer count = spareAttempts.remove(step);
    return count == null ? 0 : count;
  }

  public List<Phase.Discarded> discarded() {
    return List.copyOf(discarded);
  }

  public int count() {
    return calls.size();
  }
}
