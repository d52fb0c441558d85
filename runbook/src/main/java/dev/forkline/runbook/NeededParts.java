package dev.forkline.runbook;

import com.fasterxml.jackson.core.JsonPointer;
import com.google.common.base.Suppliers;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Trails;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Usage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a runbook selects of each step's replies. A {@link Usage} cannot say: it ends at a value
 * that is read whole, as one that is looped over is.
 */
final class NeededParts {
  private record Reading(TemplateReader reader, @Nullable Template list, Standpoint place) {
    /** Each begins with a step's id. */
    Stream<List<String>> paths(Selection.Effort effort) {
      if (!place.outline.hasBlocks()) {
        return Trails.of(Variable.STEPS, reader.expressions(), list).stream();
      }
      return Stream.of(Variable.STEPS, Variable.ROUNDS, Variable.INPUT)
          .flatMap(
              variable ->
                  Trails.of(variable, reader.expressions(), list).stream()
                      .flatMap(path -> throughBlocks(variable, path, effort)));
    }

    private Stream<List<String>> throughBlocks(
        Variable variable, List<String> path, Selection.Effort effort) {
      List<AccessPath.Hop> hops =
          path.stream().map(key -> new AccessPath.Hop(key, false, false)).toList();
      return Stream.ofNullable(
              place.select(variable, new Selection(hops, AccessPath.Purpose.NULLNESS, effort)))
          .flatMap(formula -> formula.madeOf(Formula.StepOutput.class))
          .map(
              output ->
                  Stream.concat(
                          Stream.of(place.outline.ids().get(output.step)),
                          output.read.hops().stream().map(AccessPath.Hop::key))
                      .toList());
    }
  }

  private final List<Reading> readings = new ArrayList<>();

  /** Only a write in doubt wants these, so they are found on first use. */
  private final Supplier<Map<String, Set<List<String>>>> byStep = Suppliers.memoize(this::find);

  /** Counts all that this reader compiles, with the items of {@code list} as its {@code item}. */
  void watch(TemplateReader reader, @Nullable Template list, Standpoint place) {
    readings.add(new Reading(reader, list, place));
  }

  private Map<String, Set<List<String>>> find() {
    var effort = new Selection.Effort();
    return readings.stream()
        .flatMap(it -> it.paths(effort))
        .collect(
            Collectors.groupingBy(
                List::getFirst,
                Collectors.mapping(path -> path.subList(1, path.size()), Collectors.toSet())));
  }

  /** See {@link Step#neededOutput}. */
  List<String> of(Step step, @Nullable Integer row) {
    return of(step, row, selectedByUndo(step));
  }

  List<String> of(Step step, @Nullable Integer row, Stream<List<String>> besides) {
    Stream<Usage> used = Stream.ofNullable(step.usage());
    Stream<List<String>> paths = byStep.get().getOrDefault(step.id(), Set.of()).stream();
    if (step.isForEach()) {
      Predicate<String> isRow = key -> row == null || key.equals(row.toString());
      used = used.flatMap(list -> parts(list, isRow));
      paths = under(paths, isRow);
    }
    if (step.continuesPerItem()) {
      used = used.flatMap(each -> parts(each, "output"::equals));
      paths = under(paths, "output"::equals);
    }
    Stream<List<String>> itself = used.limit(1).map(_ -> List.of());
    return leaves(Stream.concat(Stream.concat(itself, paths), besides).collect(Collectors.toSet()));
  }

  static List<String> ofUndo(Step step) {
    return leaves(selectedByUndo(step).collect(Collectors.toSet()));
  }

  private static Stream<List<String>> selectedByUndo(Step step) {
    return Stream.ofNullable(step.undo()).flatMap(Undo::selected);
  }

  private static Stream<Usage> parts(Usage usage, Predicate<String> wanted) {
    return usage.isWhole()
        ? Stream.of(usage)
        : usage.parts().entrySet().stream()
            .filter(it -> wanted.test(it.getKey()))
            .map(Map.Entry::getValue);
  }

  private static Stream<List<String>> under(Stream<List<String>> paths, Predicate<String> wanted) {
    return paths
        .filter(path -> !path.isEmpty())
        .filter(path -> path.getFirst().equals(Trails.EACH) || wanted.test(path.getFirst()))
        .map(path -> path.subList(1, path.size()));
  }

  /** Without those that lead to another, which implies them. */
  private static List<String> leaves(Set<List<String>> paths) {
    var implied = new HashSet<List<String>>();
    for (List<String> path : paths) {
      for (int length = 0; length < path.size(); length++) {
        implied.add(path.subList(0, length));
      }
    }
    return paths.stream()
        .filter(path -> !implied.contains(path))
        .map(NeededParts::pointer)
        .sorted()
        .toList();
  }

  private static String pointer(List<String> path) {
    JsonPointer pointer = JsonPointer.empty();
    for (String key : path) {
      pointer = pointer.appendProperty(key);
    }
    return pointer.toString();
  }
}
