package dev.forkline.runbook.lint;

import static java.util.Objects.requireNonNull;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.layout.WrittenSteps;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Formula;
import dev.forkline.runbook.scope.Rendered;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a read that must be fresh, but asks about {@code workflow.started_at} in a runbook that may
 * be prepared. That time is then up to a minute old, however late the read is sent.
 */
public final class StaleTime {
  private static final long PREPARED_MILLIS = 60_000;

  private StaleTime() {}

  /** Whether this runbook must not be prepared, though it may have been stored as allowing it. */
  public static boolean isIn(Function<Step, Tool> tools, Runbook runbook) {
    return runbook.steps().stream()
        .filter(step -> step.tool() != null)
        .filter(step -> answersAfresh(tools.apply(step)) || tools.apply(step).sharesOnlyFresh())
        .anyMatch(StaleTime::asksAboutTheStart);
  }

  /** {@code source} must be valid. {@code tools} gives null for one that is not known. */
  public static List<Mistake> in(Json source, Function<String, @Nullable Tool> tools) {
    Runbook runbook = Runbook.of(source);
    var mistakes = new ArrayList<Mistake>();
    for (Step step : runbook.mayBePrepared() ? runbook.steps() : List.<Step>of()) {
      Tool tool = step.tool() == null ? null : tools.apply(step.tool());
      if (tool != null && answersAfresh(tool) && asksAboutTheStart(step)) {
        mistakes.add(
            new Mistake(
                WrittenSteps.of(runbook.source()).get(step.index()).get("args").at(),
                "the "
                    + tool
                    + " must answer afresh, but with \"prepare\" workflow.started_at may be a minute old.",
                "Leave the time to the tool, or remove \"prepare\"."));
      }
    }
    return mistakes;
  }

  /** An included runbook may get the time as an input. */
  private static Stream<AccessPath> behind(AccessPath access, Step step) {
    Formula formula = step.standpoint().formulaOf(access);
    return formula == null
        ? Stream.of(access)
        : formula.madeOf(Rendered.class).flatMap(Rendered::directAccesses);
  }

  private static boolean answersAfresh(Tool tool) {
    return tool.effect() == ToolEffect.LIVE_READ
        || (tool.effect() == ToolEffect.READ && tool.freshForMillis() < PREPARED_MILLIS);
  }

  private static boolean asksAboutTheStart(Step step) {
    return requireNonNull(step.call())
        .expressions()
        .flatMap(each -> each.accesses().stream())
        .flatMap(access -> behind(access, step))
        .anyMatch(
            access ->
                access.variable() == Variable.WORKFLOW
                    && access.usage().part("started_at") != null);
  }
}
