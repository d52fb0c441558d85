package dev.forkline.api.admin;

import static java.util.Objects.requireNonNull;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Role;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.TokenTable;
import dev.forkline.coordinator.pools.PoolRoster;
import dev.forkline.core.state.PoolId;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.transport.WorkerToken;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes, shows and deletes the pools of the path's namespace. */
public final class PoolRoutes {
  private static final int POOLS_IN_A_PAGE = 1_000;

  private PoolRoutes() {}

  private record View(
      String name,
      String createdBy,
      Instant createdAt,
      @Nullable Boolean restored,
      List<PoolRoster.Linked> workers,
      @Nullable String token) {
    static View of(Token token, ApiRequest apiRequest, @Nullable String secret) {
      PoolId pool = requireNonNull(token.pool());
      return new View(
          pool.name(),
          token.by(),
          Instant.ofEpochMilli(token.at()),
          token.restored(),
          apiRequest.coordinator().pools().roster().workersOf(pool),
          secret);
    }
  }

  public static ApiAnswer list(ApiRequest apiRequest) {
    TokenTable all = apiRequest.catalog().tokenTable();
    return NamePages.answer(
        apiRequest.query(),
        "pools",
        POOLS_IN_A_PAGE,
        after ->
            all.poolsAfter(new PoolId(apiRequest.namespace(), after))
                .map(token -> View.of(token, apiRequest, null)),
        View::name);
  }

  public static ApiAnswer get(ApiRequest apiRequest) {
    PoolId pool = poolOf(apiRequest);
    Token token = apiRequest.catalog().tokenTable().named(pool.tokenName());
    if (token == null) {
      throw ProblemException.missing("pool " + pool.name());
    }
    return ApiAnswer.ok(View.of(token, apiRequest, null));
  }

  public static ApiAnswer put(ApiRequest apiRequest) {
    apiRequest.body().only();
    PoolId pool = poolOf(apiRequest);
    WorkerToken.Issue issue = WorkerToken.issue();
    String hash = issue.token().hash();
    apiRequest.change(
        new Change.CreateToken(
            hash, pool.tokenName(), pool.namespace(), Role.WORKER, issue.forCoordinators()));
    var token =
        new Token(
            pool.tokenName(),
            pool.namespace(),
            Role.WORKER,
            apiRequest.caller().name(),
            apiRequest.coordinator().now());
    return ApiAnswer.put(true, View.of(token, apiRequest, issue.token().secret()));
  }

  public static ApiAnswer delete(ApiRequest apiRequest) {
    PoolId pool = poolOf(apiRequest);
    apiRequest.change(new Change.RevokeToken(pool.tokenName(), pool.namespace()));
    return ApiAnswer.NO_CONTENT;
  }

  /** Refuses a tool that names no existing pool, or that its pool's workers are too old for. */
  static Change.Define requirePools(Change.Define change, ApiRequest apiRequest) {
    TokenTable tokens = apiRequest.catalog().tokenTable();
    for (Change.PutTool put : change.tools()) {
      PoolId pool = PoolId.of(change.namespace(), Tool.of(put.source()));
      if (pool != null && !tokens.has(pool)) {
        throw ProblemException.invalid(
            "Tool %s names pool %s, which this namespace does not have. Make it with `forkline pool create %s`."
                .formatted(put.name(), pool.name(), pool.name()));
      }
      String newer = Tool.of(put.source()).newerSyntax();
      if (pool != null
          && newer != null
          && apiRequest.coordinator().pools().roster().awaitsUpgrade(pool)) {
        throw new ProblemException(
            409,
            "Tool %s uses \"%s\", which no worker of pool %s can evaluate. Upgrade them first."
                .formatted(put.name(), newer, pool.name()));
      }
    }
    return change;
  }

  private static PoolId poolOf(ApiRequest apiRequest) {
    return new PoolId(apiRequest.namespace(), apiRequest.path("name"));
  }
}
