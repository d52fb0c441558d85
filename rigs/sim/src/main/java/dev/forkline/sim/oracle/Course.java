package dev.forkline.sim.oracle;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.sim.script.Expr;
import dev.forkline.sim.script.Script;
import dev.forkline.sim.script.ScriptStep;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A workflow as the log has committed it, beside the serial run of its script. */
final class Course {
  final Submission submission;
  final Script script;
  final Program program;
  final Dossier dossier;

  /** The workflow that this one resumes. */
  final @Nullable Course parent;

  final long startedAt;
  final boolean bugsPlanted;
  final List<StepRecord> steps = new ArrayList<>();
  final List<Long> committedAt = new ArrayList<>();
  final List<Progress> states = new ArrayList<>();
  private final List<JsonNode> outputs = new ArrayList<>();
  private final List<ScriptStep.Serial> serial = new ArrayList<>();
  private final JsonNode input;

  /** By the tools' own times, the next step's turn cannot have come sooner than this. */
  long earliestTurn;

  long endedAt = Long.MAX_VALUE;

  // When a leader heard that it had won its lock, and when that was committed; else 0.
  long wonAt;
  long lockedAt;

  /** Whether a cancel or a deadline has stopped the step that is being committed. */
  boolean cutShort;

  /** When the last reply came to the writes of this turn so far. */
  long writtenAt;

  private int firstFailed = -1;

  Course(
      Submission submission,
      Script script,
      Program program,
      Dossier dossier,
      @Nullable Course parent,
      long startedAt,
      boolean bugsPlanted) {
    this.bugsPlanted = bugsPlanted;
    this.submission = submission;
    this.script = script;
    this.program = program;
    this.dossier = dossier;
    this.parent = parent;
    this.startedAt = startedAt;
    Submission first = root().submission;
    long pinnedAt = requireNonNullElse(first.preparedAt(), first.startedAt());
    input = ((ObjectNode) submission.input().tree()).put(Expr.Start.FIELD, pinnedAt / 1000);
    earliestTurn = startedAt;
  }

  /** The earliest that it can have wanted a read. Another leader's clock may have timed that. */
  long wantedFrom(long maxSkew) {
    long lead = submission.startedAt() - submission.pinnedAt();
    return submission.preparedAt() == null ? startedAt : startedAt - lead - maxSkew;
  }

  /** What the serial run does at a step whose earlier steps are all committed. */
  ScriptStep.Serial serial(int step) {
    while (serial.size() <= step) {
      serial.add(script.steps().get(serial.size()).evaluate(input, outputs));
    }
    return serial.get(step);
  }

  List<ScriptStep.Ask> asks(int step) {
    return serial(step) instanceof ScriptStep.Serial.Acts(var asks) ? asks : List.of();
  }

  boolean isAsked(int step, Json args) {
    return asks(step).stream().anyMatch(ask -> ask.args().equals(args));
  }

  @Nullable String output() {
    return endedEarly()
        ? ScriptStep.EARLY
        : script.output().value(new Expr.Bindings(input, outputs, ""));
  }

  void add(StepRecord step, long at) {
    boolean hasRows =
        script.steps().get(steps.size()).action() instanceof ScriptStep.Use use
            && use.continuesPerItem()
            && step.result() == StepRecord.Result.IN_DOUBT;
    if (!hasFailedStep()
        && step.result() == StepRecord.Result.FAILED
        && (cutShort || !script.steps().get(steps.size()).continuesOnError())) {
      firstFailed = steps.size();
    }
    cutShort = false;
    steps.add(step);
    earliestTurn = isWithinGroup() ? earliestTurn : Math.max(earliestTurn, writtenAt);
    committedAt.add(at);
    Json output = hasRows || step.result() == StepRecord.Result.COMPLETED ? step.output() : null;
    outputs.add(output == null ? NullNode.getInstance() : output.tree());
  }

  ToolEffect effectOf(String tool) {
    return Tool.of(requireNonNull(program.tools().get(tool))).effect();
  }

  /** Whether the serial run cannot evaluate some committed step, or after them all its output. */
  boolean hasBrokenExpression() {
    return IntStream.range(0, steps.size())
            .anyMatch(step -> serial(step) instanceof ScriptStep.Serial.Breaks)
        || output() == null;
  }

  /**
   * Only the question after a restore has a write's step, and to refuse it is to cancel with undo.
   */
  boolean wasRefusedAfterARestore() {
    return dossier.wasAsked(
        request ->
            request instanceof Request.Decide word
                && !word.approved()
                && Runbook.of(program.runbook()).steps().stream()
                    .anyMatch(step -> step.id().equals(word.step()) && step.undo() != null));
  }

  boolean hasFailedStep() {
    return firstFailed >= 0;
  }

  /** Whether some of a group's steps are committed, and others are not. */
  boolean isWithinGroup() {
    return script.groups().first(steps.size()) < steps.size();
  }

  boolean endedEarly() {
    return !steps.isEmpty()
        && steps.getLast().result() == StepRecord.Result.COMPLETED
        && script.steps().get(steps.size() - 1).action() instanceof ScriptStep.End;
  }

  boolean isEnded() {
    return !states.isEmpty() && states.getLast().status().isEnded();
  }

  /** Whether it ended while it was set aside, as it says, in a run that plants exceptions. */
  boolean endedParked() {
    return bugsPlanted && endedWith("it is set aside");
  }

  /** Before the fifth format, it may hide a write of the step at which it was set aside. */
  boolean admitsToHiding(WriteId write) {
    return endedParked() && endedWith("writes that are not shown") && isInTurn(write);
  }

  /** Whether it ended while it was set aside, and so its state shows its items. */
  boolean showsItsItems() {
    return endedParked()
        && states.getLast().phase() instanceof Phase.Ended end
        && end.setAside() != null;
  }

  /** Whether those items show this write as applied or in doubt. */
  boolean showsAsItem(WriteId write) {
    List<StepRecord> items = showsItsItems() ? states.getLast().items() : List.of();
    for (int place = 0; place < items.size(); place++) {
      StepRecord item = items.get(place);
      if (item.id().equals(write.step())
          && requireNonNullElse(item.item(), place) == write.item()
          && item.result() != StepRecord.Result.FAILED) {
        return true;
      }
    }
    return false;
  }

  boolean isInTurn(WriteId write) {
    int step = ScriptStep.indexOf(write.step());
    return script.groups().first(step) <= steps.size() && steps.size() <= step;
  }

  private boolean endedWith(String words) {
    return isEnded()
        && states.getLast().phase() instanceof Phase.Ended end
        && String.valueOf(end.error()).contains(words);
  }

  /** How many steps one that resumes this takes over. */
  int bequest() {
    return hasFailedStep() ? firstFailed : steps.size();
  }

  /** The first workflow of its line. */
  Course root() {
    return parent == null ? this : parent.root();
  }

  @Override
  public String toString() {
    return submission.key() + " after " + steps.size() + " steps";
  }
}
