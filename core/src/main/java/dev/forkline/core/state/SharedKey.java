package dev.forkline.core.state;

import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/** A key that is granted to one write. It is open until that write is applied. */
public record SharedKey(KeyId id, WriteId holder, long windowMillis, @Nullable Receipt receipt) {

  /** What the holder sent and got, for all who share the key. */
  public record Receipt(
      Json args, Json output, @Nullable String error, @Nullable Resolution resolved, long at) {}

  /** When the key may be deleted: never while it is open. */
  public long expiresAt() {
    return receipt == null ? Long.MAX_VALUE : receipt.at() + windowMillis;
  }
}
