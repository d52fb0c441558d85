package dev.forkline.transport;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;

/**
 * One side's half of a worker's token: its own private key, and the other side's public one. With a
 * shared secret, any holder of the token could pass for a coordinator to the others.
 */
@Since(Formats.FOURTH)
public record LinkKeys(String own, String other) implements Credential {
  private static final String ALGORITHM = "Ed25519";

  static KeyPair newPair() {
    try {
      return KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JVM has " + ALGORITHM, e);
    }
  }

  static LinkKeys of(KeyPair own, KeyPair other) {
    return new LinkKeys(text(own.getPrivate()), text(other.getPublic()));
  }

  /** Throws {@link IllegalArgumentException} unless both are keys. */
  void check() {
    try {
      ownKey();
      otherKey();
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("they are not keys", e);
    }
  }

  @Override
  public byte[] prove(byte[] challenge) {
    try {
      var signature = Signature.getInstance(ALGORITHM);
      signature.initSign(ownKey());
      signature.update(challenge);
      return signature.sign();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign with a token's key", e);
    }
  }

  @Override
  public boolean accepts(byte[] challenge, byte[] proof) {
    try {
      var signature = Signature.getInstance(ALGORITHM);
      signature.initVerify(otherKey());
      signature.update(challenge);
      return signature.verify(proof);
    } catch (SignatureException notASignature) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot verify with a token's key", e);
    }
  }

  @Override
  public String toString() {
    return "a token's keys";
  }

  private PrivateKey ownKey() throws GeneralSecurityException {
    return KeyFactory.getInstance(ALGORITHM).generatePrivate(new PKCS8EncodedKeySpec(bytes(own)));
  }

  private PublicKey otherKey() throws GeneralSecurityException {
    return KeyFactory.getInstance(ALGORITHM).generatePublic(new X509EncodedKeySpec(bytes(other)));
  }

  private static String text(Key key) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(key.getEncoded());
  }

  private static byte[] bytes(String text) {
    return Base64.getUrlDecoder().decode(text);
  }
}
