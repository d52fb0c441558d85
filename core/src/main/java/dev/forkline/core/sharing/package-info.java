/**
 * Lets workflows anywhere in the cluster use one call of a read tool that has {@code share_for}.
 *
 * <p>Each coordinator has one {@link SharedReads}. A read enters it as a {@link CallSearch}, with a
 * {@link Requirement}, and is told to take a reply, to join an open call, or to call the tool
 * itself. The seekers of one query meet at their node's {@link LocalQuery}, which speaks for them
 * all to the query's keeper. There a {@link KeptQuery} lets one node call at a time, and passes
 * calls and replies on.
 *
 * <p>Only {@link Requirement#isMetBy} decides what a workflow may use. It rests on {@link
 * VectorClock} for what came first, and on {@link SharingPeers#inTimeOf} for ages. All the rest
 * only saves calls: it is in no log, and any message may be lost, late or doubled.
 */
@NullMarked
package dev.forkline.core.sharing;

import org.jspecify.annotations.NullMarked;
