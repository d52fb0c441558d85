package dev.forkline.runbook.key;

import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.model.Action;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Formula;
import dev.forkline.runbook.scope.Rendered;
import dev.forkline.runbook.scope.Standpoint;
import dev.forkline.runbook.tool.Tool;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A shared key outlives workflows and releases, so the values that it reads must not change either.
 * Where {@link Dialect#SORTING} could change one, the whole workflow keeps the dialect before it.
 */
public final class KeyDialect {
  private KeyDialect() {}

  /** A keyed write counts whoever reads it, since its reply is shared with other runbooks. */
  public static Dialect newestFor(Runbook runbook, Function<Step, Tool> tools) {
    var read = new BitSet();
    for (Step step : runbook.steps().reversed()) {
      Action.Call call = step.call();
      if (call == null || (call.sharedKey() == null && !read.get(step.index()))) {
        continue;
      }
      if (expressionsOf(step, call, tools.apply(step)).anyMatch(Expression::differsWhenSorting)) {
        return Dialect.REVISED;
      }
      Arrays.stream(step.dependencies()).forEach(read::set);
    }
    return Dialect.SORTING;
  }

  /** A reply may repeat any part of its request. */
  private static Stream<Expression> expressionsOf(Step step, Action.Call call, Tool tool) {
    List<Expression> own =
        Stream.concat(Stream.ofNullable(step.condition()), call.expressions()).toList();
    return Stream.of(own.stream(), ofBlocks(step, own), tool.endpoint().expressions())
        .flatMap(Function.identity());
  }

  /** Those by which blocks say whether the step runs, and work out what its own read. */
  private static Stream<Expression> ofBlocks(Step step, List<Expression> own) {
    Standpoint place = step.standpoint();
    return Stream.concat(
            Stream.ofNullable(place.setting.guard()),
            own.stream()
                .flatMap(each -> each.accesses().stream())
                .flatMap(access -> Stream.ofNullable(place.formulaOf(access))))
        .flatMap(formula -> formula.closure(Formula::sources).stream())
        .filter(Rendered.class::isInstance)
        .flatMap(formula -> ((Rendered) formula).template.expressions().stream());
  }
}
