package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.state.Program;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.RequestShape;
import dev.forkline.runbook.Tool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A namespace that is in use, with what has been worked out from it. Thread-safe. */
final class OpenNamespace {
  final Namespace namespace;
  private final Map<String, Program> programs = new ConcurrentHashMap<>();
  private final Map<Json, Optional<String>> objections = new ConcurrentHashMap<>();

  private final Map<List<String>, Json> formerTools = new ConcurrentHashMap<>();

  /** By the digest of their sources. */
  private final Map<String, RetiredRunbooks.Retired> retired = new HashMap<>();

  OpenNamespace(Namespace namespace) {
    this.namespace = namespace;
    namespace.retiredSoFar().versions().forEach(version -> retired.put(version.source(), version));
  }

  @Nullable Program program(String name) {
    Namespace.RunbookEntry runbook = namespace.runbooks().get(name);
    return runbook == null ? null : programs.computeIfAbsent(name, _ -> link(runbook));
  }

  private Program link(Namespace.RunbookEntry runbook) {
    var tools = new HashMap<String, Json>();
    for (String tool : runbook.tools()) {
      tools.put(tool, requireNonNull(namespace.tools().get(tool)).current().source());
    }
    return Program.of(runbook.current().source(), tools);
  }

  @Nullable Tool toolBeside(String runbook, String source, String tool) {
    if (namespace.isCurrent(runbook, source)) {
      return namespace.tool(tool);
    }
    RetiredRunbooks.Retired version = retired.get(source);
    String digest = version == null ? null : version.tools().get(tool);
    return digest == null
        ? null
        : Tool.of(
            formerTools.computeIfAbsent(
                List.of(source, tool), _ -> formerTool(runbook, source, tool, digest)));
  }

  /** A new path in a url can mean something else, unless the current version sends it the same. */
  private Json formerTool(String runbook, String source, String tool, String digest) {
    Json former = RetiredRunbooks.toolIn(namespace, tool, digest);
    Namespace.RunbookEntry entry = namespace.runbooks().get(runbook);
    Tool current = namespace.tool(tool);
    if (entry == null || current == null || current.source().equals(former)) {
      return former;
    }
    boolean alike =
        entry.versions().stream()
            .map(Definition::source)
            .filter(kept -> kept.digest().equals(source))
            .anyMatch(kept -> RequestShape.callsAlike(kept, entry.current().source(), tool));
    return alike ? RequestShape.withMendedUrl(Tool.of(former), current).source() : former;
  }

  @Nullable String whyBarred(Json tool) {
    HostLimit limit = namespace.hosts();
    return limit == null
        ? null
        : objections
            .computeIfAbsent(tool, _ -> Optional.ofNullable(limit.objection(Tool.of(tool))))
            .orElse(null);
  }
}
