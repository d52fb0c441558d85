package dev.forkline.runbook.model;

import com.fasterxml.jackson.core.JsonPointer;
import dev.forkline.runbook.expression.Trails;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.scope.Outline;
import dev.forkline.runbook.scope.SelectedPaths;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the paths that a runbook selects of a step's output into pointers into one reply. */
final class NeededParts {
  private NeededParts() {}

  /** See {@link Step#neededOutput}. */
  static List<String> of(Step step, Outline outline, @Nullable Integer row) {
    return of(step, row, outline.selected(), selectedByUndo(step));
  }

  static List<String> atEnd(Step step, Outline outline, @Nullable Integer row) {
    return outline.isReadAtEnd(step.index())
        ? of(step, row, outline.selectedAtEnd(), Stream.of())
        : List.of();
  }

  private static List<String> of(
      Step step, @Nullable Integer row, SelectedPaths selected, Stream<List<String>> besides) {
    Stream<Usage> used = Stream.ofNullable(step.usage());
    Stream<List<String>> paths = selected.of(step.id());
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
