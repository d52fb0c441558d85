package dev.forkline.coordinator.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.PoolId;
import dev.forkline.transport.LinkKeys;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A token without its secret.
 *
 * @param name unique in the cluster; workflows and the audit trail record it
 * @param namespace null if it is good for the whole cluster
 * @param restored set while nobody has said that this token of a backup was not revoked since
 * @param keys the coordinators' half of a worker's token
 * @param expiresAt the time of day at which it is revoked; null for never
 */
public record Token(
    String name,
    @Nullable String namespace,
    Role role,
    String by,
    long at,
    @Since(Formats.FOURTH) @Nullable Boolean restored,
    @Since(Formats.FOURTH) @Nullable LinkKeys keys,
    @Since(Formats.SIXTH) @Nullable Long expiresAt) {
  /** The name under which the cluster's own token acts. */
  public static final String ROOT = "root";

  /** That token, which is in the configs and not in the catalog. */
  public static final Token OF_ROOT = new Token(ROOT, null, Role.ADMIN, "", 0);

  public Token(String name, @Nullable String namespace, Role role, String by, long at) {
    this(name, namespace, role, by, at, null, null, null);
  }

  /** The pool whose workers hold it, if any. */
  public @Nullable PoolId pool() {
    return PoolId.ofToken(name);
  }

  /** Whether it opens nothing until an operator keeps it. */
  public boolean awaitsKeeping() {
    return restored != null;
  }

  public boolean hasExpired(long timeOfDay) {
    return expiresAt != null && timeOfDay >= expiresAt;
  }

  Token awaitingKeeping(boolean awaits) {
    return new Token(name, namespace, role, by, at, awaits ? true : null, keys, expiresAt);
  }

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
