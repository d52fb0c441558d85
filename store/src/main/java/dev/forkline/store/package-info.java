/**
 * A replica's committed state on disk: for each shard, history files with the values, and a RocksDB
 * database with the ids, keys and lists.
 *
 * <p>The shard's log is the write-ahead log, so the database has none. Only a snapshot is durable:
 * at each start the working database is thrown away, linked again from the last snapshot, and
 * brought up to date from the log. {@code tables.Keys} maps what is stored where.
 *
 * <p>Each replica expires data by itself, within what {@link dev.forkline.core.state.Store} allows.
 */
@NullMarked
package dev.forkline.store;

import org.jspecify.annotations.NullMarked;
