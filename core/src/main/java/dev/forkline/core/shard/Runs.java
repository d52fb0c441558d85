package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A leader's live workflows. One stays here until its end is committed. */
final class Runs {
  private final Services services;
  private final Context context;
  private final Map<WorkflowKey, Run> live = new LinkedHashMap<>();
  private final Map<String, Integer> liveByNamespace = new HashMap<>();
  private final Map<String, Program> programs = new HashMap<>();

  /** Loads the workflows that earlier leaders left. */
  Runs(Services services) {
    this.services = services;
    this.context = services.context();
    Store store = context.store;
    for (WorkflowKey key : store.live()) {
      Submission submission = requireNonNull(store.submission(key));
      Progress progress = requireNonNull(store.progress(key));
      add(submission, progress, store.steps(key, 0, progress.committed()));
    }
  }

  /** Starts a workflow. A resumed one begins with the steps and items that it inherits. */
  void start(
      Submission submission,
      Program program,
      String request,
      List<StepRecord> steps,
      List<StepRecord> items) {
    if (program(program.digest()) == null) {
      programs.put(program.digest(), program);
      context.journal.record(new Fact.ProgramLogged(program), program.bytes());
    }
    context.journal.record(new Fact.Started(submission), submission.input().size());
    for (int index = 0; index < steps.size(); index++) {
      StepRecord step = steps.get(index);
      context.journal.record(new Fact.StepCommitted(submission.key(), index, step), step.bytes());
    }
    add(submission, new Progress(request, steps.size(), Phase.RUNNING, items, null), steps)
        .logbook()
        .log();
  }

  private Run add(Submission submission, Progress progress, List<StepRecord> steps) {
    var prefix =
        new Prefix(context, submission, requireNonNull(program(submission.program())), steps);
    var run = new Run(services, prefix, progress, () -> remove(submission.key()));
    live.put(submission.key(), run);
    liveByNamespace.merge(submission.key().namespace(), 1, Integer::sum);
    run.wake();
    return run;
  }

  private void remove(WorkflowKey key) {
    live.remove(key);
    liveByNamespace.computeIfPresent(key.namespace(), (_, count) -> count > 1 ? count - 1 : null);
  }

  @Nullable Program program(String digest) {
    return programs.computeIfAbsent(digest, context.store::program);
  }

  @Nullable Run get(WorkflowKey key) {
    return live.get(key);
  }

  /** A workflow's progress with all that this leader has decided, committed or not. */
  @Nullable Progress progress(WorkflowKey key) {
    Run run = live.get(key);
    return run != null ? run.progress() : context.store.progress(key);
  }

  /** The claim that this write is waiting on now. */
  Optional<KeyClaim> claimOf(WriteId write) {
    return Optional.ofNullable(live.get(write.workflow()))
        .map(Run::claim)
        .filter(claim -> claim.claimant().equals(write));
  }

  void wakeAll() {
    live.values().forEach(Run::wake);
  }

  void resign() {
    live.values().forEach(Run::letGo);
  }

  int count() {
    return live.size();
  }

  int countIn(String namespace) {
    return liveByNamespace.getOrDefault(namespace, 0);
  }

  int calls() {
    return live.values().stream().mapToInt(run -> run.reads().count()).sum();
  }
}
