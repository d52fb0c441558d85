/**
 * Lets workflows anywhere in the cluster use one call of a read tool that has {@code share_for}.
 *
 * <p>Each coordinator has one {@link Commons}. A read enters it as a {@link Seeker}, with a {@link
 * Requirement}, and is told to take a reply, to join an open call, or to call the tool itself. The
 * seekers of one query meet at their node's {@link Board}, which speaks for them all to the query's
 * keeper. There a {@link Register} lets one node call at a time, and passes calls and replies on.
 *
 * <p>Only {@link Requirement#isMetBy} decides what a workflow may use. It rests on {@link Causes}
 * for what came first, and on {@link Correspondents#inTimeOf} for ages. All the rest only saves
 * calls: it is in no log, and any message may be lost, late or doubled.
 */
@NullMarked
package dev.forkline.core.sharing;

import org.jspecify.annotations.NullMarked;
