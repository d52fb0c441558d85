package dev.forkline.api.oidc;

import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimNames;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import java.text.ParseException;
import java.util.Date;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One request's JWT. It may be judged often, but its signature only once for each set of keys. */
public final class PresentedJwt {
  private static final int LEEWAY_SECONDS = 30;

  /** The end of the year 9999. */
  private static final long LAST_SECOND = 253_402_300_799L;

  private record Checked(JWKSet keys, Person person) {}

  private final Issuer issuer;
  private final String text;
  private volatile @Nullable Checked checked;

  public PresentedJwt(Issuer issuer, String text) {
    this.issuer = issuer;
    this.text = text;
  }

  public static boolean looksLikeOne(String secret) {
    return secret.indexOf('.') < secret.lastIndexOf('.');
  }

  /** It never blocks. {@code now} is the time of day. */
  public Person person(long now) throws SignInException {
    JWKSet keys = issuer.published().keys();
    Checked last = checked;
    if (last == null || !last.keys().equals(keys)) {
      last = new Checked(keys, Person.of(claims(keys, now), issuer.config));
      checked = last;
    }
    if (now - LEEWAY_SECONDS * 1000L >= last.person().expiresAt()) {
      throw SignInException.refused("This JWT has expired. Sign in again.");
    }
    return last.person();
  }

  private JWTClaimsSet claims(JWKSet keys, long now) throws SignInException {
    try {
      SignedJWT jwt = SignedJWT.parse(text);
      if (!Signatures.isByOneOf(keys, jwt)) {
        issuer.renewSoon();
        throw SignInException.refused(
            "This JWT is not signed with a key that %s publishes.".formatted(issuer.url()));
      }
      JWTClaimsSet claims = claimsOf(jwt);
      claimsAt(now).verify(claims, null);
      return claims;
    } catch (BadJWTException e) {
      throw SignInException.refused(
          "This JWT is refused: %s. Sign in again.".formatted(e.getMessage()));
    } catch (ParseException | RuntimeException e) {
      throw SignInException.refused("This is no token of Forkline's, and no signed JWT.");
    }
  }

  /** The library makes milliseconds of any number, and an overflow turns past into future. */
  private static JWTClaimsSet claimsOf(SignedJWT jwt) throws ParseException {
    var claims = JSONObjectUtils.parse(jwt.getPayload().toString());
    for (String time : List.of(JWTClaimNames.EXPIRATION_TIME, JWTClaimNames.NOT_BEFORE)) {
      if (claims.get(time) instanceof Number seconds) {
        claims.put(time, Math.clamp(seconds.longValue(), 0, LAST_SECOND));
      }
    }
    return JWTClaimsSet.parse(claims);
  }

  @SuppressWarnings("JavaUtilDate") // The library's type.
  private DefaultJWTClaimsVerifier<SecurityContext> claimsAt(long now) {
    JWTClaimsSet exact = new JWTClaimsSet.Builder().issuer(issuer.url()).build();
    var verifier =
        new DefaultJWTClaimsVerifier<SecurityContext>(issuer.config.audience(), exact, Set.of()) {
          @Override
          protected Date currentTime() {
            return new Date(now);
          }
        };
    verifier.setMaxClockSkew(LEEWAY_SECONDS);
    return verifier;
  }
}
