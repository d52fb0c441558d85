package dev.forkline.api.admin;

import dev.forkline.api.http.Answer;
import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.Fields;
import dev.forkline.api.http.Gatekeeper;
import dev.forkline.coordinator.catalog.Change;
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
public final class Tokens {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int SECRET_BYTES = 32;
  private static final int TOKENS_IN_A_PAGE = 10_000;

  private Tokens() {}

  private record View(
      String name,
      Role role,
      @Nullable String namespace,
      @Nullable String createdBy,
      @Nullable Instant createdAt,
      @Nullable Boolean restored,
      @Nullable String sha256,
      @Nullable String token) {
    /** No route tells a worker's token who it is, so its hash is the way to recognise one. */
    static View of(Token token, @Nullable String hash, @Nullable String secret) {
      return token.name().equals(Token.ROOT)
          ? new View(token.name(), token.role(), null, null, null, null, null, null)
          : new View(
              token.name(),
              token.role(),
              token.namespace(),
              token.by(),
              Instant.ofEpochMilli(token.at()),
              token.restored(),
              token.role() == Role.WORKER ? hash : null,
              secret);
    }
  }

  private record Count(int tokens) {}

  public static Answer whoAmI(Exchange exchange) {
    return Answer.ok(View.of(exchange.token(), null, null));
  }

  public static Answer list(Exchange exchange) {
    String scope = exchange.scope();
    TokenTable all = exchange.catalog().tokenTable();
    return NamePages.answer(
        exchange.query(),
        "tokens",
        TOKENS_IN_A_PAGE,
        after ->
            all.after(after)
                .filter(token -> scope == null || scope.equals(token.namespace()))
                .map(token -> View.of(token, all.hashOf(token.name()), null)),
        View::name);
  }

  public static Answer create(Exchange exchange) {
    Fields body = exchange.body().only("name", "role");
    var token =
        new Token(
            body.text("name", Names.NAME),
            exchange.scope(),
            body.choice("role", Role.class),
            exchange.token().name(),
            exchange.coordinator().now());
    if (token.role() == Role.WORKER && token.namespace() != null) {
      throw body.wrong(
          "role",
          "worker needs a token of the whole cluster, since a worker gets every namespace's calls. Use --cluster, or POST /v1/tokens");
    }
    WorkerToken.Issue issue = token.role() == Role.WORKER ? WorkerToken.issue() : null;
    String secret = issue == null ? randomSecret() : issue.token().secret();
    String hash = Token.hash(secret);
    exchange.change(
        new Change.CreateToken(
            hash,
            token.name(),
            token.namespace(),
            token.role(),
            issue == null ? null : issue.forCoordinators()));
    return Answer.put(true, View.of(token, hash, secret));
  }

  private static String randomSecret() {
    byte[] random = new byte[SECRET_BYTES];
    RANDOM.nextBytes(random);
    return Gatekeeper.ISSUED_PREFIX + HexFormat.of().formatHex(random);
  }

  public static Answer revoke(Exchange exchange) {
    exchange.change(new Change.RevokeToken(exchange.path("name"), exchange.scope()));
    return Answer.NO_CONTENT;
  }

  public static Answer keepRestored(Exchange exchange) {
    return decideOnRestored(exchange, new Change.KeepRestoredTokens());
  }

  public static Answer dropRestored(Exchange exchange) {
    return decideOnRestored(exchange, new Change.DropRestoredTokens());
  }

  private static Answer decideOnRestored(Exchange exchange, Change decision) {
    exchange.body().only();
    int count = exchange.catalog().tokenTable().awaitingKeeping().size();
    exchange.change(decision);
    return Answer.ok(new Count(count));
  }
}
