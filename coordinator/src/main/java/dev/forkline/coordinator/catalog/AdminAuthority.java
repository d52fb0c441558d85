package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a namespace's admin from undoing what an admin of the cluster has set, and a deployer from
 * undoing what anyone has. Only the metadata leader asks it, before a command is logged, so old
 * logs replay as they were.
 */
public record AdminAuthority(CatalogState catalog) {

  /** The same command, marked so that what it sets stays its sender's when that token has gone. */
  public Command marked(Command command) {
    return new Command(
        command.id(),
        command.by(),
        command.at(),
        command.change(),
        isByTenant(command),
        command.rules(),
        command.expectedHold(),
        command.grant());
  }

  /** Why the sender may not do this, or null if it may. */
  public @Nullable String objection(Command command) {
    if (hasLostItsToken(command)) {
      return (command.grant() == null
              ? "Token %s has been revoked."
              : "The grant of %s has been changed or taken back.")
          .formatted(command.by());
    }
    return controlInTheWay(command);
  }

  /** The same, for a sender that is known to hold its token. */
  public @Nullable String controlInTheWay(Command command) {
    boolean deploys =
        token(command.credential()).filter(it -> it.role() == Role.DEPLOY).isPresent();
    return touchedBy(command.change())
        .filter(control -> deploys || (!isTenants(control) && isByTenant(command)))
        .findFirst()
        .map(
            control ->
                "The %s of %s was set by %s, so only an admin%s can change it."
                    .formatted(
                        control instanceof Hold ? "hold" : "guessing setting",
                        control.level(),
                        control.by(),
                        isTenants(control) ? "" : " of the cluster"))
        .orElse(null);
  }

  private Stream<? extends Control> touchedBy(Change change) {
    return switch (change) {
      case Change.HoldWrites(var level, _) -> holdsAt(level);
      case Change.ReleaseWrites(var level) -> holdsAt(level);
      case Change.SetGuessing(var level, var setting) ->
          catalog.guessing().stream()
              .filter(
                  rule ->
                      rule.level().equals(level)
                          || (setting != null && loosens(rule, level, setting)));
      case Change.DeleteRunbook(var in, var name) -> allAt(Level.runbook(in, name));
      case Change.DeleteTool(var in, var name) -> allAt(Level.tool(in, name));
      // No hold stops a read, and a tool is a read only because its definition says so.
      case Change.PutTool put when put.effect() != ToolEffect.WRITE -> holdsPassedBy(put);
      case Change.PutRunbook put when callsAnotherRead(put) ->
          holdsAt(Level.runbook(put.namespace(), put.name()));
      case Change.Define all ->
          Stream.<Control>concat(
              Stream.<Change>concat(all.tools().stream(), all.runbooks().stream())
                  .flatMap(this::touchedBy),
              all.deleted().stream()
                  .flatMap(id -> Stream.ofNullable(Level.of(all.namespace(), id)))
                  .flatMap(this::allAt));
      default -> Stream.of();
    };
  }

  /**
   * A command can wait on a node or a link while its token is revoked, and its name taken again.
   * What only records or undoes something needs no token, nor does the repeat of a logged command.
   */
  private boolean hasLostItsToken(Command command) {
    return !command.by().equals(Token.ROOT)
        && token(command.credential())
            .filter(token -> token.at() <= command.at())
            .filter(token -> command.grant() == null || token.role().includes(Role.DEPLOY))
            .isEmpty()
        && !(command.change() instanceof Change.Note
            || command.change() instanceof Change.ReopenNamespace
            || command.change() instanceof Change.RememberAlerts)
        && AuditTrail.of(catalog.audit()).of(command) == null;
  }

  private Stream<Hold> holdsPassedBy(Change.PutTool put) {
    Namespace in = catalog.namespaces().get(put.namespace());
    Namespace.ToolEntry old = in == null ? null : in.tools().get(put.name());
    if (in == null || (old != null && old.current().source().equals(put.source()))) {
      return Stream.of();
    }
    return Stream.concat(
        catalog.holds().stream()
            .filter(hold -> hold.level().covers(Level.tool(put.namespace(), put.name()))),
        in.callersOf(put.name()).keySet().stream()
            .flatMap(runbook -> holdsAt(Level.runbook(put.namespace(), runbook))));
  }

  private boolean callsAnotherRead(Change.PutRunbook put) {
    Namespace in = catalog.namespaces().get(put.namespace());
    Namespace.RunbookEntry old = in == null ? null : in.runbooks().get(put.name());
    return put.tools().entrySet().stream()
        .anyMatch(
            tool ->
                tool.getValue() != ToolEffect.WRITE
                    && (old == null || !old.tools().contains(tool.getKey())));
  }

  private Stream<Hold> holdsAt(Level level) {
    return catalog.holds().stream().filter(hold -> hold.level().equals(level));
  }

  private Stream<Control> allAt(Level level) {
    return Stream.<Control>concat(catalog.holds().stream(), catalog.guessing().stream())
        .filter(control -> control.level().equals(level));
  }

  /**
   * Of several levels the strictest applies, so a looser setting under a rule would seem to work
   * and do nothing. And wherever it meets a rule that names no budget, its own budget would win.
   */
  private static boolean loosens(GuessingRule rule, Level level, Guessing setting) {
    Guessing set = rule.setting();
    if (!setting.enabled() || (set.unlimited() && set.enabled())) {
      return false;
    }
    if (rule.level().covers(level)) {
      return !set.enabled()
          || setting.unlimited()
          || (setting.budget() != null && setting.budget() > budget(set));
    }
    return rule.level().meets(level)
        && set.enabled()
        && set.budget() == null
        && budget(setting) > budget(set);
  }

  private static double budget(Guessing setting) {
    return requireNonNullElse(setting.budget(), Guessing.DEFAULT_BUDGET);
  }

  /** A token that has gone has no more rights than a tenant. */
  private boolean isByTenant(Command command) {
    return !command.by().equals(Token.ROOT)
        && token(command.credential()).map(token -> token.namespace() != null).orElse(true);
  }

  /** Release 0.1 kept only a name, which a later token can have taken. */
  public boolean isTenants(Control control) {
    Boolean marked = control.byTenant();
    return marked != null
        ? marked
        : token(control.by())
            .filter(token -> control.level().namespace().equals(token.namespace()))
            .filter(token -> token.at() <= control.at())
            .isPresent();
  }

  private Optional<Token> token(String name) {
    return Optional.ofNullable(catalog.tokenTable().named(name));
  }
}
