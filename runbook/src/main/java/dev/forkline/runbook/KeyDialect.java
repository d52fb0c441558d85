package dev.forkline.runbook;

import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A shared key outlives workflows and releases, so the values that it reads must not change either.
 * Where {@link Dialect#SORTING} could change one, the whole workflow keeps the dialect before it.
 */
public final class KeyDialect {
  private KeyDialect() {}

  /** The newest that spells its keys as the revised one does. */
  public static Dialect newestFor(Runbook runbook, Function<Step, Tool> tools) {
    var read = new BitSet();
    for (Step step : runbook.steps().reversed()) {
      Action.Call call = step.call();
      if (call == null) {
        continue;
      }
      boolean differs = false;
      if (read.get(step.index())) {
        Arrays.stream(step.dependencies()).forEach(read::set);
        differs = anyDiffers(expressionsOf(step, call, tools.apply(step)));
      }
      Template key = call.sharedKey();
      if (key != null) {
        Template list = key.accesses().anyMatch(KeyDialect::isOfItem) ? call.forEach() : null;
        Stream.concat(Stream.of(key), Stream.ofNullable(list))
            .flatMap(Template::accesses)
            .forEach(access -> note(access, runbook, step, read));
        // Its reply is shared with other runbooks, whose keys may read it.
        differs |= anyDiffers(tools.apply(step).endpoint().expressions());
        differs |= list != null && anyDiffers(list.expressions().stream());
      }
      if (differs) {
        return Dialect.REVISED;
      }
    }
    return Dialect.SORTING;
  }

  /** A reply may repeat any part of its request. */
  private static Stream<Expression> expressionsOf(Step step, Action.Call call, Tool tool) {
    return Stream.of(
            Stream.ofNullable(step.condition()), call.expressions(), tool.endpoint().expressions())
        .flatMap(Function.identity());
  }

  private static boolean anyDiffers(Stream<Expression> expressions) {
    return expressions.anyMatch(Expression::differsWhenSorting);
  }

  private static boolean isOfItem(AccessPath access) {
    return access.variable() == Variable.ITEM || access.variable() == Variable.INDEX;
  }

  private static void note(AccessPath access, Runbook runbook, Step reader, BitSet read) {
    if (access.variable() != Variable.STEPS) {
      return;
    }
    if (access.member() == null) {
      read.set(0, reader.index());
    } else {
      read.set(runbook.outline().indexOf(access.member()));
    }
  }
}
