/**
 * A shard's leader: events in, effects out. It decides at once, in memory, and logs what it decided
 * as facts. Whatever the outside could see waits until those facts are committed.
 *
 * <p>This package has what a leader and its node exchange. Each package in it may use only those on
 * the lines before its own, which {@code ShardLayersTest} checks:
 *
 * <ol>
 *   <li>{@code term}
 *   <li>{@code progress}, {@code permits}, {@code alerts}
 *   <li>{@code copies}
 *   <li>{@code reads}, {@code writes}, {@code keys}
 *   <li>{@code planning}, {@code turns}
 *   <li>{@code prepare}, {@code workflow}
 *   <li>{@code requests}
 *   <li>{@code settling}
 *   <li>{@code leader}, the way in
 * </ol>
 *
 * <p>To see why a guess cannot change an outcome, read these in order:
 *
 * <ol>
 *   <li>{@code Run} takes one step at a time, evaluated on a {@code Prefix} of real outputs.
 *   <li>{@code ReadTurn} is the commit rule: a read's step takes only the {@code ReadCall} that has
 *       the name of its real arguments.
 *   <li>{@code WorkflowReads} is all that a planner can reach, and only lets it start a read early.
 *   <li>{@code WriteTurn} begins a write in its step's turn, and {@code WriteMachine} has the rules
 *       by which it leaves at most once.
 *   <li>{@code PendingFacts} holds back each answer and each release until the facts before it are
 *       durable.
 * </ol>
 */
@NullMarked
package dev.forkline.core.shard;

import org.jspecify.annotations.NullMarked;
