package dev.forkline.api.admin;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.Gatekeeper;
import dev.forkline.api.http.RequestFields;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Grant;
import dev.forkline.coordinator.catalog.Role;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.TokenTable;
import dev.forkline.runbook.Names;
import dev.forkline.transport.WorkerToken;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Makes, lists and revokes the tokens of the path's namespace, or of the whole cluster. */
public final class TokenRoutes {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int SECRET_BYTES = 32;
  private static final int TOKENS_IN_A_PAGE = 10_000;

  private TokenRoutes() {}

  record View(
      String name,
      Role role,
      @Nullable String namespace,
      @Nullable String createdBy,
      @Nullable Instant createdAt,
      @Nullable Instant expiresAt,
      @Nullable Boolean restored,
      @Nullable String sha256,
      @Nullable String token) {
    /** No route tells a worker's token who it is, so its hash is the way to recognise one. */
    static View of(Token token, @Nullable String hash, @Nullable String secret) {
      return token.name().equals(Token.ROOT)
          ? new View(token.name(), token.role(), null, null, null, null, null, null, null)
          : new View(
              token.name(),
              token.role(),
              token.namespace(),
              token.by(),
              Instant.ofEpochMilli(token.at()),
              token.expiresAt() == null ? null : Instant.ofEpochMilli(token.expiresAt()),
              token.restored(),
              token.role() == Role.WORKER ? hash : null,
              secret);
    }
  }

  private record Count(int tokens) {}

  public static ApiAnswer list(ApiRequest apiRequest) {
    String scope = apiRequest.scope();
    TokenTable all = apiRequest.catalog().tokenTable();
    return NamePages.answer(
        apiRequest.query(),
        "tokens",
        TOKENS_IN_A_PAGE,
        after ->
            all.after(after)
                .filter(token -> Grant.of(token) == null)
                .filter(token -> scope == null || scope.equals(token.namespace()))
                .map(token -> View.of(token, all.hashOf(token.name()), null)),
        View::name);
  }

  public static ApiAnswer create(ApiRequest apiRequest) {
    RequestFields body = apiRequest.body().only("name", "role", "expires");
    var token =
        new Token(
            body.text("name", Names.NAME),
            apiRequest.scope(),
            body.choice("role", Role.class),
            apiRequest.caller().name(),
            apiRequest.coordinator().now(),
            null,
            null,
            body.has("expires") ? apiRequest.coordinator().timeOfDay() + lifetime(body) : null);
    if (token.role() == Role.WORKER && token.namespace() != null) {
      throw body.wrong(
          "role",
          "worker needs a token of the whole cluster, since a worker gets every namespace's calls. Use --cluster, or POST /v1/tokens");
    }
    WorkerToken.Issue issue = token.role() == Role.WORKER ? WorkerToken.issue() : null;
    String secret = issue == null ? randomSecret() : issue.token().secret();
    String hash = Token.hash(secret);
    apiRequest.change(
        new Change.CreateToken(
            hash,
            token.name(),
            token.namespace(),
            token.role(),
            issue == null ? null : issue.forCoordinators(),
            token.expiresAt()));
    return ApiAnswer.put(true, View.of(token, hash, secret));
  }

  private static long lifetime(RequestFields body) {
    long millis = body.durationMillis("expires");
    if (millis <= 0) {
      throw body.wrong(
          "expires", "must be longer than 0s. Leave it out for a token that never expires");
    }
    return millis;
  }

  private static String randomSecret() {
    byte[] random = new byte[SECRET_BYTES];
    RANDOM.nextBytes(random);
    return Gatekeeper.ISSUED_PREFIX + HexFormat.of().formatHex(random);
  }

  public static ApiAnswer revoke(ApiRequest apiRequest) {
    apiRequest.change(new Change.RevokeToken(apiRequest.path("name"), apiRequest.scope()));
    return ApiAnswer.NO_CONTENT;
  }

  public static ApiAnswer keepRestored(ApiRequest apiRequest) {
    return decideOnRestored(apiRequest, new Change.KeepRestoredTokens());
  }

  public static ApiAnswer dropRestored(ApiRequest apiRequest) {
    return decideOnRestored(apiRequest, new Change.DropRestoredTokens());
  }

  private static ApiAnswer decideOnRestored(ApiRequest apiRequest, Change decision) {
    apiRequest.body().only();
    int count = apiRequest.catalog().tokenTable().awaitingKeeping().size();
    apiRequest.change(decision);
    return ApiAnswer.ok(new Count(count));
  }
}
