package dev.forkline.runbook.arguments;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Wording;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.expression.WrittenNames;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds a parameter that a write's tool has always sent, and that a change leaves to a caller who
 * does not give it. That is a filter half way from a tool into its runbook.
 */
public final class LostParameters {
  private LostParameters() {}

  /** {@code runbook} must be valid, and stays as it is while its tools change. */
  public static List<Mistake> in(
      Json runbook,
      Function<String, @Nullable Tool> before,
      Function<String, @Nullable Tool> after) {
    var mistakes = new ArrayList<Mistake>();
    for (UnusedArgs.WrittenCall written : UnusedArgs.callsOf(runbook, mistakes)) {
      Field call = written.field();
      String name = call.get("tool").node().asText();
      Tool old = before.apply(name);
      Tool tool = after.apply(name);
      if (old != null && tool != null && tool.effect() == ToolEffect.WRITE) {
        var handedOver = new LinkedHashMap<String, String>();
        collect(old.endpoint().request(), tool.endpoint().request(), handedOver);
        check(call.get("args"), tool, handedOver);
      }
    }
    return mistakes;
  }

  private static void check(Field args, Tool tool, Map<String, String> handedOver) {
    JsonNode written = WrittenNames.in(UnusedArgs.templateOf(args));
    handedOver.forEach(
        (parameter, argument) -> {
          if (!written.has(argument)) {
            args.reject(
                "the %s would no longer send %s, since this step does not name the argument %s."
                    .formatted(tool, Wording.quote(parameter), Wording.quote(argument)),
                "Pass it, or give the tool a default with orValue().");
          }
        });
  }

  /** Adds each parameter that was fixed and is now an optional argument, with that argument. */
  private static void collect(Template before, Template after, Map<String, String> found) {
    if (!(after instanceof Template.Members(var members))) {
      return;
    }
    members.forEach(
        (parameter, now) -> {
          Template old = member(before, parameter);
          if (old == null) {
            return;
          }
          String argument = optionalArgument(now);
          if (argument != null && old.accesses().noneMatch(LostParameters::isOfArgs)) {
            found.put(parameter, argument);
          }
          collect(old, now, found);
        });
  }

  private static @Nullable Template member(Template object, String name) {
    return switch (object) {
      case Template.Members(var members) -> members.get(name);
      case Template.Literal(var value) when value.hasNonNull(name) ->
          new Template.Literal(value.get(name));
      default -> null;
    };
  }

  private static @Nullable String optionalArgument(Template value) {
    AccessPath path = value.path();
    return path != null && isOfArgs(path) && path.isOptional() ? path.member() : null;
  }

  private static boolean isOfArgs(AccessPath access) {
    return access.variable() == Variable.ARGS;
  }
}
