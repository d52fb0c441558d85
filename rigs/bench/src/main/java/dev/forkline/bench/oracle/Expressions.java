package dev.forkline.bench.oracle;

import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelException;
import dev.cel.common.CelOptions;
import dev.cel.common.types.SimpleType;
import dev.cel.common.values.NullValue;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelRuntime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Evaluates a runbook's conditions and templates. */
final class Expressions {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{\\{(.*?)}}");
  private static final Cel CEL =
      CelFactory.standardCelBuilder()
          .setOptions(CelOptions.current().enableHeterogeneousNumericComparisons(true).build())
          .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
          .addVar("input", SimpleType.DYN)
          .addVar("steps", SimpleType.DYN)
          .addVar("workflow", SimpleType.DYN)
          .addVar("item", SimpleType.DYN)
          .addVar("output", SimpleType.DYN)
          .build();

  private final Map<String, CelRuntime.Program> programs = new ConcurrentHashMap<>();

  Object evaluate(String expression, Map<String, Object> scope) {
    try {
      return programs.computeIfAbsent(expression, Expressions::compile).eval(scope);
    } catch (CelException e) {
      throw refusal(expression, e);
    }
  }

  Map<String, Object> fill(Map<?, ?> template, Map<String, Object> scope) {
    var filled = new LinkedHashMap<String, Object>();
    template.forEach((name, value) -> filled.put(String.valueOf(name), fillValue(value, scope)));
    return filled;
  }

  private @Nullable Object fillValue(Object template, Map<String, Object> scope) {
    return switch (template) {
      case String text -> fillText(text, scope);
      case Map<?, ?> object -> fill(object, scope);
      case List<?> items -> items.stream().map(item -> fillValue(item, scope)).toList();
      default -> template;
    };
  }

  private @Nullable Object fillText(String text, Map<String, Object> scope) {
    var placeholder = PLACEHOLDER.matcher(text);
    if (placeholder.lookingAt() && placeholder.end() == text.length()) {
      return asJson(evaluate(placeholder.group(1), scope));
    }
    return placeholder.replaceAll(
        found -> Matcher.quoteReplacement(evaluate(found.group(1), scope).toString()));
  }

  private static @Nullable Object asJson(Object value) {
    return switch (value) {
      case NullValue _ -> null;
      case List<?> items -> items.stream().map(Expressions::asJson).toList();
      default -> value;
    };
  }

  private static CelRuntime.Program compile(String expression) {
    try {
      return CEL.createProgram(CEL.compile(expression).getAst());
    } catch (CelException e) {
      throw refusal(expression, e);
    }
  }

  private static IllegalArgumentException refusal(String expression, CelException cause) {
    return new IllegalArgumentException(
        "the workload cannot evaluate \"%s\": %s".formatted(expression.strip(), cause.getMessage()),
        cause);
  }
}
