package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.KeptSignal;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import org.jspecify.annotations.Nullable;

/** A step's first signal is durable once it is answered, and is that step's output in every run. */
record SignalRules(World world, History history) {
  void checkTaken(Request.Signal signal) {
    Request.Signal.Passed passed = signal.passed();
    WorkflowKey key = signal.key();
    require(
        isLogged(key, signal)
            || (passed != null
                && isLogged(new WorkflowKey(key.namespace(), passed.from()), signal)),
        "a signal that is answered is durable",
        key);
    world.reachedIf(passed != null && isLogged(key, signal), Race.SIGNAL_REACHES_RESUME);
  }

  private boolean isLogged(WorkflowKey key, Request.Signal signal) {
    Course course = history.dossier(key).course;
    return course != null && has(course.states.getLast(), signal.step(), signal.digest());
  }

  private static boolean has(Progress progress, String step, String digest) {
    KeptSignal kept = progress.signalFor(step);
    return kept != null && kept.digest().equals(digest);
  }

  /** Before {@code next} is among the course's states. */
  void checkKept(Course course, Progress next) {
    Course last = course.states.isEmpty() ? course.parent : course;
    if (last != null) {
      for (KeptSignal signal : last.states.getLast().allSignals()) {
        require(
            has(next, signal.step(), signal.digest()), "a signal stays, in a resume too", course);
      }
    }
    for (KeptSignal signal : next.allSignals()) {
      Json output =
          ScriptStep.indexOf(signal.step()) < course.steps.size()
              ? course.steps.get(ScriptStep.indexOf(signal.step())).output()
              : null;
      require(
          output == null || output.digest().equals(signal.digest()),
          "a step's output is its first signal",
          course);
      world.reachedIf(
          ScriptStep.indexOf(signal.step()) > next.committed(), Race.SIGNAL_COMES_EARLY);
    }
  }

  void checkStep(Course course, StepRecord record, boolean timedOut) {
    boolean had =
        !course.states.isEmpty() && course.states.getLast().signalFor(record.id()) != null;
    require(
        record.result() == StepRecord.Result.COMPLETED
            ? wasSent(course, record)
            : (timedOut && !had),
        "a signal step ends by its signal, or by its time-out if it has none",
        course);
  }

  private static boolean wasSent(@Nullable Course course, StepRecord record) {
    return course != null
        && (course.dossier.wasAsked(
                request ->
                    request instanceof Request.Signal signal
                        && signal.step().equals(record.id())
                        && signal.body().equals(record.output()))
            || wasSent(course.parent, record));
  }
}
