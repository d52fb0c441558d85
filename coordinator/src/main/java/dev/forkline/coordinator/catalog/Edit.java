package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.file.DefinitionId;
import dev.forkline.runbook.file.Document.Kind;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies one command to one state. */
final class Edit {
  private final CatalogState before;
  private final Command command;
  private Volumes namespaces;
  private TokenTable tokens;
  private List<Hold> holds;
  private List<GuessingRule> guessing;
  private Map<String, Long> alerts;
  private AuditTrail audit;
  private @Nullable List<ServerLimit> servers;
  private @Nullable Removals removals;
  private boolean changed;
  private boolean created;

  Edit(CatalogState before, Command command) {
    this.before = before;
    this.command = command;
    namespaces = before.volumes();
    tokens = before.tokenTable();
    holds = before.holds();
    guessing = before.guessing();
    alerts = before.alerts();
    audit = AuditTrail.of(before.audit());
    removals = before.removals();
    servers = before.servers();
  }

  CatalogState.Applied apply() {
    // A retry can land after someone else's later change, which it must not undo.
    AuditEntry earlier = audit.of(command);
    if (earlier != null) {
      return new CatalogState.Applied(
          before, new Verdict.Accepted(earlier.revision(), earlier.created()));
    }
    try {
      make(command.change());
    } catch (Refusal refusal) {
      return new CatalogState.Applied(before, refusal.verdict());
    }
    CatalogState after =
        changed
            ? new CatalogState(
                before.revision() + 1,
                namespaces,
                tokens,
                holds,
                guessing,
                alerts,
                audit,
                before.restore(),
                servers,
                removals)
            : before;
    return new CatalogState.Applied(after, new Verdict.Accepted(after.revision(), created));
  }

  private void make(Change change) {
    switch (change) {
      case Change.PutNamespace(var name) -> putNamespace(name);
      case Change.CloseNamespace(var name) -> closeNamespace(name);
      case Change.ReopenNamespace(var name, var closedBy) -> reopenNamespace(name, closedBy);
      case Change.DeleteNamespace(var name, var closedBy) -> deleteNamespace(name, closedBy);
      case Change.PutTool put -> {
        Namespace in = namespace(put.namespace());
        created = !in.tools().containsKey(put.name());
        define(
            put.namespace(), Definitions.putTool(in, put, command), "defined tool " + put.name());
      }
      case Change.PutRunbook put -> {
        Namespace in = namespace(put.namespace());
        created = !in.runbooks().containsKey(put.name());
        define(
            put.namespace(),
            Definitions.putRunbook(in, put, command),
            "defined runbook " + put.name());
      }
      case Change.Define all -> define(all);
      case Change.DeleteTool(var in, var name) -> delete(in, new DefinitionId(Kind.TOOL, name));
      case Change.DeleteRunbook(var in, var name) ->
          delete(in, new DefinitionId(Kind.RUNBOOK, name));
      case Change.PutAlertRoutes(var in, var routes) ->
          define(in, Definitions.putAlertRoutes(namespace(in), routes), "set the alert routes");
      case Change.LimitHosts(var in, var limit) ->
          define(
              in,
              namespace(in).limitedTo(limit),
              limit == null ? "allowed every host" : "allowed only the hosts " + limit.allow());
      case Change.SetQuota(var in, var quota) ->
          define(in, namespace(in).withQuota(quota), "allowed " + quota.describe());
      case Change.RememberAlerts(var workflows) -> rememberAlerts(workflows);
      case Change.CreateToken create -> createToken(create);
      case Change.RevokeToken(var name, var in) -> revokeToken(name, in);
      case Change.SetGrant(var group, var in, var role) -> setGrant(new Grant(group, in), role);
      case Change.KeepRestoredTokens() -> keepRestoredTokens();
      case Change.DropRestoredTokens() -> dropRestoredTokens();
      case Change.HoldWrites(var level, var reason) -> hold(level, reason);
      case Change.ReleaseWrites(var level) -> release(level);
      case Change.SetGuessing(var level, var setting) -> setGuessing(level, setting);
      case Change.LimitServer(var server, int limit) -> limitServer(server, limit);
      case Change.Note(var in, var action) -> log(in, action);
    }
  }

