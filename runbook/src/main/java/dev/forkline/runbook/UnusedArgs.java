package dev.forkline.runbook;

import dev.forkline.runbook.expression.Placeholders;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds arguments that a GET, HEAD or DELETE tool would drop: a filter that is never sent makes a
 * read wrong, and a DELETE too wide. Only new definitions are held to this, never stored ones.
 */
public final class UnusedArgs {
  private static final Set<String> METHODS = Set.of("GET", "HEAD", "DELETE");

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
              if (tool != null && METHODS.contains(tool.endpoint().method())) {
                check(call.get("args"), tool);
              }
            });
    return mistakes;
  }

  private static void check(Field args, Tool tool) {
    var used = tool.endpoint().argsUsed();
    String never = "the " + tool.endpoint().method() + " " + tool + " never uses ";
    if (args.node().isObject()) {
      args.members()
          .forEach(
              (name, arg) -> {
                if (used.part(name) == null && !name.equals(tool.maxRatePer())) {
                  arg.reject(
                      never + "the argument " + arg.label() + ", so it would not be sent.",
                      Wording.fix(
                          name,
                          used.parts().keySet(),
                          "Remove it, or use it in the tool's path, query or headers."));
                }
              });
    } else if (args.node().asText().contains(Placeholders.OPEN)
        && !used.isWhole()
        && used.parts().isEmpty()) {
      args.reject(
          never + "its arguments, so they would not be sent.",
          "Remove them, or give the tool query: ${{ args }}.");
    }
  }
}
