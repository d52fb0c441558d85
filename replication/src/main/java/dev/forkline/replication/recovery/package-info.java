/**
 * Decides when a restarted replica may be believed again. Pure: no clock, thread, disk or socket.
 * Raft trusts that a replica remembers what it acknowledged and whom it voted for. An older disk
 * looks just like a crash, so after every start a replica is suspect until a {@link
 * dev.forkline.replication.recovery.RecoveryPoll} of the others, or its own {@link
 * dev.forkline.replication.recovery.Farewell}, has given it an upper bound on all that it may have
 * promised. It then behaves as if it had promised exactly that.
 */
@NullMarked
package dev.forkline.replication.recovery;

import org.jspecify.annotations.NullMarked;
