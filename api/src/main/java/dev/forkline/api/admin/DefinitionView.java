package dev.forkline.api.admin;

import static java.util.Objects.requireNonNull;

import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.catalog.Definition;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.Includes;
import dev.forkline.runbook.file.DefinitionId;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.YamlText;
import dev.forkline.runbook.route.Trigger;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A version of a definition, as clients see it. */
record DefinitionView(
    String name,
    int version,
    String digest,
    String changedBy,
    Instant changedAt,
    @Nullable String owner,
    @Nullable String runbook,
    @Nullable String effect,
    @Nullable List<String> tools,
    @Nullable Json document,
    @Nullable Map<String, Json> included,
    @Nullable String text,
    @Nullable Integer oldestVersion) {

  /** Empty if it has been deleted. */
  static Optional<DefinitionView> current(DefinitionId id, Namespace in) {
    return Optional.ofNullable(in.current(id)).map(version -> of(id, version, in));
  }

  /** The current version, or a 404. */
  static DefinitionView require(DefinitionId id, Namespace in) {
    return current(id, in).orElseThrow(() -> ProblemException.missing(id.toString()));
  }

  static DefinitionView of(DefinitionId id, Definition version, Namespace in) {
    String name = id.name();
    Namespace.ToolEntry tool = id.kind() == Document.Kind.TOOL ? in.tools().get(name) : null;
    Namespace.RunbookEntry runbook =
        id.kind() == Document.Kind.RUNBOOK ? in.runbooks().get(name) : null;
    Map<String, Json> included = Includes.of(version.source());
    return new DefinitionView(
        name,
        version.version(),
        version.source().digest(),
        version.by(),
        Instant.ofEpochMilli(version.at()),
        in.ownerOf(id),
        id.kind().isTrigger() ? Trigger.of(version.source()).runbook() : null,
        tool == null ? null : tool.effect().word(),
        runbook != null && version.equals(runbook.current()) ? runbook.tools() : null,
        Includes.written(version.source()),
        included.isEmpty() ? null : included,
        null,
        null);
  }

  DefinitionView withoutDocument() {
    return new DefinitionView(
        name, version, digest, changedBy, changedAt, owner, runbook, effect, tools, null, null,
        null, null);
  }

  /** With what a person who reads it wants too. */
  DefinitionView withText(int oldest) {
    return new DefinitionView(
        name,
        version,
        digest,
        changedBy,
        changedAt,
        owner,
        runbook,
        effect,
        tools,
        document,
        included,
        YamlText.of(requireNonNull(document)),
        oldest);
  }
}
