package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/** What a token or a group may do. Each of the first four includes those before it. */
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
  SIGNAL,

  /** May read, and may apply and delete definitions. Only {@link #ADMIN} includes it. */
  @Since(Formats.SIXTH)
  DEPLOY;

  public boolean includes(Role other) {
    return other == this
        || switch (this) {
          case ADMIN -> other != WORKER;
          case APPROVE -> RUN.includes(other);
          case RUN -> other == READ || other == SIGNAL;
          case DEPLOY -> other == READ;
          case READ, WORKER, SIGNAL -> false;
        };
  }
}
