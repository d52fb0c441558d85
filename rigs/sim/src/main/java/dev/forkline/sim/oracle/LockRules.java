package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.LockStanding;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WriteId;
import dev.forkline.sim.script.Script;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.List;
import java.util.stream.Stream;

/** One holder at a time, in the order of asking, and no call without the lock. */
record LockRules(World world, History history) {
  private static boolean locks(Course course) {
    return course.script.safeguards().locks() && !course.submission.dryRun();
  }

  private Stream<Course> rivals(Course course) {
    return history.dossiers.values().stream()
        .flatMap(dossier -> Stream.ofNullable(dossier.course))
        .filter(other -> !other.equals(course) && locks(other))
        .filter(
            other -> other.submission.key().namespace().equals(course.submission.key().namespace()))
        .filter(other -> other.submission.input().equals(course.submission.input()));
  }

  void advanced(Course course, Progress progress, long skew) {
    LockStanding lock = progress.lock();
    require(
        (lock != null) == locks(course),
        "a workflow takes its runbook's lock, unless it is a dry run",
        course);
    if (lock != null && lock.wonAt() != null && course.lockedAt == 0) {
      course.lockedAt = world.now();
      course.wonAt = lock.wonAt() - skew;
      course.earliestTurn = Math.max(course.earliestTurn, course.wonAt);
      rivals(course)
          .filter(other -> !other.isEnded())
          .forEach(
              other -> {
                require(
                    other.lockedAt == 0,
                    "a lock has one holder at a time",
                    course + " and " + other);
                require(
                    other.dossier.inLineAt >= course.dossier.askedAt,
                    "a lock goes to its waiters in order",
                    course + " passes " + other);
              });
      world.reachedIf(course.dossier.inLineAt < world.now(), Race.LOCK_PASSED_ON);
    }
  }

  /** Returns false unless it says that it was skipped. */
  boolean checkSkipped(Course course, Progress end) {
    String holder = end.lock() == null ? null : end.lock().skippedFor();
    if (holder == null) {
      return false;
    }
    require(
        "skip".equals(course.script.safeguards().ifBusy())
            && course.parent == null
            && course.lockedAt == 0
            && course.steps.isEmpty()
            && end.status() == Status.COMPLETED
            && !course.dossier.cancelled,
        "only a new workflow that says so is skipped",
        course);
    require(
        rivals(course)
            .anyMatch(
                other ->
                    other.submission.key().id().equals(holder)
                        && other.endedAt >= course.dossier.askedAt),
        "nobody is skipped for a holder that had ended",
        course);
    world.reachedIf(true, Race.SKIPPED_FOR_A_HOLDER);
    return true;
  }

  void answered(Request request, Course course, Progress shown) {
    boolean submits = request instanceof Request.Submit || request instanceof Request.Inherit;
    boolean unplaced = shown.awaitsPlace();
    require(
        !submits || !unplaced || world.mix().has(Fault.WORKFLOW_BUG),
        "a submission is answered once it has its place",
        course);
    if (shown.phase() instanceof Phase.Locking && shown.stop() == null) {
      course.dossier.inLineAt = Math.min(course.dossier.inLineAt, world.now());
    }
  }

  void checkSent(Exchange sent, List<Script> scripts) {
    Dossier dossier = history.dossier(sent.call.workflow());
    boolean lacks =
        dossier.course != null
            ? locks(dossier.course) && dossier.course.lockedAt == 0
            : dossier.wasAsked(
                it ->
                    it instanceof Request.Submit submit
                        && !submit.dryRun()
                        && scripts.stream()
                            .anyMatch(
                                script ->
                                    script.name().equals(submit.runbook())
                                        && script.safeguards().locks()));
    require(
        !lacks || sent.call.step().startsWith(WriteId.NOTICE_PREFIX),
        "no call leaves before its lock is won",
        sent);
  }
}
