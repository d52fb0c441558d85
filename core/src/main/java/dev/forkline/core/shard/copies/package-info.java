/**
 * A tool may turn a call away because the same request is running. So a read's failure stands only
 * once every shard has said that no extra or lost copy of its request can have caused it.
 */
@NullMarked
package dev.forkline.core.shard.copies;

import org.jspecify.annotations.NullMarked;
