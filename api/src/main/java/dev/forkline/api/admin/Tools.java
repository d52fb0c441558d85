package dev.forkline.api.admin;

import dev.forkline.api.http.Answer;
import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Mistake;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.ToolEffect;
import dev.forkline.runbook.UnusedArgs;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** Defines, shows and deletes tools. */
public final class Tools {
  private Tools() {}

  public static Answer list(Exchange exchange) {
    return Answer.ok(
        Map.of(
            "tools",
            new TreeMap<>(exchange.definitions().tools())
                .entrySet().stream()
                    .map(
                        tool ->
                            DefinitionView.ofTool(tool.getKey(), tool.getValue()).withoutDocument())
                    .toList()));
  }

  public static Answer get(Exchange exchange) {
    return Answer.ok(view(exchange));
  }

  public static Answer put(Exchange exchange) {
    String name = exchange.path("name");
    Namespace in = exchange.definitions();
    Json source = Sources.read(Document.Kind.TOOL, name, exchange, in);
    String barred = in.hosts() == null ? null : in.hosts().objection(Tool.of(source));
    if (barred != null) {
      throw new ProblemException(403, "The " + barred + ".");
    }
    if (!exchange.query().flag("allow_unused_args", false)) {
      checkArgs(in, Tool.of(source));
    }
    ProgramSize.checkTool(in, name, source);
    ToolEffect effect = Tool.of(source).effect();
    boolean created =
        exchange.change(
            new Change.PutTool(
                exchange.namespace(), name, source, effect, checkCallers(in, name, effect)));
    return Answer.put(created, view(exchange));
  }

  public static Answer delete(Exchange exchange) {
    exchange.change(new Change.DeleteTool(exchange.namespace(), exchange.path("name")));
    return Answer.NO_CONTENT;
  }

  /**
   * Only an argument that was in use counts, so that a stored runbook never blocks a mended url.
   */
  private static void checkArgs(Namespace in, Tool tool) {
    var lines = new StringBuilder();
    var runbooks = new TreeSet<String>();
    in.callersOf(tool.name())
        .forEach(
            (name, runbook) -> {
              var before =
                  UnusedArgs.in(runbook.source(), in::tool).stream().map(Mistake::at).toList();
              for (Mistake mistake :
                  UnusedArgs.in(
                      runbook.source(), called -> called.equals(tool.name()) ? tool : null)) {
                if (!before.contains(mistake.at())) {
                  runbooks.add(name);
                  lines.append(
                      "\nrunbook %s, at %s: %s".formatted(name, mistake.at(), mistake.cause()));
                }
              }
            });
    if (!runbooks.isEmpty()) {
      throw new ProblemException(
          409,
          "This tool would drop arguments. Change these runbooks first, or apply them with it."
              + lines,
          Map.of("runbooks", runbooks));
    }
  }

  /** Returns the digests of the runbooks that stay valid, and refuses if one would not. */
  private static List<String> checkCallers(Namespace in, String tool, ToolEffect effect) {
    Map<String, ToolEffect> effects = in.effects();
    if (effects.put(tool, effect) == effect) {
      return List.of();
    }
    var checked = new ArrayList<String>();
    in.callersOf(tool)
        .forEach(
            (name, runbook) -> {
              List<Problem> problems =
                  Documents.readBody(Document.Kind.RUNBOOK, name, runbook.source().bytes(), effects)
                      .problems();
              if (!problems.isEmpty()) {
                throw Sources.refusal(
                    409,
                    "With this effect, runbook " + name + " would be invalid. Change it first.\n",
                    problems);
              }
              checked.add(runbook.source().digest());
            });
    return checked;
  }

  private static DefinitionView view(Exchange exchange) {
    String name = exchange.path("name");
    Namespace.ToolEntry tool = exchange.definitions().tools().get(name);
    if (tool == null) {
      throw ProblemException.missing("tool " + name);
    }
    return DefinitionView.ofTool(name, tool);
  }
}
