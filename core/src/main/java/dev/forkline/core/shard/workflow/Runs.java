package dev.forkline.core.shard.workflow;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.shard.WorkflowBug;
import dev.forkline.core.shard.keys.LockMail;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.progress.ProgressLog;
import dev.forkline.core.shard.reads.WorkflowReads;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.turns.KeyClaim;
import dev.forkline.core.shard.turns.WriteInTurn;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.LockStanding;
import dev.forkline.core.state.Migrations;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A leader's live workflows. One stays here until its end is committed. */
public final class Runs {
  private final RunParts parts;
  private final Context context;
  public final LockBids bids;
  private final Map<WorkflowKey, Run> live = new LinkedHashMap<>();
  private final Map<WorkflowKey, ParkedRun> parked = new HashMap<>();
  private final Map<WorkflowKey, Runnable> programHolds = new HashMap<>();

  /** When each namespace's programs were logged, oldest first. Stores drop one unless renewed. */
  private final SequencedMap<String, Long> loggedAt = new LinkedHashMap<>();

  /** Loads the workflows that earlier leaders left. */
  public Runs(RunParts parts) {
    this.parts = parts;
    this.context = parts.context();
    bids = new LockBids(new LockMail(context, parts.mail()), this);
    Store store = context.store;
    var programs = new HashMap<String, Program>();
    for (WorkflowKey key : store.live()) {
      Submission submission = requireNonNull(store.submission(key));
      Progress progress = requireNonNull(store.progress(key));
      add(
          submission,
          progress,
          () ->
              requireNonNull(programs.computeIfAbsent(submission.program(), _ -> load(submission))),
          program -> Prefix.stored(context, submission, program, progress),
          null);
    }
  }

  private @Nullable Program load(Submission workflow) {
    Program stored = context.store.program(workflow.program());
    if (stored != null) {
      return stored;
    }
    Program found = context.lostProgramOf(workflow);
    if (found != null) {
      context.pendingFacts.record(
          workflow.key().namespace(), new Fact.ProgramKept(found, context.now()), found.bytes());
    }
    return found;
  }

  /**
   * Starts a workflow. A resumed one begins with the steps and items that it inherits, and a
   * prepared one with its preparation's calls.
   */
  public void start(
      Submission submission,
      Program program,
      String request,
      List<StepRecord> steps,
      List<StepRecord> items,
      boolean cleared,
      @Nullable String lock,
      @Nullable WorkflowReads prepared) {
    String namespace = submission.key().namespace();
    log(namespace, program);
    context.pendingFacts.record(namespace, new Fact.Started(submission), submission.input().size());
    for (int index = 0; index < steps.size(); index++) {
      StepRecord step = steps.get(index);
      context.pendingFacts.record(
          namespace, new Fact.StepCommitted(submission.key(), index, step), step.bytes());
    }
    var progress = new Progress(request, steps.size(), Phase.RUNNING, items, null);
    if (lock != null) {
      progress = progress.withLock(new LockStanding(lock, null, null));
    }
    add(
            submission,
            progress.withClearedFor(cleared ? context.restoreId() : null),
            () -> program,
            _ -> {
              var prefix = new Prefix(context, submission, program, steps);
              items.stream().limit(1).forEach(prefix::passToTurnOf);
              prefix.onLogged();
              return prefix;
            },
            prepared)
        .begin();
  }

  private void log(String namespace, Program program) {
    long stale = context.now() - Program.RELOG_MILLIS;
    while (!loggedAt.isEmpty() && loggedAt.firstEntry().getValue() < stale) {
      loggedAt.pollFirstEntry();
    }
    if (loggedAt.putIfAbsent(namespace + "/" + program.digest(), context.now()) == null) {
      context.pendingFacts.record(namespace, new Fact.ProgramLogged(program), program.bytes());
    }
  }

  private ProgressLog add(
      Submission submission,
      Progress given,
      Supplier<Program> program,
      Function<Program, Prefix> load,
      @Nullable WorkflowReads prepared) {
    WorkflowKey key = submission.key();
    Function<String, Optional<Prefix>> unloaded =
        cause -> {
          park(submission, given, null, outline(submission, program), cause);
          return Optional.empty();
        };
    Optional<Prefix> prefix =
        context
            .node
            .quarantine()
            .surviving(key, () -> Optional.of(load.apply(program.get())), unloaded);
    Progress progress =
        prefix
            .filter(it -> it.length() > given.nextStep())
            .map(it -> given.passingTo(it.length()))
            .orElse(given);
    prefix.ifPresent(
        _ -> programHolds.put(key, context.node.programs().hold(key.namespace(), program.get())));
    if (progress.lock() != null) {
      bids.open(submission, progress.lock(), prefix.map(it -> it.runbook().lock()).orElse(null));
    }
    String cause = parts.writes().whyParked(submission);
    if (prefix.isPresent() && cause != null) {
      park(submission, progress, prefix.get(), UnloadedProgram.UNREADABLE, cause);
    } else if (prefix.isPresent()) {
      var run =
          new Run(
              parts, prefix.get(), progress, prepared, why -> park(key, why), () -> remove(key));
      live.put(key, run);
      run.wake();
    } else if (prepared != null) {
      prepared.retire(Integer.MAX_VALUE, List.of());
    }
    return requireNonNull(progressLog(key));
  }

  private UnloadedProgram outline(Submission submission, Supplier<Program> program) {
    return context
        .node
        .quarantine()
        .surviving(
            submission.key(),
            () -> UnloadedProgram.of(context, submission, program.get()),
            _ -> UnloadedProgram.UNREADABLE);
  }

