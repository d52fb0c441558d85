package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.ToolEffect;
import dev.forkline.transport.LinkKeys;
import java.util.List;
import java.util.Map;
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
   */
  record PutRunbook(String namespace, String name, Json source, Map<String, ToolEffect> tools)
      implements Change {}

  /**
   * Defines all of these, or none.
   *
   * @param basis the {@link Namespace#basisOf} that the sender judged them with
   */
  @Since(Formats.FOURTH)
  record Define(String namespace, List<PutTool> tools, List<PutRunbook> runbooks, String basis)
      implements Change {}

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