  private void putNamespace(String name) {
    if (namespaces.containsKey(name)) {
      return;
    }
    if (isDeleted(name)) {
      throw Refusal.conflict(
          "Namespace %s was deleted, and its name is never used again. Choose another."
              .formatted(name));
    }
    if (namespaces.size() >= CatalogLimits.MAX_NAMESPACES) {
      throw Refusal.conflict(
          "A cluster holds at most %d namespaces.".formatted(CatalogLimits.MAX_NAMESPACES));
    }
    namespaces = namespaces.with(name, new Volume(Namespace.EMPTY));
    created = true;
    log(name, "created the namespace");
  }

  private boolean isDeleted(String namespace) {
    return before.removalsSoFar().deleted().contains(namespace);
  }

  /** A node whose catalog is behind may begin a deletion again. */
  private void closeNamespace(String name) {
    if (isDeleted(name)) {
      return;
    }
    requireExists(Level.namespace(name));
    if (name.equals(Namespace.DEFAULT)) {
      throw Refusal.conflict("The namespace default always exists.");
    }
    if (before.removalsSoFar().deleted().size() >= CatalogLimits.MAX_DELETED_NAMESPACES) {
      throw Refusal.conflict(
          "A cluster deletes at most %d namespaces, since it keeps their names."
              .formatted(CatalogLimits.MAX_DELETED_NAMESPACES));
    }
    var closure = new Removals.Closure(command.id(), command.at());
    removals = before.removalsSoFar().closing(name, closure);
    log(name, "closed the namespace, to delete it");
  }

  private void reopenNamespace(String name, String closedBy) {
    if (before.removalsSoFar().isClosedBy(name, closedBy)) {
      removals = before.removalsSoFar().closing(name, null);
      log(name, "opened the namespace again");
    }
  }

  private void deleteNamespace(String name, String closedBy) {
    if (isDeleted(name)) {
      return;
    }
    requireExists(Level.namespace(name));
    if (!before.removalsSoFar().isClosedBy(name, closedBy)) {
      throw new Refusal(Verdict.Cause.STALE, "The namespace may have taken a workflow meanwhile.");
    }
    removals = before.removalsSoFar().deleting(name);
    namespaces = namespaces.with(name, null);
    for (Token token : tokens.in(name)) {
      tokens = tokens.without(token);
    }
    holds = Copies.replaced(holds, hold -> hold.level().namespace().equals(name), null);
    guessing = Copies.replaced(guessing, rule -> rule.level().namespace().equals(name), null);
    log(name, "deleted the namespace");
  }

  private void define(String name, Namespace after, String action) {
    Namespace in = namespace(name);
    if (after.equals(in)) {
      return;
    }
    boolean retires = command.follows(Formats.FOURTH) || in.retired() != null;
    Namespace kept = retires ? after.withRetired(RetiredRunbooks.across(in, after)) : after;
    boolean notesDeletions = command.follows(Formats.SIXTH) || in.deleted() != null;
    var volume = new Volume(notesDeletions ? kept.notingDeletionsSince(in) : kept);
    namespaces = namespaces.with(name, volume);
    if (volume.size.bytes() > CatalogLimits.MAX_NAMESPACE_BYTES) {
      throw Refusal.conflict(
          "The namespace's definitions would pass %d MiB. Delete runbooks that are no longer used."
              .formatted(CatalogLimits.MAX_NAMESPACE_BYTES >> 20));
    }
    if (namespaces.bytes() > CatalogLimits.MAX_DEFINITION_BYTES) {
      throw Refusal.conflict(
          "The cluster's definitions would pass %d MiB. Delete runbooks that are no longer used."
              .formatted(CatalogLimits.MAX_DEFINITION_BYTES >> 20));
    }
    log(name, action);
  }

  private void define(Change.Define all) {
    Namespace in = namespace(all.namespace());
    Namespace after = Definitions.define(in, all, command);
    all.deleted().forEach(id -> dropControls(all.namespace(), id));
    created =
        all.newTriggers().stream()
            .anyMatch(put -> in.current(DefinitionId.parse(put.id())) == null);
    define(all.namespace(), after, Definitions.describe(all, in));
  }

  private void delete(String in, DefinitionId id) {
    Namespace after = Definitions.without(namespace(in), Set.of(id));
    dropControls(in, id);
    define(in, after, deletionOf(requireNonNull(Level.of(in, id))));
  }

  private void dropControls(String in, DefinitionId deleted) {
    Level level = Level.of(in, deleted);
    if (level == null) {
      return;
    }
    // Running workflows outlive their definitions, so dropping the hold would release their writes.
    if (isHeld(level)) {
      throw Refusal.conflict("The writes of %s are held. Release them first.".formatted(level));
    }
    guessing = Copies.replaced(guessing, rule -> rule.level().equals(level), null);
  }

