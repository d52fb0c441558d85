package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.script.Toolbox;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.stream.IntStream;

/** Rule 4: how a workflow may end. */
record EndRules(World world) {
  void check(Course course, Phase.Ended end) {
    boolean whole =
        course.endedEarly()
            || (course.steps.size() == course.script.steps().size() && !course.hasFailedStep());
    require(
        !course.dossier.cancelled || end.status() == Status.CANCELLED,
        "a workflow that was cancelled in time ends as cancelled",
        course);
    world.reachedIf(
        end.status() == Status.CANCELLED && end.error() != null, Race.CANCELLED_WHILE_PARKED);
    world.reachedIf(end.status() == Status.FAILED && course.endedParked(), Race.LATE_WHILE_PARKED);
    require(
        !course.isWithinGroup() || course.endedParked() || course.submission.dryRun(),
        "rule 4: a group shows all its members or none",
        course);
    boolean right =
        switch (end.status()) {
          case COMPLETED ->
              whole && requireNonNull(end.output()).tree().asText().equals(course.output());
          case FAILED ->
              course.hasFailedStep()
                  || (whole && course.output() == null)
                  || (isLate(course) && (!whole || course.endedParked() || fellShort(course)));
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

  boolean mayStop(Course course) {
    return wasCancelled(course) || isLate(course);
  }

  private static boolean wasCancelled(Course course) {
    return course.dossier.wasAsked(request -> request instanceof Request.Cancel);
  }

  private boolean isLate(Course course) {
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
}
