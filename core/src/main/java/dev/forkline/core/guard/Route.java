package dev.forkline.core.guard;

import dev.forkline.core.guard.servers.Care;
import dev.forkline.core.guard.servers.ServerGate;

/**
 * The server that a call goes to, and the path on it.
 *
 * @param serverLimit what an operator has declared for the server, or 0
 */
record Route(ServerGate server, String path, int serverLimit, Care care, long patientUntil) {}
