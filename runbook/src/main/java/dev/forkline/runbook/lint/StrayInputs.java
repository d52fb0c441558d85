package dev.forkline.runbook.lint;

import dev.forkline.runbook.Wording;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.expression.WrittenNames;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.scope.Border;
import dev.forkline.runbook.scope.Outline;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds an argument of an {@code include} that its runbook does not take. That is no mistake, since
 * a workflow's inputs are judged when it runs, but it is likely to be a misspelt one.
 */
public final class StrayInputs {
  private StrayInputs() {}

  public static List<Mistake> in(Runbook runbook) {
    return IntStream.range(0, runbook.steps().size())
        .boxed()
        .flatMap(step -> runbook.bordersBefore(step).stream())
        .filter(border -> border.block().outer.includedRunbooks().isEmpty())
        .flatMap(
            border ->
                border instanceof Border.Entrance it ? at(it, runbook.outline()) : Stream.empty())
        .distinct()
        .toList();
  }

  private static Stream<Mistake> at(Border.Entrance entrance, Outline outline) {
    Usage read = outline.usageOf(entrance.inputs());
    boolean declares = !entrance.inputs().names().isEmpty();
    Set<String> taken = declares ? entrance.inputs().names() : read.parts().keySet();
    return WrittenNames.in(entrance.args().template)
        .propertyStream()
        .map(Map.Entry::getKey)
        .filter(name -> !taken.contains(name) && (declares || !read.isWhole()))
        .map(
            name ->
                new Mistake(
                    entrance.block().field.get("args").get(name).at(),
                    declares
                        ? "the included runbook has no input "
                            + Wording.quote(name)
                            + ", so this fails the workflow."
                        : "the included runbook never reads input " + Wording.quote(name) + ".",
                    Wording.fix(name, taken, "Remove it.")));
  }
}
