package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.DefinitionId;
import dev.forkline.runbook.file.Document.Kind;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.transport.LinkKeys;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What a command asks for. */
public sealed interface Change {
  record PutNamespace(String namespace) implements Change {}

  /** Stops a namespace from taking workflows, so that it can be shown to have none. */
  @Since(Formats.SECOND)
  record CloseNamespace(String namespace) implements Change {}

  /** Undoes the closing by that command, unless a later one has taken its place. */
  @Since(Formats.SECOND)
  record ReopenNamespace(String namespace, String closedBy) implements Change {}

  /** From a sender that found no open workflow while that command's closing was in force. */
  @Since(Formats.SECOND)
  record DeleteNamespace(String namespace, String closedBy) implements Change {}

  /**
   * Defines a tool.
   *
   * @param checked the digests of the runbooks that the sender found valid under {@code effect}
   */
  record PutTool(
      String namespace, String name, Json source, ToolEffect effect, List<String> checked)
      implements Change {}

  record DeleteTool(String namespace, String name) implements Change {}

  /**
   * Defines a runbook.
   *
   * @param tools those that it calls, with the effects under which the sender found it valid
   * @param checked the digests of the triggers that the sender found to fit it; null if none
   */
  record PutRunbook(
      String namespace,
      String name,
      Json source,
      Map<String, ToolEffect> tools,
      @Since(Formats.SIXTH) @Nullable List<String> checked)
      implements Change {
    public PutRunbook(String namespace, String name, Json source, Map<String, ToolEffect> tools) {
      this(namespace, name, source, tools, null);
    }
  }

  /**
   * The part of a {@link Define} that defines a trigger.
   *
   * @param id a {@link DefinitionId}
   * @param checked the digest of the runbook's source that the sender found it to fit
   * @param tool the read tool that it calls itself, if any
   */
  @Since(Formats.SIXTH)
  record PutTrigger(
      String id, Json source, String runbook, String checked, @Nullable String tool) {}

  /**
   * Defines and deletes all of these, or none.
   *
   * @param basis the {@link Namespace#basisOf} that the sender judged them with
   * @param triggers null if there are none
   * @param deletions each a {@link DefinitionId}; null if there are none
   * @param claim null if their owners stay as they are
   */
  @Since(Formats.FOURTH)
  record Define(
      String namespace,
      List<PutTool> tools,
      List<PutRunbook> runbooks,
      String basis,
      @Since(Formats.SIXTH) @Nullable List<PutTrigger> triggers,
      @Since(Formats.SIXTH) @Nullable List<String> deletions,
      @Since(Formats.SIXTH) @Nullable Claim claim)
      implements Change {
    public Define(String namespace, List<PutTool> tools, List<PutRunbook> runbooks, String basis) {
      this(namespace, tools, runbooks, basis, null, null, null);
    }

    public List<PutTrigger> newTriggers() {
      return triggers == null ? List.of() : triggers;
    }

    /** Of all that it defines. */
    public SortedMap<DefinitionId, Json> sources() {
      var all = new TreeMap<DefinitionId, Json>();
      tools.forEach(put -> all.put(new DefinitionId(Kind.TOOL, put.name()), put.source()));
      runbooks.forEach(put -> all.put(new DefinitionId(Kind.RUNBOOK, put.name()), put.source()));
      newTriggers().forEach(put -> all.put(DefinitionId.parse(put.id()), put.source()));
      return all;
    }

    /** Those that it defines anew or otherwise. */
    public List<DefinitionId> differing(Namespace from) {
      return sources().entrySet().stream()
          .filter(
              it -> {
                Definition old = from.current(it.getKey());
                return old == null || !old.source().equals(it.getValue());
              })
          .map(Map.Entry::getKey)
          .toList();
    }

    public SortedSet<DefinitionId> deleted() {
      var all = new TreeSet<DefinitionId>();
      if (deletions != null) {
        deletions.forEach(id -> all.add(DefinitionId.parse(id)));
      }
      return all;
    }
  }

  /** The change that deletes this one alone. */
  static Change deletion(String namespace, DefinitionId id) {
    return switch (id.kind()) {
      case TOOL -> new DeleteTool(namespace, id.name());
      case RUNBOOK -> new DeleteRunbook(namespace, id.name());
      default ->
          new Define(
              namespace,
              List.of(),
              List.of(),
              Namespace.EMPTY.basisOf(List.of(), List.of()),
              null,
              List.of(id.toString()),
              null);
    };
  }

  record DeleteRunbook(String namespace, String name) implements Change {}

  record PutAlertRoutes(String namespace, List<AlertRoute> routes) implements Change {}

  /** The first release's note that these workflows' alerts still fire. Shards now keep that. */
  record RememberAlerts(List<WorkflowKey> workflows) implements Change {}

  /** A null limit allows every host. */
  @Since(Formats.SECOND)
  record LimitHosts(String namespace, @Nullable HostLimit limit) implements Change {}

  @Since(Formats.SECOND)
  record SetQuota(String namespace, NamespaceQuota quota) implements Change {}

  record CreateToken(
      String hash,
      String name,
      @Nullable String namespace,
      Role role,
      @Since(Formats.FOURTH) @Nullable LinkKeys keys,
      @Since(Formats.SIXTH) @Nullable Long expiresAt)
      implements Change {
    public CreateToken(
        String hash, String name, @Nullable String namespace, Role role, @Nullable LinkKeys keys) {
      this(hash, name, namespace, role, keys, null);
    }

    public CreateToken(String hash, String name, @Nullable String namespace, Role role) {
      this(hash, name, namespace, role, null);
    }
  }

  /** With a namespace, only a token of that namespace is revoked. */
  record RevokeToken(String name, @Nullable String namespace) implements Change {}

  /** Gives a role to a group of people, in place of any that it has there. Null takes it back. */
  @Since(Formats.SIXTH)
  record SetGrant(String group, @Nullable String namespace, @Nullable Role role)
      implements Change {}

  /** Lets a backup's tokens work again. */
  @Since(Formats.FOURTH)
  record KeepRestoredTokens() implements Change {}

  /** Revokes those of a backup's tokens that have not been kept. */
  @Since(Formats.FOURTH)
  record DropRestoredTokens() implements Change {}

  record HoldWrites(Level level, String reason) implements Change {}

  record ReleaseWrites(Level level) implements Change {}

  /** A null setting removes the level's rule. */
  record SetGuessing(Level level, Catalog.@Nullable Guessing setting) implements Change {}

  /** A limit of 0 removes the one that the server has. */
  @Since(Formats.SECOND)
  record LimitServer(String server, int maxConcurrency) implements Change {}

  /** Puts in the audit trail something that was done outside the catalog. */
  record Note(@Nullable String namespace, String action) implements Change {}
}
