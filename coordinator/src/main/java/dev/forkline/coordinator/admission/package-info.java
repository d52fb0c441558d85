/**
 * Decides when the node has too much: it stops guessing first, and then refuses new workflows. It
 * never refuses a step of a workflow that it has taken.
 */
@NullMarked
package dev.forkline.coordinator.admission;

import org.jspecify.annotations.NullMarked;
