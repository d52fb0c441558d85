/**
 * A coordinator's process: {@link dev.forkline.api.Routes} is the whole HTTP API in one table, and
 * {@link dev.forkline.api.CoordinatorMain} starts it in front of a coordinator.
 *
 * <p>The API decides nothing about a workflow. It checks who asks, turns the request into one for a
 * shard's leader or the catalog, and shows the answer.
 */
@NullMarked
package dev.forkline.api;

import org.jspecify.annotations.NullMarked;