  private void rememberAlerts(List<WorkflowKey> workflows) {
    var heard = new LinkedHashMap<>(alerts);
    workflows.forEach(workflow -> heard.putLast(workflow.toString(), command.at()));
    while (!heard.isEmpty()
        && (heard.size() > CatalogLimits.KEPT_ALERTS
            || heard.firstEntry().getValue() < command.at() - CatalogLimits.ALERT_MEMORY_MILLIS)) {
      heard.pollFirstEntry();
    }
    alerts = Collections.unmodifiableMap(heard);
    changed = true;
  }

  private void createToken(Change.CreateToken create) {
    String name = create.name();
    if (create.namespace() != null) {
      requireExists(Level.namespace(create.namespace()));
    }
    PoolId pool = PoolId.ofToken(name);
    if (pool != null && tokens.has(pool)) {
      throw Refusal.conflict(
          "Pool %s exists. For a new token, delete it and make it again.".formatted(pool.name()));
    }
    if (name.equals(Token.ROOT) || tokens.named(name) != null) {
      throw Refusal.conflict("The token name %s is taken. Choose another.".formatted(name));
    }
    requireRoomForAToken(create.namespace());
    var token =
        new Token(
            name,
            create.namespace(),
            create.role(),
            command.by(),
            command.at(),
            null,
            create.keys(),
            create.expiresAt());
    tokens = tokens.with(create.hash(), token);
    created = true;
    log(
        token.namespace(),
        pool != null
            ? "created pool " + pool.name()
            : "created token "
                + name
                + " with role "
                + token.role().name().toLowerCase(Locale.ROOT)
                + (create.expiresAt() == null
                    ? ""
                    : ", until " + Instant.ofEpochMilli(create.expiresAt())));
  }

  private void requireRoomForAToken(@Nullable String namespace) {
    if (tokens.size() >= CatalogLimits.MAX_TOKENS) {
      throw Refusal.conflict(
          "A cluster holds at most %d tokens and grants. Revoke some."
              .formatted(CatalogLimits.MAX_TOKENS));
    }
    int share = CatalogLimits.MAX_NAMESPACE_TOKENS;
    if (tokens.size() >= share
        && namespace != null
        && command.follows(Formats.FIFTH)
        && tokens.in(namespace).size() >= share) {
      throw Refusal.conflict(
          "A namespace holds at most %d tokens and grants. Revoke some.".formatted(share));
    }
  }

  private void setGrant(Grant grant, @Nullable Role role) {
    if (grant.namespace() != null) {
      requireExists(Level.namespace(grant.namespace()));
    }
    Token old = tokens.named(grant.tokenName());
    if (role == null) {
      if (old == null) {
        throw Refusal.missing("grant to group " + grant.group());
      }
      tokens = tokens.without(old);
      log(grant.namespace(), "took back the grant to group " + grant.group());
    } else if (old == null || old.role() != role || old.awaitsKeeping()) {
      created = old == null;
      if (created) {
        requireRoomForAToken(grant.namespace());
      }
      tokens =
          tokens.with(
              grant.tokenName(),
              new Token(grant.tokenName(), grant.namespace(), role, command.by(), command.at()));
      log(
          grant.namespace(),
          "granted the role %s to group %s"
              .formatted(role.name().toLowerCase(Locale.ROOT), grant.group()));
    }
  }

  private void revokeToken(String name, @Nullable String in) {
    Token token = tokens.named(name);
    PoolId pool = PoolId.ofToken(name);
    if (token == null || (in != null && !in.equals(token.namespace()))) {
      throw Refusal.missing(pool != null ? "pool " + pool.name() : "token " + name);
    }
    tokens = tokens.without(token);
    log(token.namespace(), pool != null ? "deleted pool " + pool.name() : "revoked token " + name);
  }

  private void keepRestoredTokens() {
    int count = tokens.awaitingKeeping().size();
    if (count > 0) {
      tokens = tokens.withEach(token -> token.awaitingKeeping(false));
      log(null, "kept the backup's tokens, %d in all".formatted(count));
    }
  }

  private void dropRestoredTokens() {
    List<Token> dropped = tokens.awaitingKeeping();
    if (!dropped.isEmpty()) {
      dropped.forEach(token -> tokens = tokens.without(token));
      log(null, "revoked the backup's tokens, %d in all".formatted(dropped.size()));
    }
  }

