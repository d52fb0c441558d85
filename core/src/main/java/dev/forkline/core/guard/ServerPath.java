package dev.forkline.core.guard;

import dev.forkline.core.guard.servers.LossAtStake;
import dev.forkline.core.guard.servers.ServerGate;

/**
 * The server that a call goes to, and the path on it.
 *
 * @param serverLimit what an operator has declared for the server, or 0
 */
record ServerPath(
    ServerGate server, String path, int serverLimit, LossAtStake care, long patientUntil) {}
