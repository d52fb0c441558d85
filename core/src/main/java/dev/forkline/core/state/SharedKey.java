package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/**
 * A key that is granted to one write. It is open until that write is applied.
 *
 * @param revised set if it was claimed under the third format, and so in the revised dialect
 */
public record SharedKey(
    KeyId id,
    WriteId holder,
    long windowMillis,
    @Nullable Receipt receipt,
    @Since(Formats.THIRD) @Nullable Boolean revised) {

  public SharedKey(KeyId id, WriteId holder, long windowMillis, @Nullable Receipt receipt) {
    this(id, holder, windowMillis, receipt, null);
  }

  public SharedKey withReceipt(Receipt applied) {
    return new SharedKey(id, holder, windowMillis, applied, revised);
  }

  /** What the holder sent and got, for all who share the key. */
  public record Receipt(
      Json args, Json output, @Nullable String error, @Nullable Resolution resolved, long at) {}

  /** When the key may be deleted: never while it is open. */
  public long expiresAt() {
    return receipt == null ? Long.MAX_VALUE : receipt.at() + windowMillis;
  }
}
