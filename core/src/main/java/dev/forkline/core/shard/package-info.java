/**
 * A shard's leader: events in, effects out. It decides at once, in memory, and logs what it decided
 * as facts. Whatever the outside could see waits until those facts are committed.
 *
 * <p>To see why a guess cannot change an outcome, read these in order:
 *
 * <ol>
 *   <li>{@link Run} takes one step at a time, evaluated on a {@link Prefix} of real outputs.
 *   <li>{@link ReadTurn} is the commit rule: a read's step takes only the {@link ReadCall} that has
 *       the name of its real arguments.
 *   <li>{@link WorkflowReads} is all that a planner can reach, and only lets it start a read early.
 *   <li>{@link WriteTurn} begins a write in its step's turn, and {@link WriteMachine} has the rules
 *       by which it leaves at most once.
 *   <li>{@link PendingFacts} holds back each answer and each release until the facts before it are
 *       durable.
 * </ol>
 *
 * <p>{@link Leader} is the way in, and {@link ClientRequests} judges what clients ask of it.
 */
@NullMarked
package dev.forkline.core.shard;

import org.jspecify.annotations.NullMarked;
