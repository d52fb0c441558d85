package dev.forkline.api.admin;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.RequestFields;
import dev.forkline.coordinator.catalog.AdminAuthority;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.core.port.Catalog;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Holds on writes and settings for guessing, at one kind of level. */
public record ControlRoutes(Level.Kind kind) {
  public static final String IF_HELD_AT = "if_held_at";
  private static final int MAX_BUDGET = 100;

  private record View(List<Control> holds, List<Control> guessing) {}

  private record Control(
      Level.Kind level,
      @Nullable String namespace,
      @Nullable String name,
      String by,
      boolean byCluster,
      Instant at,
      @Nullable String reason,
      @JsonUnwrapped Catalog.@Nullable Guessing setting) {

    static Control of(
        Level level,
        String by,
        boolean byTenant,
        long at,
        @Nullable String reason,
        Catalog.@Nullable Guessing setting) {
      return new Control(
          level.kind(),
          level.namespace().isEmpty() ? null : level.namespace(),
          level.name().isEmpty() ? null : level.name(),
          by,
          !byTenant,
          Instant.ofEpochMilli(at),
          reason,
          setting);
    }
  }

  public static ApiAnswer list(ApiRequest apiRequest) {
    CatalogState catalog = apiRequest.catalog();
    var authority = new AdminAuthority(catalog);
    String scope = apiRequest.scope();
    Predicate<Level> bears =
        level -> scope == null || level.equals(Level.CLUSTER) || level.namespace().equals(scope);
    return ApiAnswer.ok(
        new View(
            catalog.holds().stream()
                .filter(hold -> bears.test(hold.level()))
                .map(
                    hold ->
                        Control.of(
                            hold.level(),
                            hold.by(),
                            authority.isTenants(hold),
                            hold.at(),
                            hold.reason(),
                            null))
                .toList(),
            catalog.guessing().stream()
                .filter(rule -> bears.test(rule.level()))
                .map(
                    rule ->
                        Control.of(
                            rule.level(),
                            rule.by(),
                            authority.isTenants(rule),
                            rule.at(),
                            null,
                            rule.setting()))
                .toList()));
  }

  public ApiAnswer hold(ApiRequest apiRequest) {
    return changeHold(
        apiRequest,
        new Change.HoldWrites(
            level(apiRequest), apiRequest.body().only("reason").comment("reason")));
  }

  public ApiAnswer release(ApiRequest apiRequest) {
    return changeHold(apiRequest, new Change.ReleaseWrites(level(apiRequest)));
  }

  public ApiAnswer setGuessing(ApiRequest apiRequest) {
    RequestFields body = apiRequest.body().only("enabled", "budget", "unlimited");
    var setting =
        new Catalog.Guessing(
            body.flag("enabled", true),
            body.has("budget") ? body.number("budget", 0, MAX_BUDGET) : null,
            body.flag("unlimited", false));
    if (setting.unlimited() && setting.budget() != null) {
      throw body.wrong("budget", "cannot go with \"unlimited\"");
    }
    return make(apiRequest, new Change.SetGuessing(level(apiRequest), setting));
  }

  public ApiAnswer resetGuessing(ApiRequest apiRequest) {
    return make(apiRequest, new Change.SetGuessing(level(apiRequest), null));
  }

  private ApiAnswer changeHold(ApiRequest apiRequest, Change change) {
    RequestFields query = apiRequest.query();
    Long expected = null;
    if (query.has(IF_HELD_AT)) {
      expected = query.text(IF_HELD_AT).equals("none") ? 0 : query.epochMillis(IF_HELD_AT);
    }

    apiRequest.changes().make(change, expected);
    return list(apiRequest);
  }

  private static ApiAnswer make(ApiRequest apiRequest, Change change) {
    apiRequest.change(change);
    return list(apiRequest);
  }

  private Level level(ApiRequest apiRequest) {
    return switch (kind) {
      case CLUSTER -> Level.CLUSTER;
      case NAMESPACE -> Level.namespace(apiRequest.namespace());
      case RUNBOOK -> Level.runbook(apiRequest.namespace(), apiRequest.path("name"));
      case TOOL -> Level.tool(apiRequest.namespace(), apiRequest.path("name"));
    };
  }
}
