package dev.forkline.api.admin;

import static java.util.Objects.requireNonNull;

import dev.forkline.api.http.ApiJson;
import dev.forkline.coordinator.catalog.Definition;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.runbook.Includes;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.YamlText;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A version of a tool or a runbook, as clients see it. */
record DefinitionView(
    String name,
    int version,
    String digest,
    String changedBy,
    Instant changedAt,
    @Nullable String effect,
    @Nullable List<String> tools,
    @Nullable Json document,
    @Nullable Map<String, Json> included,
    @Nullable String text,
    @Nullable Integer oldestVersion) {

  /** Empty if it has been deleted. */
  static Optional<DefinitionView> current(Document.Kind kind, String name, Namespace in) {
    return switch (kind) {
      case TOOL -> Optional.ofNullable(in.tools().get(name)).map(tool -> ofTool(name, tool));
      case RUNBOOK ->
          Optional.ofNullable(in.runbooks().get(name))
              .map(runbook -> ofRunbook(name, runbook, runbook.current()));
    };
  }

  static DefinitionView ofTool(String name, Namespace.ToolEntry tool) {
    return of(name, tool.current(), ApiJson.word(tool.effect()).replace('_', '-'), null);
  }

  static DefinitionView ofRunbook(String name, Namespace.RunbookEntry runbook, Definition version) {
    return of(name, version, null, version.equals(runbook.current()) ? runbook.tools() : null);
  }

  private static DefinitionView of(
      String name, Definition version, @Nullable String effect, @Nullable List<String> tools) {
    Map<String, Json> included = Includes.of(version.source());
    return new DefinitionView(
        name,
        version.version(),
        version.source().digest(),
        version.by(),
        Instant.ofEpochMilli(version.at()),
        effect,
        tools,
        Includes.written(version.source()),
        included.isEmpty() ? null : included,
        null,
        null);
  }

  DefinitionView withoutDocument() {
    return new DefinitionView(
        name, version, digest, changedBy, changedAt, effect, tools, null, null, null, null);
  }

  /** With what a person who reads a runbook wants too. */
  DefinitionView withText(Namespace.RunbookEntry runbook) {
    return new DefinitionView(
        name,
        version,
        digest,
        changedBy,
        changedAt,
        effect,
        tools,
        document,
        included,
        YamlText.of(requireNonNull(document)),
        runbook.versions().getFirst().version());
  }
}
