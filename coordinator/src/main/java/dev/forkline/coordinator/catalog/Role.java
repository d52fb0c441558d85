package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/** What a token may do. Each role of the API includes those before it. */
public enum Role {
  READ,
  RUN,
  APPROVE,
  ADMIN,

  /** Opens a worker's links, and no route of the API. */
  @Since(Formats.FOURTH)
  WORKER,

  /** May send signals, as {@link #RUN} may, and do nothing else. */
  @Since(Formats.SIXTH)
  SIGNAL;

  public boolean includes(Role other) {
    return (this == WORKER || this == SIGNAL)
        ? other == this
        : compareTo(other == SIGNAL ? RUN : other) >= 0;
  }
}
