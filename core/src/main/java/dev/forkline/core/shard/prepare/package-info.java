/** Reads that belong to no submitted workflow. Nothing of them is logged. */
@NullMarked
package dev.forkline.core.shard.prepare;

import org.jspecify.annotations.NullMarked;