  private void park(WorkflowKey key, String cause) {
    Run run = requireNonNull(live.get(key));
    Prefix prefix = run.prefix();
    // To end the term for this would gain nothing: the next leader would park it in the same way.
    context.node.quarantine().finishing(key, run::letGo, run.reads()::count);
    live.remove(key);
    park(prefix.submission(), run.progress(), prefix, UnloadedProgram.UNREADABLE, cause);
  }

  private void park(
      Submission submission,
      Progress progress,
      @Nullable Prefix prefix,
      UnloadedProgram unloaded,
      String cause) {
    WorkflowKey key = submission.key();
    parked.put(
        key,
        new ParkedRun(parts, submission, progress, prefix, unloaded, cause, () -> remove(key)));
  }

  /** Has this node's next leaders park whatever threw. */
  public void blame(WorkflowBug bug) {
    Run run = live.get(bug.workflow);
    if (bug.write != null) {
      context.node.quarantine().note(bug, bug.write);
    }
    // A write that was never committed is begun again by its step.
    if (run != null) {
      context.node.quarantine().note(bug, run.prefix().submission(), run.movingAt());
    } else if (parked.containsKey(bug.workflow)) {
      context.node.quarantine().noteNotices(bug);
    }
  }

  private void remove(WorkflowKey key) {
    live.remove(key);
    parked.remove(key);
    Optional.ofNullable(programHolds.remove(key)).ifPresent(Runnable::run);
    bids.onEndCommitted(key);
    parts.listener().onEndCommitted(key);
  }

  public @Nullable ParkedRun parked(WorkflowKey key) {
    return parked.get(key);
  }

  /** Null unless the workflow is live, whether it runs or is parked. */
  public @Nullable Lifecycle lifecycle(WorkflowKey key) {
    Run run = live.get(key);
    ParkedRun aside = run == null ? parked.get(key) : null;
    return run != null ? run.lifecycle : aside != null ? aside.lifecycle : null;
  }

  public @Nullable ProgressLog progressLog(WorkflowKey key) {
    Lifecycle lifecycle = lifecycle(key);
    return lifecycle == null ? null : lifecycle.progressLog();
  }

  /** Null for one that is parked. */
  public @Nullable Run get(WorkflowKey key) {
    return live.get(key);
  }

  /** A workflow's progress with all that this leader has decided, committed or not. */
  public @Nullable Progress progress(WorkflowKey key) {
    ProgressLog progressLog = progressLog(key);
    return progressLog != null ? progressLog.progress() : context.store.progress(key);
  }

  /** The workflow, with the turn begun that an earlier leader may have told others of. */
  public @Nullable Run caughtUp(WorkflowKey key) {
    Run run = live.get(key);
    if (run != null) {
      run.catchUp();
    }
    return live.get(key);
  }

  /** Whether a live workflow's turn may be at this write. */
  public boolean awaits(WriteId write) {
    Run run = live.get(write.workflow());
    return run != null ? run.awaits(write) : parked.containsKey(write.workflow());
  }

  /** The claim that this write is waiting on now, unless that is for another key. */
  public Optional<KeyClaim> claimOf(WriteId write, KeyId key) {
    return Stream.ofNullable(caughtUp(write.workflow()))
        .flatMap(Run::claims)
        .filter(claim -> claim.isOf(write, key))
        .findFirst();
  }

  /** Whether one of them reads its expressions by the rules of release 0.1. */
  public boolean hasOlderWorkflows() {
    return live.values().stream()
            .anyMatch(run -> Migrations.hasFirstRules(run.prefix().submission()))
        || parked.keySet().stream()
            .map(context.store::submission)
            .anyMatch(submission -> submission != null && Migrations.hasFirstRules(submission));
  }

  public void forEach(Consumer<Run> action) {
    List.copyOf(live.values()).forEach(action);
  }

  /** Those that the live workflows' tools name, or named when they began. */
  public Stream<PoolId> pools() {
    var programs = new HashSet<String>();
    var pools = Stream.<PoolId>builder();
    for (Run run : live.values()) {
      Prefix prefix = run.prefix();
      String namespace = prefix.submission().key().namespace();
      if (programs.add(namespace + "/" + prefix.submission().program())) {
        prefix.runbook().steps().stream()
            .filter(step -> step.tool() != null)
            .flatMap(Step::withUndo)
            .map(prefix::pinnedTool)
            .flatMap(tool -> Stream.of(tool, latest(namespace, tool)))
            .flatMap(tool -> Stream.ofNullable(PoolId.of(namespace, tool)))
            .forEach(pools);
      }
    }
    return pools.build();
  }

  private Tool latest(String namespace, Tool pinned) {
    return requireNonNullElse(context.node.catalog().tool(namespace, pinned.name()), pinned);
  }

  /** The writes that wait for this key. */
  public List<WriteInTurn> claiming(KeyId key) {
    return live.values().stream()
        .flatMap(run -> run.writes().stream())
        .filter(it -> it.write().claim() != null && it.write().claim().isOf(it.write().id(), key))
        .toList();
  }

  public List<KeyClaim> claims() {
    return live.values().stream().flatMap(Run::claims).toList();
  }

  public void wakeAll() {
    live.values().forEach(Run::wake);
  }

  public void resign() {
    live.values().forEach(Run::letGo);
  }

  public int count() {
    return live.size() + parked.size();
  }

  public int calls() {
    return live.values().stream().mapToInt(run -> run.reads().count()).sum();
  }
}
