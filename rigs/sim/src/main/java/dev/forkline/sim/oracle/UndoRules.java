package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.sim.script.Safeguards;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is undone, in which order, and when. It judges a batch that the other rules have taken in.
 */
final class UndoRules {
  private static final String PREFIX = "undo:";

  /** {@code args} is null if they cannot be evaluated. */
  private record Due(String step, int item, String tool, @Nullable Json args) {}

  private final World world;
  private final History history;

  /** Of each workflow that has begun to undo, how many steps it had then. */
  private final Map<Course, Integer> begun = new HashMap<>();

  private final Map<Course, List<StepRecord>> shown = new HashMap<>();

  UndoRules(World world, History history) {
    this.world = world;
    this.history = history;
  }

  static boolean isUndo(WriteId write) {
    return write.step().startsWith(PREFIX);
  }

  /** Whether a cancel with undo lets it leave. */
  static boolean isAskedFor(Deed deed) {
    return isUndo(deed.order.id()) || deed.order.args().toString().contains("on_doubt " + PREFIX);
  }

  void committed(Batch batch) {
    for (Fact fact : batch.facts()) {
      switch (fact) {
        case Fact.Advanced last -> advance(history.course(last.key()), last.progress());
        case Fact.WriteChanged(var write) when isUndo(write.order().id()) -> checkLogged(write);
        case Fact.Started(var submission) -> {
          Course parent = history.course(submission.key()).parent;
          require(
              parent == null || !mustUndo(parent) || due(parent).isEmpty(),
              "a workflow with anything to undo is not resumed",
              submission.key());
        }
        default -> {}
      }
    }
  }

  /** Last first. A write is shown only once its tool's own reply has been found in an entry. */
  private List<Due> due(Course course) {
    var all = new ArrayList<Due>();
    course
        .script
        .safeguards()
        .undos()
        .forEach(
            (step, tool) -> {
              for (int item = 0;
                  step < course.steps.size() && item < course.asks(step).size();
                  item++) {
                var purpose =
                    new Deed.Purpose(
                        course.root().submission.key(), course.script.idOf(step), item);
                if (history.deeds.values().stream()
                    .anyMatch(deed -> deed.shown && deed.purpose.equals(purpose))) {
                  all.add(new Due(PREFIX + purpose.step(), item, tool, args(course, step, item)));
                }
              }
            });
    return all.reversed();
  }

  private static @Nullable Json args(Course course, int step, int item) {
    var use = (ScriptStep.Use) course.script.steps().get(step).action();
    JsonNode output = requireNonNull(course.steps.get(step).output()).tree();
    JsonNode row = use.eachOf() == null ? output : output.path(item);
    String name = Safeguards.nameIn(step, use.continuesPerItem() ? row.path("output") : row);
    return name == null
        ? null
        : Json.of(((ObjectNode) course.asks(step).get(item).args().tree()).put("of", name));
  }

  private void checkLogged(Write write) {
    WriteId id = write.order().id();
    Course course = history.course(id.workflow());
    List<StepRecord> undone = course.states.getLast().undone();
    List<Due> due = due(course);
    int place =
        due.indexOf(
            new Due(
                id.step(), id.item(), Tool.of(write.order().tool()).name(), write.order().args()));
    require(place >= 0, "only an applied write is undone, and with the serial run's arguments", id);
    require(course.states.getLast().undoing() != null, "an undo leaves only in an undoing", id);
    require(
        write.state().detached()
            ? place <= undone.size()
            : place == undone.size() && !course.isEnded(),
        "undos go one at a time, last first",
        id);
    require(
        undone.stream().limit(place).noneMatch(StepRecord::endsWorkflow),
        "an undo that fails ends the undoing",
        id);
    world.reachedIf(write.state().stage() instanceof Write.Stage.InDoubt, Race.UNDO_IN_DOUBT);
  }

