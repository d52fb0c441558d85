package dev.forkline.api.oidc;

import com.nimbusds.jwt.JWTClaimsSet;
import dev.forkline.core.state.PersonNames;
import dev.forkline.runbook.Names;
import dev.forkline.transport.config.OidcConfig;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Whom a valid JWT names.
 *
 * @param expiresAt in epoch milliseconds
 */
public record Person(String name, Set<String> groups, long expiresAt) {
  /** Of a person, and of a group. */
  public static final Pattern NAME = Names.GROUP;

  @SuppressWarnings("JavaUtilDate") // The library's type.
  static Person of(JWTClaimsSet claims, OidcConfig config) throws SignInException {
    if (!(claims.getClaim(config.nameClaim()) instanceof String name)
        || name.isBlank()
        || !NAME.matcher(name).matches()) {
      throw SignInException.refused(
          "This JWT has no name of 1 to 256 characters in its claim \"%s\"."
              .formatted(config.nameClaim()));
    }
    // Some issuers send it as a string.
    if (String.valueOf(claims.getClaim("email_verified")).equalsIgnoreCase("false")) {
      throw SignInException.refused("This JWT says that its email address is not verified.");
    }
    Date expires = claims.getExpirationTime();
    if (expires == null) {
      throw SignInException.refused("This JWT has no time at which it expires.");
    }
    Object claimed = claims.getClaim(config.groupsClaim());
    Stream<?> groups = claimed instanceof List<?> list ? list.stream() : Stream.ofNullable(claimed);
    return new Person(
        PersonNames.of(name),
        groups
            .filter(String.class::isInstance)
            .map(String.class::cast)
            .filter(NAME.asMatchPredicate())
            .collect(Collectors.toUnmodifiableSet()),
        expires.getTime());
  }
}
