package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Postscript;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Undoing;
import dev.forkline.core.state.WriteId;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.script.Toolbox;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rule 4: how a workflow may end. */
record EndRules(World world) {
  void check(Course course, Phase.Ended end) {
    boolean whole =
        course.endedEarly()
            || (course.steps.size() == course.script.steps().size() && !course.hasFailedStep());
    require(
        !course.dossier.cancelled
            || end.status() == Status.CANCELLED
            || (wasFailing(course) && !course.dossier.cancelledPlainly),
        "a workflow that was cancelled in time ends as cancelled",
        course);
    world.reachedIf(
        end.status() == Status.CANCELLED && end.error() != null, Race.CANCELLED_WHILE_PARKED);
    world.reachedIf(end.status() == Status.FAILED && course.endedParked(), Race.LATE_WHILE_PARKED);
    require(
        !course.isWithinGroup()
            || endedAtItsLock(course)
            || course.endedParked()
            || course.submission.dryRun(),
        "rule 4: a group shows all its members or none",
        course);
    boolean right =
        switch (end.status()) {
          case COMPLETED ->
              whole && requireNonNull(end.output()).tree().asText().equals(course.output());
          case FAILED ->
              course.hasFailedStep()
                  || (whole && course.output() == null)
                  || (isLate(course)
                      && (!whole
                          || course.states.getLast().awaitsLock()
                          || course.endedParked()
                          || fellShort(course)));
          case CANCELLED -> wasCancelled(course) || (!whole && isDryAtWrite(course));
          case RUNNING, WAITING, IN_DOUBT -> false;
        };
    require(right, "rule 4: a workflow ends as its serial run does", course + ": " + end.status());
    course.dossier.refusedOutputs.forEach(
        it -> it.onReaderEnded(course, !whole || course.hasBrokenExpression()));
    course.dossier.refusedOutputs.clear();
  }

  private static boolean fellShort(Course course) {
    int steps = course.steps.size();
    return IntStream.range(course.script.groups().first(steps - 1), steps)
        .anyMatch(step -> fellShort(course, step));
  }

  private static boolean fellShort(Course course, int step) {
    StepRecord last = course.steps.get(step);
    return course.script.steps().get(step).action() instanceof ScriptStep.Use use
        && Toolbox.WRITES.contains(use.tool())
        && last.result() != StepRecord.Result.SKIPPED
        && (last.result() != StepRecord.Result.COMPLETED || last.error() != null);
  }

  /** Once the batch of its end has been taken in. */
  void checkNotice(Course course, Batch batch) {
    // After a restore, a cancel drops a notice that the old cluster may have sent.
    boolean dropped = world.mix().has(Fault.RESTORE) && wasCancelled(course);
    String status = course.states.getLast().status().name();
    require(
        !course.script.tellsOfEnd()
            || course.submission.dryRun()
            || course.bugsPlanted
            || dropped
            || foundNoWorker(course, batch)
            || course.dossier.writes.stream()
                .anyMatch(
                    deed ->
                        deed.order.args().tree().path("ended").asText().equalsIgnoreCase(status)),
        "on_end begins with the end, and tells its status",
        course);
  }

  /** While the log stalls, a notice can begin, give up and be reported within one batch. */
  private static boolean foundNoWorker(Course course, Batch batch) {
    var key = course.submission.key();
    var notice = new WriteId(key, course.submission.nonce(), WriteId.END_NOTICE, 0);
    return batch.facts().contains(new Fact.WriteForgotten(notice))
        && batch.facts().stream()
            .flatMap(
                fact ->
                    fact instanceof Fact.PostscriptsAdded it && it.key().equals(key)
                        ? it.added().stream()
                        : Stream.empty())
            .anyMatch(
                it ->
                    it instanceof Postscript.Undelivered lost
                        && lost.error().contains("has no worker"));
  }

  boolean mayStop(Course course) {
    return wasCancelled(course) || isLate(course);
  }

  private static boolean wasCancelled(Course course) {
    return course.dossier.wasAsked(request -> request instanceof Request.Cancel)
        || course.wasRefusedAfterARestore();
  }

  /** Whether a failure had begun its undoing, which a cancel with undo does not change. */
  private static boolean wasFailing(Course course) {
    Undoing undoing = course.states.getLast().undoing();
    return undoing != null && undoing.cause() != null;
  }

  boolean isLate(Course course) {
    long deadline = course.script.deadlineMillis();
    return deadline > 0 && world.now() >= course.startedAt + deadline;
  }

  private static boolean isDryAtWrite(Course course) {
    int next = course.steps.size();
    return IntStream.range(next, course.script.groups().end(next))
        .anyMatch(step -> isDryAtWrite(course, step));
  }

  private static boolean isDryAtWrite(Course course, int step) {
    return course.submission.dryRun()
        && course.script.steps().get(step).action() instanceof ScriptStep.Use use
        && Toolbox.WRITES.contains(use.tool())
        && !course.asks(step).isEmpty();
  }

  /** A workflow takes no step until the log says that it has won its lock, which takes a while. */
  private static boolean endedAtItsLock(Course course) {
    return course.states.getLast().lock() != null
        && (course.states.getLast().awaitsLock()
            || (course.committedAt.stream().allMatch(at -> at < course.lockedAt)
                && course.states.stream().allMatch(state -> state.members() == null)));
  }
}
