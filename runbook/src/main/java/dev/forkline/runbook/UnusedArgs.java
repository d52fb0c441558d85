package dev.forkline.runbook;

import static java.util.Objects.requireNonNull;

import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Placeholders;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.json.JsonScan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds arguments that a tool would drop: a filter that is never sent makes a read wrong, and a
 * DELETE too wide. A new definition is refused for one, and a stored one's step fails unsent.
 */
public final class UnusedArgs {
  private UnusedArgs() {}

  /** {@code runbook} must be valid. {@code tools} gives null for one that is not known. */
  public static List<Mistake> in(Json runbook, Function<String, @Nullable Tool> tools) {
    var mistakes = new ArrayList<Mistake>();
    Field root = Field.root(runbook.tree(), "a runbook", mistakes);
    Stream.concat(
            root.get("steps").items().stream(),
            Stream.of(root.get("on_failure"), root.get("on_doubt")))
        .forEach(
            call -> {
              Tool tool = tools.apply(call.get("tool").node().asText());
              if (tool != null) {
                check(call.get("args"), tool);
              }
            });
    return mistakes;
  }

  /**
   * Why a step's write must fail before its first attempt, or null. It must not lose an argument
   * that the definition used with which its workflow began, nor one that its step names. Of a whole
   * object it may leave out what is plainly spare.
   */
  public static @Nullable String ofWrite(
      Step step, Tool pinned, Tool current, Json args, Dialect dialect) {
    boolean strict =
        dialect == Dialect.REVISED && (isNamed(step, current) || mayBeMisnamed(current, args));
    return firstDropped(current, args, name -> strict || uses(pinned, name));
  }

  /** The same for a notice, which is better sent with a spare argument than lost. */
  public static @Nullable String ofNotice(Tool tool, Json args) {
    return mayBeMisnamed(tool, args) ? firstDropped(tool, args, _ -> true) : null;
  }

  /** Whether the tool reads a name that is not given, or can do too much harm to risk it. */
  private static boolean mayBeMisnamed(Tool tool, Json args) {
    return tool.endpoint().method().equals("DELETE")
        || (!tool.argsUsed().isWhole()
            && !JsonScan.keysWithValues(args.bytes())
                .containsAll(tool.argsUsed().parts().keySet()));
  }

  private static boolean isNamed(Step step, Tool tool) {
    return !(requireNonNull(step.call()).args() instanceof Template.Value) || usesNone(tool);
  }

  /**
   * The same for a read, which may be given a whole object of which it needs a part. It must not
   * lose an argument that the definition used with which its workflow began, nor one that its step
   * names.
   */
  public static @Nullable String ofRead(
      Step step, Tool pinned, Tool current, Json args, Dialect dialect) {
    if (pinned.equals(current) && dialect == Dialect.ORIGINAL) {
      return null;
    }
    boolean named = isNamed(step, current);
    return firstDropped(
        current, args, name -> uses(pinned, name) || (named && dialect == Dialect.REVISED));
  }

  private static @Nullable String firstDropped(Tool tool, Json args, Predicate<String> matters) {
    if (tool.argsUsed().isWhole()) {
      return null;
    }
    return JsonScan.keysWithValues(args.bytes()).stream()
        .filter(name -> !uses(tool, name) && matters.test(name))
        .findFirst()
        .map(
            name ->
                never(tool)
                    + "the argument "
                    + Wording.quote(name)
                    + ", so the call was not made. "
                    + fix(tool, name))
        .orElse(null);
  }

  private static void check(Field args, Tool tool) {
    if (args.node().isObject()) {
      args.members()
          .forEach(
              (name, arg) -> {
                if (!uses(tool, name)) {
                  arg.reject(
                      never(tool) + "the argument " + arg.label() + ", so it would not be sent.",
                      fix(tool, name));
                }
              });
    } else if (args.node().asText().contains(Placeholders.OPEN) && usesNone(tool)) {
      args.reject(
          never(tool) + "its arguments, so they would not be sent.",
          "Remove them, or give the tool query: ${{ args }}.");
    }
  }

  private static boolean uses(Tool tool, String name) {
    return tool.argsUsed().part(name) != null || name.equals(tool.maxRatePer());
  }

  private static boolean usesNone(Tool tool) {
    return !tool.argsUsed().isWhole() && tool.argsUsed().parts().isEmpty();
  }

  private static String never(Tool tool) {
    return "the " + tool.endpoint().method() + " " + tool + " never uses ";
  }

  private static String fix(Tool tool, String name) {
    return Wording.fix(
        name,
        tool.argsUsed().parts().keySet(),
        "Remove it, or use it in the tool's path, query, headers or body.");
  }
}
