package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.forkline.core.port.RunbookVersion;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.route.Route;
import dev.forkline.runbook.tool.Tool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A namespace that is in use, with what has been worked out from it. Thread-safe. */
final class OpenNamespace {
  final Namespace namespace;
  private final Map<String, Program> programs = new ConcurrentHashMap<>();
  private final Map<String, RunbookVersion> olderVersions = new ConcurrentHashMap<>();
  private final Map<Json, Optional<String>> objections = new ConcurrentHashMap<>();

  /** By the digest of their sources. */
  private final Map<String, RetiredRunbooks.Retired> retired = new HashMap<>();

  private final Supplier<List<Route>> routes = Suppliers.memoize(this::compileRoutes);

  OpenNamespace(Namespace namespace) {
    this.namespace = namespace;
    namespace.retiredSoFar().versions().forEach(version -> retired.put(version.source(), version));
  }

  List<Route> routes() {
    return routes.get();
  }

  private List<Route> compileRoutes() {
    return Stream.concat(
            namespace.alertRoutes().stream().map(AlertRoute::document),
            namespace.triggersById().entrySet().stream()
                .filter(trigger -> trigger.getKey().kind() == Document.Kind.ROUTE)
                .map(route -> route.getValue().current().source()))
        .map(Route::of)
        .toList();
  }

  @Nullable Program program(String name) {
    Namespace.RunbookEntry runbook = namespace.runbooks().get(name);
    return runbook == null ? null : programs.computeIfAbsent(name, _ -> link(runbook));
  }

  RunbookVersion.@Nullable Fit latestVersion(String name) {
    Namespace.RunbookEntry runbook = namespace.runbooks().get(name);
    return runbook == null
        ? null
        : new RunbookVersion.Fit(runbook.current().version(), requireNonNull(program(name)));
  }

  /** Null if there is no such runbook. */
  @Nullable RunbookVersion olderVersion(String name, int number) {
    Namespace.RunbookEntry runbook = namespace.runbooks().get(name);
    if (runbook == null) {
      return null;
    }
    for (Definition kept : runbook.versions()) {
      if (kept.version() == number) {
        return olderVersions.computeIfAbsent(
            name + "/" + number,
            _ ->
                OlderVersions.link(
                    kept, namespace, tool -> toolBeside(name, kept.source().digest(), tool)));
      }
    }
    return new RunbookVersion.Unfit(
        "is not kept. Versions %d to %d are."
            .formatted(runbook.versions().getFirst().version(), runbook.current().version()));
  }

  private Program link(Namespace.RunbookEntry runbook) {
    var tools = new HashMap<String, Json>();
    for (String tool : runbook.tools()) {
      tools.put(tool, requireNonNull(namespace.tools().get(tool)).current().source());
    }
    return Program.of(runbook.current().source(), tools);
  }

  /** The current one, and each kept version with the tools that stood beside it last. */
  Stream<Program> keptPrograms(String name) {
    Stream<Program> former =
        Stream.ofNullable(namespace.runbooks().get(name))
            .flatMap(runbook -> runbook.versions().stream())
            .map(version -> linkRetired(version.source()));
    return Stream.concat(Stream.ofNullable(program(name)), former);
  }

  private Program linkRetired(Json source) {
    RetiredRunbooks.Retired version = retired.get(source.digest());
    if (version == null) {
      return Program.of(source, Map.of()); // One that calls no tool leaves no record.
    }
    var tools = new HashMap<String, Json>();
    version
        .tools()
        .forEach(
            (tool, digest) -> tools.put(tool, RetiredRunbooks.toolIn(namespace, tool, digest)));
    return Program.of(source, tools);
  }

  @Nullable Tool toolBeside(String runbook, String source, String tool) {
    if (namespace.isCurrent(runbook, source)) {
      return namespace.tool(tool);
    }
    RetiredRunbooks.Retired version = retired.get(source);
    String digest = version == null ? null : version.tools().get(tool);
    return digest == null ? null : Tool.of(RetiredRunbooks.toolIn(namespace, tool, digest));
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
