/**
 * Live workflows: the serial run of each, its notices and its end, and those that a bug has set
 * aside.
 */
@NullMarked
package dev.forkline.core.shard.workflow;

import org.jspecify.annotations.NullMarked;
