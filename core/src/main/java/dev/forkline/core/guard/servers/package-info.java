/**
 * Keeps guesses within the capacity that each server has shown, whichever tools and namespaces call
 * it.
 *
 * <p>A node has a {@code ServerGate} for each server that it calls. While it has calls there, it
 * sends what became of them to the leader of the shard that the server's name hashes to. That one
 * keeps a {@code ServerLedger}, and answers each report with the cluster's open calls and the
 * window: how many may be open for a guess still to start. An idle server costs no message.
 *
 * <p>The window follows from two measurements. {@code LatencyKnee} finds the load from which calls
 * get slower, and {@code FailureLoad} the load at which they fail. Both are taken for the server as
 * a whole and for each path on it, since one address may be a gateway to several servers.
 *
 * <p>Nothing here is exact, and a lost message costs only guesses. It knows no tool or namespace by
 * name.
 */
@NullMarked
package dev.forkline.core.guard.servers;

import org.jspecify.annotations.NullMarked;
