package dev.forkline.api.oidc;

import com.google.common.primitives.Bytes;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jwt.SignedJWT;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import java.util.Map;

/** Checks a JWT's signature against an issuer's public keys. */
final class Signatures {
  /** What comes before a key's own bytes in X.509 (RFC 8410). */
  private static final Map<Curve, String> EDWARDS_PREFIXES =
      Map.of(Curve.Ed25519, "302a300506032b6570032100", Curve.Ed448, "3043300506032b6571033a00");

  private Signatures() {}

  static boolean isByOneOf(JWKSet keys, SignedJWT jwt) {
    // Only algorithms with public keys: anyone could sign with a published secret.
    return JWSAlgorithm.Family.SIGNATURE.contains(jwt.getHeader().getAlgorithm())
        && keys.filter(JWKMatcher.forJWSHeader(jwt.getHeader())).getKeys().stream()
            .anyMatch(key -> isBy(key, jwt));
  }

  private static boolean isBy(JWK key, SignedJWT jwt) {
    try {
      return switch (key) {
        case RSAKey rsa -> jwt.verify(new RSASSAVerifier(rsa));
        case ECKey ec -> jwt.verify(new ECDSAVerifier(ec));
        case OctetKeyPair edwards -> isByEdwards(edwards, jwt);
        default -> false;
      };
    } catch (JOSEException | GeneralSecurityException unfit) {
      return false;
    }
  }

  /** Nimbus's own verifier needs another library, and knows only one of the curves. */
  private static boolean isByEdwards(OctetKeyPair key, SignedJWT jwt)
      throws GeneralSecurityException {
    String prefix = EDWARDS_PREFIXES.get(key.getCurve());
    if (prefix == null || jwt.getHeader().getCriticalParams() != null) {
      return false;
    }
    var encoded =
        new X509EncodedKeySpec(Bytes.concat(HexFormat.of().parseHex(prefix), key.getDecodedX()));
    var signature = Signature.getInstance("EdDSA");
    signature.initVerify(KeyFactory.getInstance("EdDSA").generatePublic(encoded));
    signature.update(jwt.getSigningInput());
    return signature.verify(jwt.getSignature().decode());
  }
}
