/**
 * Judges whether this coordinator is fit to lead, by comparing it with its peers. It decides only
 * where work runs, so a wrong verdict costs time and never a right answer.
 */
@NullMarked
package dev.forkline.coordinator.health;

import org.jspecify.annotations.NullMarked;
