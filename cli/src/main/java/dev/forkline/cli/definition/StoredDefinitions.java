package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import dev.forkline.coordinator.catalog.HostLimit;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.Includes;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Problem;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a namespace has defined when an {@code apply} begins. */
public final class StoredDefinitions {
  private final Cluster cluster;
  private final Request namespace;
  private final Map<String, ToolEffect> effects = new HashMap<>();

  private final Set<String> runbooks = new HashSet<>();

  StoredDefinitions(Cluster cluster, Request namespace) throws InterruptedException {
    this.cluster = cluster;
    this.namespace = namespace;
    for (JsonNode tool : cluster.send(namespace.under("tools")).path("tools")) {
      String effect = tool.path("effect").asText().replace('-', '_');
      effects.put(tool.path("name").asText(), ToolEffect.valueOf(effect.toUpperCase(Locale.ROOT)));
    }
    for (JsonNode runbook : cluster.send(namespace.under("runbooks")).path("runbooks")) {
      runbooks.add(runbook.path("name").asText());
    }
  }

  Map<String, ToolEffect> effects() {
    return effects;
  }

  /** Null if it has none of this name. */
  @Nullable Json runbook(String name) {
    try {
      return runbooks.contains(name)
          ? sourceIn(cluster.send(namespace.under("runbooks", name)))
          : null;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return null;
    }
  }

  /** The stored source of a definition that the API has shown. */
  public static Json sourceIn(JsonNode shown) {
    var included = new TreeMap<String, Json>();
    shown
        .path(Includes.FIELD)
        .forEachEntry((name, source) -> included.put(name, Json.parse(source.toString())));
    return Includes.joined(Json.parse(shown.path("document").toString()), included);
  }

  /** What the cluster would say of these tools' hosts, and of calls of tools that only it has. */
  List<Problem> objections(List<Document> documents) throws InterruptedException {
    var tools = new HashMap<String, Tool>();
    var allEffects = new HashMap<>(effects);
    var problems = new ArrayList<Problem>();
    HostLimit hosts = hosts();
    for (Document document : documents) {
      if (document.kind() == Document.Kind.TOOL) {
        Tool tool = Tool.of(document.source());
        tools.put(document.name(), tool);
        allEffects.put(document.name(), tool.effect());
        String barred = hosts == null ? null : hosts.objection(tool);
        if (barred != null) {
          problems.add(
              new Problem(document.file(), document.line(), "", null, "the " + barred + ".", ""));
        }
      }
    }
    for (Document document : documents) {
      if (document.kind() == Document.Kind.RUNBOOK) {
        for (String name : Runbook.of(document.source()).tools()) {
          if (!tools.containsKey(name)) {
            JsonNode source = cluster.send(namespace.under("tools", name)).path("document");
            tools.put(name, Tool.of(Json.of(source)));
          }
        }
        Documents.recheck(document.name(), document.source(), allEffects, tools::get)
            .forEach(problem -> problems.add(placed(problem, document)));
      }
    }
    return problems;
  }

  /** Null if any is allowed. */
  private @Nullable HostLimit hosts() throws InterruptedException {
    List<String> allow =
        cluster
            .send(namespace.under("hosts"))
            .path("allow")
            .valueStream()
            .map(JsonNode::asText)
            .toList();
    return allow.equals(List.of("*")) ? null : new HostLimit(allow);
  }

  private static Problem placed(Problem problem, Document in) {
    return new Problem(
        in.file(), in.line(), problem.pointer(), problem.step(), problem.cause(), problem.fix());
  }
}
