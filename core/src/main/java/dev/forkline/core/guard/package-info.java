/**
 * Keeps calls within each tool's limits, and speculation out of the way of confirmed calls.
 *
 * <p>What a server has not declared is learned in the package {@code servers}.
 *
 * <p>Every node has a {@code ToolGate} for each tool. One that declares a limit admits calls from
 * its lease without asking anyone. The leader of the shard that the tool's name hashes to keeps the
 * tool's {@code Ledger}: it hears every gate's reports, and moves the leases to where the demand
 * is. A share leaves one node before it reaches another, so a lost or late message can only idle a
 * slot.
 *
 * <p>Nothing here has a clock, a thread or a socket. Time is passed in, and messages are records.
 */
@NullMarked
package dev.forkline.core.guard;

import org.jspecify.annotations.NullMarked;