  private void advance(Course course, Progress progress) {
    if (progress.undoing() != null) {
      require(
          course.hasFailedStep()
              || new EndRules(world).isLate(course)
              || wasCancelled(course, true),
          "only a failure or a cancel with undo begins an undoing",
          course);
      require(
          begun.computeIfAbsent(course, _ -> course.steps.size()) == course.steps.size(),
          "no step follows an undoing",
          course);
    }
    List<StepRecord> before = shown.getOrDefault(course, List.of());
    List<StepRecord> undone = progress.undone();
    require(
        undone.stream().limit(before.size()).toList().equals(before),
        "an undo's entry never changes",
        course);
    for (int place = before.size(); place < undone.size(); place++) {
      require(place < due(course).size(), "only an applied write is undone", course);
      checkEntry(course, due(course).get(place), undone.get(place));
      shown.put(course, undone);
    }
    if (progress.phase() instanceof Phase.Ended end) {
      checkEnd(course, end, undone);
    }
  }

  private void checkEntry(Course course, Due due, StepRecord entry) {
    require(
        entry.id().equals(due.step()) && requireNonNullElse(entry.item(), 0) == due.item(),
        "undos go one at a time, last first",
        course);
    Deed deed = deedOf(course, due);
    if (entry.result() == StepRecord.Result.COMPLETED) {
      require(
          deed != null
              && deed.sent.stream()
                  .anyMatch(
                      it -> it.body != null && (it.garbled || it.body.equals(entry.output()))),
          "rule 5: an undo completes only on its tool's word",
          course);
      return;
    }
    if (entry.result() == StepRecord.Result.IN_DOUBT) {
      require(
          course.endedParked() && deed != null && (!deed.intents.isEmpty() || deed.restored),
          "only a workflow that is set aside ends with an undo in doubt",
          course);
      return;
    }
    String error = String.valueOf(entry.error());
    requireHarmless(course, due);
    require(
        due.args() == null
            || error.contains("has no worker")
            || (deed != null && new PoolRules(world, history).explainsMove(deed, due.tool(), error))
            || (course.dossier.reread && error.contains("no longer has"))
            || (deed != null && deed.sent.stream().anyMatch(it -> error.contains(it.name()))),
        WriteStepRules.REFUSED,
        course);
  }

  private void requireHarmless(Course course, Due due) {
    Deed deed = deedOf(course, due);
    require(
        deed == null || deed.standing().allMatch(Exchange::isKnownHarmless),
        "rule 5: an undo that may have taken effect is shown as applied or in doubt",
        course);
  }

  private @Nullable Deed deedOf(Course course, Due due) {
    return history.deeds.get(
        new WriteId(course.submission.key(), course.submission.nonce(), due.step(), due.item()));
  }

  private void checkEnd(Course course, Phase.Ended end, List<StepRecord> undone) {
    List<Due> due = due(course);
    if (!undone.isEmpty() && undone.getLast().endsWorkflow()) {
      require(
          course.endedParked() || String.valueOf(end.error()).contains("the undo of"),
          "the error tells of an undo that failed",
          course);
    } else if (undone.size() < due.size()) {
      require(!mustUndo(course), "every applied write is undone before its workflow ends", course);
      if (!course.endedParked()) {
        requireHarmless(course, due.get(undone.size()));
      }
      world.reachedIf(!undone.isEmpty(), Race.UNDOING_STOPPED);
    }
  }

  /** Of one that has ended. */
  private static boolean mustUndo(Course course) {
    var end = (Phase.Ended) course.states.getLast().phase();
    return !course.endedParked()
        && (end.status() == Status.FAILED
            ? !String.valueOf(end.error()).startsWith("output failed")
            : course.dossier.cancelled && !wasCancelled(course, false));
  }

  private static boolean wasCancelled(Course course, boolean undo) {
    return course.dossier.wasAsked(
            it -> it instanceof Request.Cancel cancel && (cancel.undo() != null) == undo)
        || (undo && course.wasRefusedAfterARestore());
  }
}
