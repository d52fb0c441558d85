package dev.forkline.api.http;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.Role;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.transport.ClusterTokens;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a request's token may use a route. */
public final class Gatekeeper {
  /** Starts every secret that the API makes, so that scanners can find one that has leaked. */
  public static final String ISSUED_PREFIX = "fl_";

  private static final String SCHEME = "Bearer ";

  private final Coordinator coordinator;
  private final List<String> rootHashes;

  public Gatekeeper(Coordinator coordinator, String clusterToken) {
    this.coordinator = coordinator;
    rootHashes = new ClusterTokens(clusterToken).accepted().stream().map(Token::hash).toList();
  }

  /** Returns the caller, or throws the refusal. {@code namespace} is the path's. */
  Caller admit(Presented secret, RouteAccess access, @Nullable String namespace) {
    Caller caller = permit(secret, access, namespace);
    if (access.isInNamespace()
        && !coordinator.catalog().state().namespaces().containsKey(namespace)) {
      if (!CatalogAccess.current(coordinator).namespaces().containsKey(namespace)) {
        throw ProblemException.missing("namespace " + namespace);
      }
    }
    return caller;
  }

  /** The same, whether or not the namespace exists. */
  Caller permit(Presented secret, RouteAccess access, @Nullable String namespace) {
    Token token = identify(secret);
    String own = token.namespace();
    if (own != null
        && access != RouteAccess.ANY
        && !(access.isInNamespace() && own.equals(namespace))) {
      throw new ProblemException(
          403, "Token %s is for namespace %s only.".formatted(token.name(), own));
    }
    Role needed = requireNonNull(access.role());
    if (!token.role().includes(needed)) {
      throw new ProblemException(
          403,
          "This needs the role %s, and token %s has %s."
              .formatted(ApiJson.word(needed), token.name(), ApiJson.word(token.role())));
    }
    return Caller.of(token);
  }

  /** What a request's secret is judged by, each time. */
  record Presented(String hash, boolean looksIssued) {}

  static Presented presented(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new ProblemException(401, "Send the header \"Authorization: Bearer <token>\".");
    }
    String secret = authorization.substring(SCHEME.length()).strip();
    return new Presented(Token.hash(secret), secret.startsWith(ISSUED_PREFIX));
  }

  private Token identify(Presented secret) {
    // Only hashes are compared, so the time that a comparison takes tells nothing of a secret.
    String hash = secret.hash();
    if (rootHashes.contains(hash)) {
      return Token.OF_ROOT;
    }
    // A copy that is behind could hold a revoked token, or lack a new one.
    Token token =
        secret.looksIssued() ? CatalogAccess.current(coordinator).tokens().get(hash) : null;
    if (token == null) {
      throw new ProblemException(401, "This token is unknown or revoked.");
    }
    if (token.expiresAt() != null && token.hasExpired(coordinator.timeOfDay())) {
      throw new ProblemException(401, "This token has expired.");
    }
    if (token.awaitsKeeping()) {
      throw new ProblemException(
          503,
          "This token is from a backup, and may have been revoked since. It works once an operator has run `forkline token keep`.");
    }
    if (token.role() == Role.WORKER) {
      throw new ProblemException(401, "This is a worker's token, which opens no route of the API.");
    }
    return token;
  }
}
