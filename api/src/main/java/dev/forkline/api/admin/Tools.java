package dev.forkline.api.admin;

import dev.forkline.api.http.Answer;
import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.runbook.file.Document;
import java.util.Map;
import java.util.TreeMap;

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
    Change.Define change = Sources.readOne(Document.Kind.TOOL, exchange);
    return Answer.put(exchange.change(change.tools().getFirst()), view(exchange));
  }

  public static Answer delete(Exchange exchange) {
    exchange.change(new Change.DeleteTool(exchange.namespace(), exchange.path("name")));
    return Answer.NO_CONTENT;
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
