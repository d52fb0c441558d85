/** Drops what has expired or passes the disk's budget, and takes it off the disk. */
@NullMarked
package dev.forkline.store.expiry;

import org.jspecify.annotations.NullMarked;
