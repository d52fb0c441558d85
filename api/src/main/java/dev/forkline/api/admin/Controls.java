package dev.forkline.api.admin;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.forkline.api.http.Answer;
import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.Fields;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.core.port.Catalog;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Holds on writes and settings for guessing, at one kind of level. */
public record Controls(Level.Kind kind) {
  public static final String IF_HELD_AT = "if_held_at";
  private static final int MAX_BUDGET = 100;

  private record View(List<Control> holds, List<Control> guessing) {}

  private record Control(
      Level.Kind level,
      @Nullable String namespace,
      @Nullable String name,
      String by,
      Instant at,
      @Nullable String reason,
      @JsonUnwrapped Catalog.@Nullable Guessing setting) {

    static Control of(
        Level level,
        String by,
        long at,
        @Nullable String reason,
        Catalog.@Nullable Guessing setting) {
      return new Control(
          level.kind(),
          level.namespace().isEmpty() ? null : level.namespace(),
          level.name().isEmpty() ? null : level.name(),
          by,
          Instant.ofEpochMilli(at),
          reason,
          setting);
    }
  }

  public static Answer list(Exchange exchange) {
    CatalogState catalog = exchange.catalog();
    String scope = exchange.scope();
    Predicate<Level> bears =
        level -> scope == null || level.equals(Level.CLUSTER) || level.namespace().equals(scope);
    return Answer.ok(
        new View(
            catalog.holds().stream()
                .filter(hold -> bears.test(hold.level()))
                .map(hold -> Control.of(hold.level(), hold.by(), hold.at(), hold.reason(), null))
                .toList(),
            catalog.guessing().stream()
                .filter(rule -> bears.test(rule.level()))
                .map(rule -> Control.of(rule.level(), rule.by(), rule.at(), null, rule.setting()))
                .toList()));
  }

  public Answer hold(Exchange exchange) {
    return changeHold(
        exchange,
        new Change.HoldWrites(level(exchange), exchange.body().only("reason").comment("reason")));
  }

  public Answer release(Exchange exchange) {
    return changeHold(exchange, new Change.ReleaseWrites(level(exchange)));
  }

  public Answer setGuessing(Exchange exchange) {
    Fields body = exchange.body().only("enabled", "budget", "unlimited");
    var setting =
        new Catalog.Guessing(
            body.flag("enabled", true),
            body.has("budget") ? body.number("budget", 0, MAX_BUDGET) : null,
            body.flag("unlimited", false));
    if (setting.unlimited() && setting.budget() != null) {
      throw body.wrong("budget", "cannot go with \"unlimited\"");
    }
    return make(exchange, new Change.SetGuessing(level(exchange), setting));
  }

  public Answer resetGuessing(Exchange exchange) {
    return make(exchange, new Change.SetGuessing(level(exchange), null));
  }

  private Answer changeHold(Exchange exchange, Change change) {
    Fields query = exchange.query();
    Long expected = null;
    if (query.has(IF_HELD_AT)) {
      expected = query.text(IF_HELD_AT).equals("none") ? 0 : query.epochMillis(IF_HELD_AT);
    }

    exchange.changes().make(change, expected);
    return list(exchange);
  }

  private static Answer make(Exchange exchange, Change change) {
    exchange.change(change);
    return list(exchange);
  }

  private Level level(Exchange exchange) {
    return switch (kind) {
      case CLUSTER -> Level.CLUSTER;
      case NAMESPACE -> Level.namespace(exchange.namespace());
      case RUNBOOK -> Level.runbook(exchange.namespace(), exchange.path("name"));
      case TOOL -> Level.tool(exchange.namespace(), exchange.path("name"));
    };
  }
}
