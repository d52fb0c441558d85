package dev.forkline.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The state that one replica's log is applied to. Calls never overlap, and come in the order of the
 * events that they report. None may block on the log.
 *
 * <p>The log and the snapshots are the only durable state, so a machine need never sync. If a call
 * throws, the replica stops, and starts again later with {@link #restore}.
 */
public interface Machine {

  /**
   * Drops all state and takes that of the snapshot, or starts empty if there is none. It is the
   * first call at every start, and is made again when the leader sends a snapshot.
   *
   * @param snapshot a directory that {@link #snapshot} filled, here or on another node. Its files
   *     may be linked or copied, but not changed or moved.
   * @throws CorruptSnapshotException to have the replica's files set aside and fetched again
   */
  void restore(@Nullable Path snapshot) throws IOException;

  /**
   * The disk is full: deletes what no snapshot holds. The next use begins with {@link #restore}.
   */
  default void discard() throws IOException {}

  /**
   * Applies one committed entry. Indexes rise, but skip those that the log uses for itself.
   *
   * @param entry it has an array, which is the log's own and must not be changed
   */
  void apply(long index, ByteBuffer entry) throws IOException;

  /**
   * Creates {@code directory}, and fills it with the state after the last applied entry. Applying
   * waits meanwhile, so use hard links. The files must never change afterwards; the caller syncs
   * them.
   */
  void snapshot(Path directory) throws IOException;

  /**
   * Checks a file that is new in a snapshot, before that is published. Unlike the other calls, it
   * comes at any time. If it throws, the replica starts again from the snapshot before.
   */
  default void verify(Path file) throws IOException {}

  /** Asks for a snapshot sooner than usual, where entries are dear to apply for their size. */
  default long maxReplayBytes() {
    return Long.MAX_VALUE;
  }

  /** This replica leads in {@code term}, and every earlier entry has been applied. */
  void leading(long term);

  /** Follows each {@link #leading}. An append whose outcome was unknown may still be applied. */
  void deposed();

  /** The node that this replica believes to lead, which may be its own; null if it knows none. */
  void leaderChanged(@Nullable String leader);

  /** The last call: the host is closing, or the replica has been removed from this node. */
  void close(boolean removed);
}
