package dev.forkline.core.guard;

import dev.forkline.core.guard.servers.LossAtStake;
import dev.forkline.core.guard.servers.ServerCall;
import dev.forkline.core.guard.servers.ServerGate;
import org.jspecify.annotations.Nullable;

/**
 * The server that a call goes to, and the path on it.
 *
 * @param serverLimit what an operator has declared for the server, or 0
 */
record ServerPath(
    ServerGate server, String path, int serverLimit, LossAtStake care, long patientUntil) {

  /** Counts a call from now on. {@code bid} is null unless it is extra. */
  ServerCall enter(CallGate.@Nullable Bid bid, Runnable onRoom, long now) {
    if (care != LossAtStake.NONE) {
      return server.enterWrite(path, care, patientUntil, onRoom, now);
    }
    return bid != null && bid.early()
        ? server.enterEarly(path, now)
        : server.enter(path, bid != null, true, now);
  }
}
