package dev.forkline.api.oidc;

import com.google.common.collect.Sets;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.text.ParseException;
import java.util.Date;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One request's JWT. It may be judged often, but its signature only once for each set of keys. */
public final class PresentedJwt {
  private static final int LEEWAY_SECONDS = 30;

  /** Only those with public keys: anyone could sign with a published secret. */
  private static final Set<JWSAlgorithm> ALGORITHMS =
      Set.copyOf(Sets.union(JWSAlgorithm.Family.RSA, JWSAlgorithm.Family.EC));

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
    var processor = new DefaultJWTProcessor<SecurityContext>();
    processor.setJWSTypeVerifier((_, _) -> {}); // ID tokens and access tokens name different ones.
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(ALGORITHMS, new ImmutableJWKSet<>(keys)));
    processor.setJWTClaimsSetVerifier(claimsAt(now));
    try {
      return processor.process(SignedJWT.parse(text), null);
    } catch (BadJWTException e) {
      throw SignInException.refused(
          "This JWT is refused: %s. Sign in again.".formatted(e.getMessage()));
    } catch (BadJOSEException | JOSEException e) {
      issuer.renewSoon();
      throw SignInException.refused(
          "This JWT is not signed with a key that %s publishes.".formatted(issuer.url()));
    } catch (ParseException | RuntimeException e) {
      throw SignInException.refused("This is no token of Forkline's, and no signed JWT.");
    }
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
