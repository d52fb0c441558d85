/**
 * Shares what this node's planner learns, and keeps it across restarts. Losing any of it costs only
 * guesses.
 */
@NullMarked
package dev.forkline.coordinator.learning;

import org.jspecify.annotations.NullMarked;
