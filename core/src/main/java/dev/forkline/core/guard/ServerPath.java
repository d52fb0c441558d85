package dev.forkline.core.guard;

import dev.forkline.core.guard.servers.LossAtStake;
import dev.forkline.core.guard.servers.ServerCall;
import dev.forkline.core.guard.servers.ServerGate;
import org.jspecify.annotations.Nullable;

/**
 * The server that a call goes to, and the path on it.
 *
 * @param serverLimit what an operator has declared for the server, or 0
 * @param args their hash, if the call is compared with guesses
 */
record ServerPath(
    ServerGate server,
    String path,
    int serverLimit,
    LossAtStake care,
    long patientUntil,
    @Nullable Integer args) {
  ServerCall enter(boolean guess, long now) {
    return args == null
        ? server.enter(path, guess, true, now)
        : server.enterCompared(path, args, guess, now);
  }
}
