package dev.forkline.coordinator.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.util.Base64;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group of people, and where it has a role. The catalog keeps the role as a token that no secret
 * opens, so a revocation, a restore and a namespace's deletion treat grants and tokens alike.
 *
 * @param namespace null for the whole cluster
 */
public record Grant(String group, @Nullable String namespace) {
  /** No token's name and no hash has a colon. */
  private static final String PREFIX = "grant:";

  /** Null if it is a real token. */
  public static @Nullable Grant of(Token token) {
    String name = token.name();
    if (!name.startsWith(PREFIX)) {
      return null;
    }
    String encoded = name.substring(PREFIX.length(), name.lastIndexOf(':'));
    return new Grant(new String(Base64.getUrlDecoder().decode(encoded), UTF_8), token.namespace());
  }

  /** The grants whose {@link #tokenName} follows this one. */
  public static Stream<Token> after(String tokenName, TokenTable tokens) {
    return tokens
        .after(tokenName.compareTo(PREFIX) < 0 ? PREFIX : tokenName)
        .takeWhile(token -> token.name().startsWith(PREFIX));
  }

  /** The grants to these groups that hold in a namespace, or with null, in the whole cluster. */
  public static Stream<Token> heldIn(
      @Nullable String namespace, Set<String> groups, TokenTable tokens) {
    return groups.stream()
        .flatMap(group -> Stream.of(new Grant(group, null), new Grant(group, namespace)).distinct())
        .flatMap(grant -> Stream.ofNullable(tokens.named(grant.tokenName())));
  }

  /** All the grants to these groups, the cluster's first. */
  public static Stream<Token> heldAnywhere(Set<String> groups, TokenTable tokens) {
    return Stream.concat(
        heldIn(null, groups, tokens),
        groups.stream()
            .sorted()
            .map(group -> new Grant(group, null).tokenName())
            .flatMap(
                start -> tokens.after(start).takeWhile(token -> token.name().startsWith(start))));
  }

  /** The group is encoded, since it may hold the slash that marks a pool's token. */
  public String tokenName() {
    return PREFIX
        + Base64.getUrlEncoder().withoutPadding().encodeToString(group.getBytes(UTF_8))
        + ":"
        + requireNonNullElse(namespace, "");
  }
}
