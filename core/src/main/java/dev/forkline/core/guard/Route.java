package dev.forkline.core.guard;

import dev.forkline.core.guard.servers.ServerGate;

/**
 * The server that a call goes to, and the path on it.
 *
 * @param serverLimit what an operator has declared for the server, or 0
 * @param fragile whether the call is a write that a full server would leave in doubt
 */
record Route(ServerGate server, String path, int serverLimit, boolean fragile) {}
