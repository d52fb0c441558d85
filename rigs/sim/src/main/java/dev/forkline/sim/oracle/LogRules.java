package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.LockStanding;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.sim.script.Script;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.script.Toolbox;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Follows the log, and holds each fact against the serial run. */
final class LogRules {
  private final World world;
  private final History history;
  private final Map<String, Script> scripts = new HashMap<>();
  private final Map<String, Program> programs = new HashMap<>();
  private final WriteRules writes;
  private final Sightings sightings;

  LogRules(World world, History history, List<Script> scripts, WriteRules writes) {
    this.world = world;
    this.history = history;
    this.writes = writes;
    sightings = new Sightings(world, history);
    scripts.forEach(script -> this.scripts.put(script.name(), script));
  }

  /** A batch is atomic, so the order of its facts means nothing: steps are taken first. */
  void committed(Batch batch, long term, long skew) {
    for (Fact fact : batch.facts()) {
      switch (fact) {
        case Fact.ProgramLogged(var program) -> programs.put(program.digest(), program);
        case Fact.Started(var submission) -> start(submission, skew);
        case Fact.StepCommitted(var key, int index, var step) ->
            commit(history.course(key), index, step, term, skew);
        default -> {}
      }
    }
    for (Fact fact : batch.facts()) {
      switch (fact) {
        case Fact.Advanced advanced ->
            advance(history.course(advanced.key()), advanced.progress(), skew);
        case Fact.WriteChanged(var write) -> writes.logged(write);
        case Fact.KeyChanged(var key)
            when key.receipt() != null && !key.receipt().isOfALostWrite() ->
            requireNonNull(history.deeds.get(key.holder())).recordedAt = world.now();
        default -> {}
      }
    }
    for (Fact fact : batch.facts()) {
      if (fact instanceof Fact.Advanced last && last.progress().status().isEnded()) {
        new EndRules(world).checkNotice(history.course(last.key()), batch);
      }
    }
  }

  private void start(Submission submission, long skew) {
    WorkflowKey key = submission.key();
    Dossier dossier = history.dossier(key);
    require(dossier.course == null, "rule 7: an id starts one workflow", key);
    String from = submission.resumedFrom();
    Course parent = from == null ? null : history.course(new WorkflowKey(key.namespace(), from));
    require(
        parent == null || parent.states.getLast().status() == Status.FAILED,
        "only a failed workflow is resumed",
        key);
    require(
        parent == null
            || (Objects.equals(parent.submission.labels(), submission.labels())
                && Objects.equals(parent.submission.version(), submission.version())),
        "a resume keeps its labels and its version",
        key);
    Script script = requireNonNull(scripts.get(submission.runbook()));
    Program program = requireNonNull(programs.get(submission.program()));
    dossier.course =
        new Course(
            submission,
            script,
            program,
            dossier,
            parent,
            submission.startedAt() - skew,
            world.mix().has(Fault.WORKFLOW_BUG));
    new PreparationRules(world, history).checkStart(dossier.course);
  }

  private void commit(Course course, int index, StepRecord record, long term, long skew) {
    require(
        index == course.steps.size() && record.id().equals(course.script.idOf(index)),
        "rule 6: steps commit once and in order",
        course);
    require(
        (!course.hasFailedStep() || course.isWithinGroup())
            && !course.endedEarly()
            && !course.isEnded(),
        "rule 4: nothing follows the end",
        course);
    if (course.parent != null && index < course.parent.bequest()) {
      require(record.equals(course.parent.steps.get(index)), "a resumed step is kept", course);
      course.add(record, course.parent.committedAt.get(index));
      return;
    }
    ScriptStep step = course.script.steps().get(index);
    // The first turn came with the submission, which may have been timed by another leader's clock.
    long turnAt =
        index == 0 && record.timing().turnAt() == course.submission.startedAt()
            ? course.startedAt
            : record.timing().turnAt() - skew;
    LockStanding lock = course.lockedAt == 0 ? null : course.states.getLast().lock();
    if (lock != null
        && course.earliestTurn <= Math.max(course.wonAt, course.startedAt)
        && record.timing().turnAt()
            == Math.max(requireNonNull(lock.wonAt()), course.submission.startedAt())) {
      turnAt = course.wonAt; // So may the win of its lock.
    }
    switch (course.serial(index)) {
      case ScriptStep.Serial.Skips() -> expect(course, record, StepRecord.Result.SKIPPED);
      case ScriptStep.Serial.Breaks() -> expect(course, record, StepRecord.Result.FAILED);
      case ScriptStep.Serial.Acts _ -> checkAction(course, step.action(), record, turnAt);
    }
    if (record.result() == StepRecord.Result.IN_DOUBT) {
      writes.doubted(course, index);
    }
    sightings.atCommit(course, record, term, turnAt);
    course.add(record, world.now());
    course.dossier.writes.forEach(writes::checkShown);
  }

  private static void expect(Course course, StepRecord record, StepRecord.Result result) {
    require(record.result() == result, "rule 1: a step ends as in the serial run", course);
  }

  private void checkAction(
      Course course, ScriptStep.Action action, StepRecord record, long turnAt) {
    require(
        record.result() != StepRecord.Result.SKIPPED, "rule 1: a due step is not skipped", course);
    long waited = world.now() - course.earliestTurn;
    switch (action) {
      case ScriptStep.Wait(long millis) -> {
        expect(course, record, StepRecord.Result.COMPLETED);
        require(waited >= millis, "a wait lasts its time", course);
      }
      case ScriptStep.End(boolean completed) ->
          expect(
              course, record, completed ? StepRecord.Result.COMPLETED : StepRecord.Result.FAILED);
      case ScriptStep.Listen(long timeout) ->
          new SignalRules(world, history)
              .checkStep(course, record, timeout > 0 && waited >= timeout);
      case ScriptStep.Approval(long timeout) ->
          checkApproval(course, record, timeout > 0 && waited >= timeout);
      case ScriptStep.Use use when Toolbox.READS.contains(use.tool()) ->
          new ReadRules(world, history).check(course, use, record, turnAt);
      case ScriptStep.Use use when course.script.groups().atOnce(course.steps.size()) > 0 ->
          new AtOnceRules(world, history).check(course, use, record);
      case ScriptStep.Use use -> new WriteStepRules(world, history).check(course, use, record);
    }
  }

  private static void checkApproval(Course course, StepRecord record, boolean timedOut) {
    boolean approved = record.result() == StepRecord.Result.COMPLETED;
    boolean said =
        course.dossier.wasAsked(
            request ->
                request instanceof Request.Decide word
                    && word.step().equals(record.id())
                    && word.approved() == approved);
    require(
        said || (approved ? course.submission.dryRun() : timedOut),
        "an approval is a person's word",
        course);
  }

  private void advance(Course course, Progress progress, long skew) {
    require(!course.isEnded(), "an ended workflow never changes", course);
    require(progress.committed() == course.steps.size(), "rule 6: progress counts commits", course);
    new SignalRules(world, history).checkKept(course, progress);
    course.states.add(progress);
    var locks = new LockRules(world, history);
    locks.advanced(course, progress, skew);
    world.reachedIf(progress.doubts().size() > 1, Race.SEVERAL_DOUBTS);
    if (progress.phase() instanceof Phase.Ended end) {
      course.endedAt = world.now();
      if (!locks.checkSkipped(course, progress)) {
        new EndRules(world).check(course, end);
      }
      course.dossier.writes.forEach(writes::checkShown);
      sightings.atEnd(course, end.status());
    }
  }
}
