package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.client.Request;
import dev.forkline.coordinator.catalog.HostLimit;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.ToolEffect;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Problem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a namespace has defined when an {@code apply} begins. */
final class StoredDefinitions {
  private final Cluster cluster;
  private final Request namespace;
  private final Map<String, ToolEffect> effects = new HashMap<>();

  /** By label. */
  private final Map<String, String> digests = new HashMap<>();

  StoredDefinitions(Cluster cluster, Request namespace) throws InterruptedException {
    this.cluster = cluster;
    this.namespace = namespace;
    for (Document.Kind kind : Document.Kind.values()) {
      String list = kind.word() + "s";
      for (JsonNode stored : cluster.send(namespace.under(list)).path(list)) {
        String name = stored.path("name").asText();
        digests.put(label(kind, name), stored.path("digest").asText());
        if (kind == Document.Kind.TOOL) {
          String effect = stored.path("effect").asText().replace('-', '_');
          effects.put(name, ToolEffect.valueOf(effect.toUpperCase(Locale.ROOT)));
        }
      }
    }
  }

  static String label(Document document) {
    return label(document.kind(), document.name());
  }

  static String label(Document.Kind kind, String name) {
    return kind.word() + " " + name;
  }

  /** Which tools the runbooks call now, and which runbooks anyone has changed since. */
  Ties ties() throws InterruptedException {
    var ties = new Ties();
    for (JsonNode runbook : cluster.send(namespace.under("runbooks")).path("runbooks")) {
      String name = runbook.path("name").asText();
      List<String> tools = runbook.path("tools").valueStream().map(JsonNode::asText).toList();
      String digest = digests.get(label(Document.Kind.RUNBOOK, name));
      ties.addRunbook(name, tools, !runbook.path("digest").asText().equals(digest));
    }
    return ties;
  }

  Request route(Document document) {
    return namespace.under(document.kind().word() + "s", document.name());
  }

  Map<String, ToolEffect> effects() {
    return effects;
  }

  /** Whether it is stored just as it is. */
  boolean has(Document document) {
    return document.source().digest().equals(digests.get(label(document)));
  }

  /** What this document would replace; null if there is none, or it is the same. */
  @Nullable JsonNode documentUnlike(Document document) throws InterruptedException {
    return has(document) || !digests.containsKey(label(document))
        ? null
        : cluster.send(route(document)).path("document");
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
        Documents.readBody(
                document.kind(), document.name(), document.source().bytes(), allEffects, tools::get)
            .problems()
            .forEach(problem -> problems.add(placed(problem, document)));
      }
    }
    return problems;
  }

  /** Null if any is allowed. */
  private @Nullable HostLimit hosts() throws InterruptedException {
    try {
      List<String> allow =
          cluster
              .send(namespace.under("hosts"))
              .path("allow")
              .valueStream()
              .map(JsonNode::asText)
              .toList();
      return allow.equals(List.of("*")) ? null : new HostLimit(allow);
    } catch (ForklineException.Refused refused) {
      if (refused.status() != 404) { // Release 0.1 has no such route.
        throw refused;
      }
      return null;
    }
  }

  private static Problem placed(Problem problem, Document in) {
    return new Problem(
        in.file(), in.line(), problem.pointer(), problem.step(), problem.cause(), problem.fix());
  }
}
