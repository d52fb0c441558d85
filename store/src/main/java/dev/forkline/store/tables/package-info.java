/**
 * Where one shard's records lie, and how to find them. {@link dev.forkline.store.tables.Keys} has
 * the layout.
 */
@NullMarked
package dev.forkline.store.tables;

import org.jspecify.annotations.NullMarked;
