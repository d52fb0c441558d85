/**
 * The node that holds shards. {@link dev.forkline.coordinator.Coordinator} is all that the API sees
 * of it; this package only wires the others together. They are the shell around the core: threads,
 * clocks and sockets, and no decision about a workflow.
 */
@NullMarked
package dev.forkline.coordinator;

import org.jspecify.annotations.NullMarked;
