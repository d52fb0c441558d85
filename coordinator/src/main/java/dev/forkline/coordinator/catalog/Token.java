package dev.forkline.coordinator.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A token without its secret.
 *
 * @param name unique in the cluster; workflows and the audit trail record it
 * @param namespace null if it is good for the whole cluster
 */
public record Token(String name, @Nullable String namespace, Role role, String by, long at) {
  /** The name under which the cluster's own token acts. */
  public static final String ROOT = "root";

  /** Secrets are long and random, so a fast hash is enough to make a stolen catalog useless. */
  public static String hash(String secret) {
    return HexFormat.of().formatHex(sha256(secret.getBytes(UTF_8)));
  }

  static byte[] sha256(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }
}
