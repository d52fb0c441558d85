/** One RocksDB database as a sorted map of records. It knows nothing of workflows. */
@NullMarked
package dev.forkline.store.rocks;

import org.jspecify.annotations.NullMarked;
