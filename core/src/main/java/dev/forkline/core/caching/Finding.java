package dev.forkline.core.caching;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/**
 * What calls with a cache buster have shown of a tool. It holds nothing of a reply but a hash.
 *
 * @param tool the digest of its definition
 * @param buster that of the calls, which names the finding
 * @param reply a hash of the parts of the reply that were the same each time, or 0
 * @param blank whether that reply says that nothing was found
 * @param plainMillis the time of the plain call that first got that reply, for which any cache had
 *     to ask the tool
 * @param probeMillis the time of the call with the buster
 */
@Since(Formats.SIXTH)
public record Finding(
    String namespace,
    String tool,
    long buster,
    long at,
    Kind kind,
    long reply,
    boolean blank,
    long plainMillis,
    long probeMillis) {

  /** How the reply compared with that of the plain call. */
  @Since(Formats.SIXTH)
  public enum Kind {
    /** It said the same. */
    SAME,

    /** It said the same, but as quickly as a copy from a nearby cache would. */
    QUICK,

    DIFFERENT,

    /** The call was refused or redirected, or its reply quoted the buster. */
    REFUSED,

    /** A cache has shown itself. */
    CACHED,

    /** The call failed, or a measurement has moved meanwhile. */
    UNCLEAR
  }

  Finding withPlainMillis(long millis) {
    return new Finding(namespace, tool, buster, at, kind, reply, blank, millis, probeMillis);
  }

  boolean objects() {
    return kind == Kind.DIFFERENT || kind == Kind.REFUSED;
  }

  boolean agrees() {
    return kind == Kind.SAME || kind == Kind.QUICK;
  }
}
