package dev.forkline.core.guard;

import dev.forkline.core.guard.servers.ServerGate;

/** The server that a call goes to, and the path on it. */
record Route(ServerGate server, String path) {}
