package dev.forkline.runbook.scope;

import com.google.common.base.Suppliers;
import dev.forkline.runbook.document.TemplateReader;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Trails;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a runbook selects of each step's replies. A {@link Usage} cannot say: it ends at a value
 * that is read whole, as one that is looped over is.
 */
public final class SelectedPaths {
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

  public Stream<List<String>> of(String stepId) {
    return byStep.get().getOrDefault(stepId, Set.of()).stream();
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
}
