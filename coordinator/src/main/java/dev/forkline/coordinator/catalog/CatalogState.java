package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Restore;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The whole catalog at one revision. Nothing in it is ever modified.
 *
 * @param revision grows with each change
 * @param tokens by the hash of their secret
 * @param alerts when each alert was last heard of, by its workflow's key, oldest first
 * @param audit oldest first
 * @param servers null if no server has ever had a limit
 * @param removals null if no namespace has ever been closed
 * @param restore null unless the cluster was founded from a backup, or has lost a group's majority
 */
public record CatalogState(
    long revision,
    Map<String, Namespace> namespaces,
    Map<String, Token> tokens,
    List<Hold> holds,
    List<GuessingRule> guessing,
    Map<String, Long> alerts,
    List<AuditEntry> audit,
    @Since(Formats.SECOND) @Nullable Restore restore,
    @Since(Formats.SECOND) @Nullable List<ServerLimit> servers,
    @Since(Formats.SECOND) @Nullable Removals removals) {

  /** A new one each time, since its namespace will go on some node's shelf. */
  public static CatalogState initial() {
    return new CatalogState(
        0,
        Map.of(Namespace.DEFAULT, Namespace.EMPTY),
        Map.of(),
        List.of(),
        List.of(),
        Map.of(),
        List.of(),
        null,
        null,
        null);
  }

  public CatalogState {
    namespaces = Volumes.of(namespaces);
    tokens = TokenTable.of(tokens);
    audit = AuditTrail.of(audit);
  }

  public Volumes volumes() {
    return Volumes.of(namespaces);
  }

  public TokenTable tokenTable() {
    return TokenTable.of(tokens);
  }

  /** The same with other namespaces, which are stored and sent apart from the rest. */
  public CatalogState withNamespaces(Map<String, Namespace> others) {
    return new CatalogState(
        revision, others, tokens, holds, guessing, alerts, audit, restore, servers, removals);
  }

  public Removals removalsSoFar() {
    return removals == null ? Removals.NONE : removals;
  }

  /** Whether a repeat of this command could no longer be told from a first try. */
  public boolean mayHaveForgotten(Command command, long now) {
    return AuditTrail.of(audit).mayHaveForgotten(command, now);
  }

  /** Whether a try of the command with this id has been accepted, and is remembered. */
  public boolean hasMade(String command) {
    return AuditTrail.of(audit).has(command);
  }

  /** Whether the command's sender has been told that it was refused, so that no try may be made. */
  public boolean hasRefused(String command) {
    return !hasMade(command) && hasMade(Command.refusalOf(command));
  }

  public CatalogState restoredBy(Restore latest) {
    return new CatalogState(
        revision, namespaces, tokens, holds, guessing, alerts, audit, latest, servers, removals);
  }

  /** A backup cannot know which of its tokens were revoked after it. */
  public CatalogState withTokensSuspended() {
    var suspended = tokenTable().withEach(token -> token.awaitingKeeping(true));
    return new CatalogState(
        revision,
        namespaces,
        suspended,
        holds,
        guessing,
        alerts,
        audit,
        restore,
        servers,
        removals);
  }

  public boolean awaitsRestoreDate() {
    return restore != null && restore.notBefore() != null;
  }

  public List<ServerLimit> serverLimits() {
    return servers == null ? List.of() : servers;
  }

  /** The state after a command, and the answer for its sender. */
  public record Applied(CatalogState state, Verdict verdict) {}

  /** Deterministic. A command that is refused, repeated or changes nothing leaves this state. */
  public Applied apply(Command command) {
    return new Edit(this, command).apply();
  }
}
