package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/**
 * A key that is granted to one write. It is open until that write is applied.
 *
 * @param revised set if it was claimed under the third format, and so in the revised dialect
 * @param keptUntil set if some who waited within its window may ask for its receipt after that
 */
public record SharedKey(
    KeyId id,
    WriteId holder,
    long windowMillis,
    @Nullable Receipt receipt,
    @Since(Formats.THIRD) @Nullable Boolean revised,
    @Since(Formats.THIRD) @Nullable Long keptUntil) {

  public SharedKey(KeyId id, WriteId holder, long windowMillis, @Nullable Receipt receipt) {
    this(id, holder, windowMillis, receipt, null, null);
  }

  public SharedKey withReceipt(Receipt applied, @Nullable Long until) {
    return new SharedKey(id, holder, windowMillis, applied, revised, until);
  }

  /**
   * What the holder sent and got, for all who share the key.
   *
   * @param restored set if the cluster of a backup made it, although {@code at} may be later
   */
  public record Receipt(
      Json args,
      Json output,
      @Nullable String error,
      @Nullable Resolution resolved,
      long at,
      @Since(Formats.THIRD) @Nullable Boolean restored) {
    public Receipt(
        Json args, Json output, @Nullable String error, @Nullable Resolution resolved, long at) {
      this(args, output, error, resolved, at, null);
    }
  }

  /** When the key may be deleted. */
  public long forgottenAt() {
    return keptUntil == null ? expiresAt() : Math.max(keptUntil, expiresAt());
  }

  /** When the key is free again: never while it is open. */
  public long expiresAt() {
    return receipt == null ? Long.MAX_VALUE : receipt.at() + windowMillis;
  }
}
