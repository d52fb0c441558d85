package dev.forkline.runbook.key;

import static java.util.Objects.requireNonNull;

import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Formula;
import dev.forkline.runbook.scope.Rendered;
import dev.forkline.runbook.tool.Endpoint;
import dev.forkline.runbook.tool.Tool;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a step's shared key is made of, and so whether every dialect spells it alike. */
public enum KeyBasis {
  /** Only of literals and plain paths, also through its list and the tools' {@code output}. */
  PLAIN,
  /** Its own expression computes it, from plain values. */
  COMPUTED,
  /** It reads a value that a list or a tool's {@code output} has computed. */
  DERIVED;

  /** For a step that has a key. {@code tools} gives the definition that an earlier one calls. */
  public static KeyBasis of(Runbook runbook, Step step, Function<Step, Tool> tools) {
    Template key = requireNonNull(requireNonNull(step.call()).sharedKey());
    var sources = new Sources(runbook, tools);
    if (!key.accesses().allMatch(it -> sources.isPlain(it, step))) {
      return DERIVED;
    }
    return key.expressions().stream().allMatch(Expression::isPlainPath) ? PLAIN : COMPUTED;
  }

  private static final class Sources {
    private final Runbook runbook;
    private final Function<Step, Tool> tools;
    private final Map<Integer, Boolean> plainLists = new HashMap<>();

    Sources(Runbook runbook, Function<Step, Tool> tools) {
      this.runbook = runbook;
      this.tools = tools;
    }

    boolean isPlain(AccessPath access, Step reader) {
      Formula formula = reader.standpoint().formulaOf(access);
      if (formula != null) {
        return formula
                .madeOf(Rendered.class)
                .flatMap(it -> it.template.expressions().stream())
                .allMatch(Expression::isPlainPath)
            && formula
                .madeOf(Formula.StepOutput.class)
                .allMatch(it -> hasPlainOutput(it.step, it.read.key()));
      }
      return switch (access.variable()) {
        case ITEM, INDEX -> hasPlainList(reader);
        case STEPS ->
            access.member() == null
                ? IntStream.range(0, reader.index()).allMatch(it -> hasPlainOutput(it, null))
                : hasPlainOutput(
                    runbook.outline().indexOf(access.member()),
                    access.hops().size() > 1 ? access.hops().get(1).key() : null);
        case HEADERS -> false; // The dialects decode them differently.
        default -> true;
      };
    }

    private boolean isPlain(@Nullable Template template, Step reader) {
      return template == null
          || (template.expressions().stream().allMatch(Expression::isPlainPath)
              && template.accesses().allMatch(it -> isPlain(it, reader)));
    }

    private boolean hasPlainList(Step step) {
      Boolean known = plainLists.get(step.index());
      if (known == null) {
        known = isPlain(requireNonNull(step.call()).forEach(), step);
        plainLists.put(step.index(), known);
      }
      return known;
    }

    /** {@code field} is the only one that is read, if that is known. */
    private boolean hasPlainOutput(int index, @Nullable String field) {
      Step step = runbook.steps().get(index);
      if (step.tool() == null) {
        return true;
      }
      Endpoint.OnReply output = tools.apply(step).endpoint().output();
      Template made = output == null ? null : output.value();
      if (field != null && !step.isForEach() && made instanceof Template.Members(var members)) {
        made = members.get(field);
      }
      // An output that repeats an argument gives back whatever the step has computed.
      boolean echoes =
          made != null && made.accesses().anyMatch(it -> it.variable() == Variable.ARGS);
      return hasPlainList(step)
          && isPlain(made, step)
          && (!echoes || requireNonNull(step.call()).args().expressions().isEmpty());
    }
  }
}
