/** Turns records into bytes, for the log, the store and the wire. */
@NullMarked
package dev.forkline.core.codec;

import org.jspecify.annotations.NullMarked;
