package dev.forkline.api.admin;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.runbook.file.Document;
import java.util.Map;
import java.util.TreeMap;

/** Defines, shows and deletes tools. */
public final class ToolRoutes {
  private ToolRoutes() {}

  public static ApiAnswer list(ApiRequest apiRequest) {
    return ApiAnswer.ok(
        Map.of(
            "tools",
            new TreeMap<>(apiRequest.definitions().tools())
                .entrySet().stream()
                    .map(
                        tool ->
                            DefinitionView.ofTool(tool.getKey(), tool.getValue()).withoutDocument())
                    .toList()));
  }

  public static ApiAnswer get(ApiRequest apiRequest) {
    return ApiAnswer.ok(view(apiRequest));
  }

  public static ApiAnswer put(ApiRequest apiRequest) {
    Change.Define change = DefinitionBodies.readOne(Document.Kind.TOOL, apiRequest);
    return ApiAnswer.put(apiRequest.change(change.tools().getFirst()), view(apiRequest));
  }

  public static ApiAnswer delete(ApiRequest apiRequest) {
    apiRequest.change(new Change.DeleteTool(apiRequest.namespace(), apiRequest.path("name")));
    return ApiAnswer.NO_CONTENT;
  }

  private static DefinitionView view(ApiRequest apiRequest) {
    String name = apiRequest.path("name");
    Namespace.ToolEntry tool = apiRequest.definitions().tools().get(name);
    if (tool == null) {
      throw ProblemException.missing("tool " + name);
    }
    return DefinitionView.ofTool(name, tool);
  }
}
