package dev.forkline.runbook.resolve;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Trails;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.ItemRows;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.model.Undo;
import dev.forkline.runbook.scope.Scope;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges an output that is to stand for a write's lost reply. Once it is committed nothing can mend
 * it, so it must have all that the runbook goes on to read, and make no expression fail. Immutable.
 */
public final class OutputCheck {
  private final Runbook runbook;
  private final Step step;
  private final Scope scope;
  private final Callee callee;
  private final Rest rest;

  /** Null if no workflow is known, so that {@code scope} holds no real value. */
  private final @Nullable Place place;

  /**
   * Where a write stands in its step.
   *
   * @param row its place in the output of a {@code for_each}
   * @param settled what has become of other calls, by their places among the step's calls
   * @param isOpen tells the other rows whose replies are yet to come
   */
  public record Place(int row, Map<Integer, ItemRows.Row> settled, IntPredicate isOpen) {
    /** In a step whose calls go one at a time. */
    public Place(int row, List<ItemRows.Row> earlier) {
      this(
          row,
          IntStream.range(0, earlier.size())
              .boxed()
              .collect(Collectors.toMap(call -> call, earlier::get)),
          other -> other > row);
    }

    /** Those rows get the same reply. */
    public Place sharedWith(Set<Integer> rows) {
      return new Place(row, settled, isOpen.and(other -> !rows.contains(other)));
    }
  }

  /** The tools that later steps call. */
  public interface Callee {
    /** Why no request can be made of these arguments, or null if one can, or nobody knows. */
    @Nullable String objection(Step step, Json args);
  }

  /** What may still run. */
  private enum Rest {
    EVERYTHING,
    UNDOS_AND_END,
    END
  }

  private OutputCheck(
      Runbook runbook, Step step, Scope scope, @Nullable Place place, Callee callee, Rest rest) {
    this.rest = rest;
    this.callee = callee;
    this.runbook = runbook;
    this.step = step;
    this.scope = scope;
    this.place = place;
  }

  /** For one workflow, whose scope has the steps before this one. */
  public static OutputCheck of(
      Runbook runbook, Step step, Scope scope, Place place, Callee callee) {
    return new OutputCheck(runbook, step, scope, place, callee, Rest.EVERYTHING);
  }

  /** For a workflow that has been cancelled, so that no later step runs. */
  public OutputCheck afterCancel(boolean undoes) {
    return new OutputCheck(
        runbook, step, scope, place, callee, undoes ? Rest.UNDOS_AND_END : Rest.END);
  }

  /** For whichever workflow of the runbook may come to read it. */
  public static OutputCheck ofAnyWorkflow(Runbook runbook, Step step, Callee callee) {
    return new OutputCheck(
        runbook,
        step,
        runbook.firstScope("", 0, Json.NULL).in(Dialect.SORTING),
        null,
        callee,
        Rest.EVERYTHING);
  }

  /** Why it will not do, as words that follow "The output", or null if it will. */
  public @Nullable String flawOf(Json output) {
    String flaw = flawForLaterSteps(output);
    Undo undo = step.undo();
    if (flaw != null || undo == null || rest == Rest.END) {
      return flaw;
    }
    String lack = lack(step.neededByUndo().stream(), output.tree());
    String failure =
        lack != null || place == null
            ? null
            : undo.failureWith(
                scope, place.row(), output, args -> callee.objection(undo.step(), args));
    return failure == null ? lack : "would fail its undo: " + failure;
  }

  private @Nullable String flawForLaterSteps(Json output) {
    if (step.usage() == null) {
      return null;
    }
    Integer row = place == null ? null : place.row();
    List<String> needed = rest == Rest.EVERYTHING ? step.neededOutput(row) : step.neededAtEnd(row);
    if (rest != Rest.EVERYTHING && needed.isEmpty()) {
      return null;
    }
    String lack = lack(needed.stream(), output.view());
    Json whole = lack != null ? null : step.isForEach() ? listWith(output) : output;
    if (whole == null) {
      return lack;
    }
    var rehearsal =
        new DryEvaluation(
            runbook,
            step,
            place == null ? other -> other > 0 : place.isOpen(),
            scope,
            whole,
            place != null,
            callee);
    String failure = rest == Rest.EVERYTHING ? rehearsal.firstFailure() : rehearsal.failureAtEnd();
    return failure == null ? null : "would fail " + failure;
  }

  /** The step's output if its remaining calls get this reply too. Null if that cannot be told. */
  private @Nullable Json listWith(Json reply) {
    if (place == null || !(step.evaluate(scope) instanceof Demand.Calls calls)) {
      return step.continuesPerItem() ? null : Json.array(List.of(reply));
    }
    int count = calls.items().size();
    if ((long) reply.size() * (count - place.settled().size()) > Limits.MAX_FOR_EACH_BYTES) {
      return null;
    }
    List<ItemRows.Row> rows =
        IntStream.range(0, count)
            .mapToObj(call -> place.settled().getOrDefault(call, ItemRows.Row.completed(reply)))
            .toList();
    return calls.roster() != null
        ? calls.roster().output(rows)
        : Json.array(
            rows.stream().map(it -> Objects.requireNonNullElse(it.output(), Json.NULL)).toList());
  }

  /**
   * Like {@link #flawOf}, given only the {@link Step#neededOutput}. A null output lacks even
   * itself, since it reads as a step that was skipped.
   */
  public static @Nullable String lack(Stream<String> pointers, JsonNode output) {
    List<String> missing =
        pointers.filter(it -> output.isNull() || !has(output, JsonPointer.compile(it))).toList();
    return missing.isEmpty() ? null : "lacks what is read of it later: " + describe(missing);
  }

  private static boolean has(JsonNode value, JsonPointer pointer) {
    if (pointer.matches() || value.isMissingNode()) {
      return !value.isMissingNode();
    }
    String key = pointer.getMatchingProperty();
    if (key.equals(Trails.EACH) && !value.has(key)) {
      return value.isContainerNode() && value.valueStream().allMatch(it -> has(it, pointer.tail()));
    }
    return has(
        value.isArray() ? value.path(pointer.getMatchingIndex()) : value.path(key), pointer.tail());
  }

  /** JSON pointers, for a person. */
  public static String describe(List<String> pointers) {
    return pointers.stream()
        .map(pointer -> pointer.isEmpty() ? "the output itself" : pointer)
        .collect(Collectors.joining(", "));
  }

  /** What to tell the person whose output has this flaw. */
  public static String refusal(String flaw) {
    return "The output %s. Give what the tool would have replied, or record it as it is with force."
        .formatted(flaw);
  }
}