  private void hold(Level level, String reason) {
    requireHoldable(level);
    requireExpected(level);
    created = !isHeld(level);
    var hold = new Hold(level, reason, command.by(), command.at(), command.byTenant());
    holds = Copies.replaced(holds, old -> old.level().equals(level), hold);
    logAt(level, "held the writes of " + level + (reason.isEmpty() ? "" : ": " + reason));
  }

  private void release(Level level) {
    requireHoldable(level);
    requireExpected(level);
    if (level.equals(Level.CLUSTER) && !tokens.awaitingKeeping().isEmpty()) {
      throw Refusal.conflict(
          "Some of the backup's tokens or grants may have been revoked since. See them with `forkline token list --cluster` and `forkline grant list --cluster`, and first run `forkline token keep` or `forkline token drop`.");
    }
    holds = Copies.replaced(holds, old -> old.level().equals(level), null);
    // Logged even if nothing was held, so that a late retry cannot lift a later hold.
    logAt(level, "released the writes of " + level);
  }

  private void requireExpected(Level level) {
    String surprise = Hold.unlike(command.expectedHold(), level, holds);
    if (surprise != null) {
      throw Refusal.conflict(surprise);
    }
  }

  private void setGuessing(Level level, Catalog.@Nullable Guessing setting) {
    requireExists(level);
    var rule =
        setting == null
            ? null
            : new GuessingRule(level, setting, command.by(), command.at(), command.byTenant());
    guessing = Copies.replaced(guessing, old -> old.level().equals(level), rule);
    logAt(level, "set guessing for " + level + " to " + describe(setting));
  }

  private void limitServer(String server, int limit) {
    var rule = limit == 0 ? null : new ServerLimit(server, limit, command.by(), command.at());
    servers = Copies.replaced(before.serverLimits(), old -> old.server().equals(server), rule);
    if (servers.size() > CatalogLimits.MAX_SERVER_LIMITS) {
      throw Refusal.conflict(
          "A cluster holds limits for at most %d servers."
              .formatted(CatalogLimits.MAX_SERVER_LIMITS));
    }
    log(
        null,
        limit == 0
            ? "lifted the limit of " + server
            : "limited " + server + " to " + limit + " calls");
  }

  private static String describe(Catalog.@Nullable Guessing setting) {
    if (setting == null) {
      return "the default";
    }
    if (!setting.enabled()) {
      return "off";
    }
    if (setting.unlimited()) {
      return "unlimited";
    }
    return setting.budget() == null ? "on" : "a budget of " + setting.budget();
  }

  private boolean isHeld(Level level) {
    return holds.stream().anyMatch(hold -> hold.level().equals(level));
  }

  private static String deletionOf(Level level) {
    return "deleted " + level;
  }

  /** Running workflows outlive their definitions, so a name that was deleted can still be held. */
  private void requireHoldable(Level level) {
    String deletion = deletionOf(level);
    boolean deleted =
        audit.stream()
            .anyMatch(
                entry ->
                    level.namespace().equals(entry.namespace()) && entry.action().equals(deletion));
    if (!deleted && command.follows(Formats.SIXTH)) { // A prune has one entry for all it deletes.
      deleted =
          namespaces.containsKey(level.namespace())
              && namespace(level.namespace()).remembers(level);
    }
    if ((!deleted || !namespaces.containsKey(level.namespace())) && !isHeld(level)) {
      requireExists(level);
    }
  }

  /** A mistyped name in an emergency must not look like a hold that works. */
  private void requireExists(Level level) {
    boolean exists =
        switch (level.kind()) {
          case CLUSTER -> true;
          case NAMESPACE -> namespaces.containsKey(level.namespace());
          case RUNBOOK -> namespace(level.namespace()).runbooks().containsKey(level.name());
          case TOOL -> namespace(level.namespace()).tools().containsKey(level.name());
        };
    if (!exists) {
      throw Refusal.missing(level);
    }
  }

  private Namespace namespace(String name) {
    Namespace found = namespaces.get(name);
    if (found == null) {
      throw Refusal.missing("namespace " + name);
    }
    return found;
  }

  private void logAt(Level level, String action) {
    log(level.equals(Level.CLUSTER) ? null : level.namespace(), action);
  }

  private void log(@Nullable String namespace, String action) {
    var entry =
        new AuditEntry(
            before.revision() + 1,
            command.id(),
            command.at(),
            command.by(),
            namespace,
            action,
            created);
    audit =
        command.follows(Formats.FIFTH)
            ? audit.withAtOwnCost(entry)
            : command.rules() == null ? audit.with(entry) : audit.withFairly(entry);
    changed = true;
  }
}
