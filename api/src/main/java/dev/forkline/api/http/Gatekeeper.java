package dev.forkline.api.http;

import static java.util.Objects.requireNonNull;

import dev.forkline.api.oidc.Issuer;
import dev.forkline.api.oidc.Person;
import dev.forkline.api.oidc.PresentedJwt;
import dev.forkline.api.oidc.SignInException;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.Grant;
import dev.forkline.coordinator.catalog.Role;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.TokenTable;
import dev.forkline.transport.ClusterTokens;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a request's token or JWT may use a route. */
public final class Gatekeeper {
  /** Starts every secret that the API makes, so that scanners can find one that has leaked. */
  public static final String ISSUED_PREFIX = "fl_";

  private static final int SHOWN_GROUPS = 5;
  private static final String SCHEME = "Bearer ";

  private final Coordinator coordinator;
  private final List<String> rootHashes;
  private final @Nullable Issuer issuer;

  public Gatekeeper(Coordinator coordinator, String clusterToken, @Nullable Issuer issuer) {
    this.issuer = issuer;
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
    // Only hashes are compared, so the time that a comparison takes tells nothing of a secret.
    if (rootHashes.contains(secret.hash())) {
      return Caller.of(Token.OF_ROOT);
    }
    PresentedJwt jwt = secret.jwt();
    return jwt == null
        ? permit(identify(secret), access, namespace)
        : permit(identify(jwt), access, namespace);
  }

  private Caller permit(Person person, RouteAccess access, @Nullable String namespace) {
    TokenTable tokens = CatalogAccess.current(coordinator).tokenTable();
    Role needed = requireNonNull(access.role());
    List<Token> grants =
        access == RouteAccess.ANY
            ? Grant.heldAnywhere(person.groups(), tokens).limit(ApiLimits.MAX_PAGE_ITEMS).toList()
            : Grant.heldIn(access.isInNamespace() ? namespace : null, person.groups(), tokens)
                .toList();
    var caller =
        new Caller(
            person.name(),
            person.groups(),
            grants.stream().filter(grant -> !grant.awaitsKeeping()).toList());
    if (caller.may(needed)) {
      return caller;
    }
    if (grants.stream().anyMatch(grant -> grant.role().includes(needed))) {
      throw new ProblemException(
          503,
          "Your grant is from a backup, and may have been taken back since. It works once an operator has run `forkline token keep`.");
    }
    throw new ProblemException(
        403,
        "This needs the role %s %s, which no group of %s has. %s An admin gives one a role with `forkline grant set`."
            .formatted(
                ApiJson.word(needed),
                access == RouteAccess.ANY
                    ? "somewhere"
                    : access.isInNamespace() ? "in this namespace" : "in the whole cluster",
                person.name(),
                groupsInWords(person)));
  }

  private static String groupsInWords(Person person) {
    List<String> first = person.groups().stream().sorted().limit(SHOWN_GROUPS).toList();
    return first.isEmpty()
        ? "The JWT names no group."
        : "The JWT names "
            + String.join(", ", first)
            + (first.size() < person.groups().size() ? " and more." : ".");
  }

  private static Caller permit(Token token, RouteAccess access, @Nullable String namespace) {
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
  record Presented(String hash, boolean looksIssued, @Nullable PresentedJwt jwt) {}

  Presented presented(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new ProblemException(401, "Send the header \"Authorization: Bearer <token>\".");
    }
    String secret = authorization.substring(SCHEME.length()).strip();
    return new Presented(
        Token.hash(secret),
        secret.startsWith(ISSUED_PREFIX),
        issuer != null && PresentedJwt.looksLikeOne(secret)
            ? new PresentedJwt(issuer, secret)
            : null);
  }

  private Person identify(PresentedJwt jwt) {
    try {
      return jwt.person(coordinator.timeOfDay());
    } catch (SignInException e) {
      throw new ProblemException(e.isPassing() ? 503 : 401, String.valueOf(e.getMessage()));
    }
  }

  private Token identify(Presented secret) {
    // A copy that is behind could hold a revoked token, or lack a new one.
    Token token =
        secret.looksIssued()
            ? CatalogAccess.current(coordinator).tokens().get(secret.hash())
            : null;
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
