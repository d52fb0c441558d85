package dev.forkline.store.expiry;

import dev.forkline.core.codec.Formats;
import dev.forkline.store.failure.CorruptStoreException;
import dev.forkline.store.failure.DamageListener;
import dev.forkline.store.failure.FileFailedException;
import dev.forkline.store.history.Extent;
import dev.forkline.store.history.FileCopy;
import dev.forkline.store.history.HistoryFile;
import dev.forkline.store.history.HistoryFiles;
import dev.forkline.store.tables.CopyRoom;
import dev.forkline.store.tables.Tables;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * One round of taking released records off the disk. Most files go whole. What another still holds,
 * such as the steps of a workflow that waits for days, is copied out first.
 */
public final class HistoryCompaction {
  /** Each snapshot ends a file, so a quiet shard has many small ones. So many become one. */
  private static final int FILES_WORTH_JOINING = 4;

  /** The oldest file is copied in every round, so a joined one stays a small part of them all. */
  private static final int JOINED_FILES_IN_ALL = 64;

  private static final int MIN_JOINED_BYTES = 1 << 20;

  private final HistoryFiles files;
  private final Tables tables;
  private final CopyRoom copyRoom;
  private final DamageListener troubles;
  private @Nullable FileFailedException failure;

  /** More may have been released then, in any file. */
  private boolean hasPassedDamage;

  public HistoryCompaction(Tables tables, CopyRoom copyRoom, DamageListener troubles) {
    this.tables = tables;
    files = tables.files;
    this.copyRoom = copyRoom;
    this.troubles = troubles;
  }

  /**
   * Leaves at most so many released bytes, in the files that would be dearest to copy. Returns
   * false if it may have left more.
   */
  public boolean run(long leftBytes) throws RocksDBException {
    record Candidate(HistoryFile file, int released) {}
    List<Candidate> cheapestFirst =
        files.ended().stream()
            .map(file -> new Candidate(file, file.releasedBytes()))
            .filter(it -> it.released > 0)
            .sorted(Comparator.comparingDouble(it -> it.file.size() / (double) it.released))
            .toList();
    long left = files.releasedBytes();
    for (Candidate next : cheapestFirst) {
      int kept = next.file.keptBytes();
      if (kept == 0 || (left > leftBytes && copyRoom.allows(kept, next.released))) {
        rewrite(List.of(next.file));
        left -= next.released;
      }
    }
    if (leftBytes == 0 && left <= 0) {
      joinSmallFiles();
    }
    if (failure != null) {
      throw failure;
    }
    return left <= leftBytes && !hasPassedDamage;
  }

  private void joinSmallFiles() throws RocksDBException {
    long most = Math.max(files.bytes() / JOINED_FILES_IN_ALL, MIN_JOINED_BYTES);
    most = Math.min(most, files.fileBytes.getAsInt());
    var groups = new ArrayList<List<HistoryFile>>();
    long room = -1;
    for (HistoryFile file : files.ended()) {
      if (file.size() > room) {
        groups.add(new ArrayList<>());
        room = most;
      }
      groups.getLast().add(file);
      room -= file.size();
    }
    for (List<HistoryFile> group : groups) {
      if (group.size() >= FILES_WORTH_JOINING && copyRoom.allows(keptIn(group), 0)) {
        rewrite(group);
      }
    }
  }

  private static long keptIn(List<HistoryFile> some) {
    return some.stream().mapToLong(HistoryFile::keptBytes).sum();
  }

  /** One damaged file must not keep the others on the disk. */
  private void rewrite(List<HistoryFile> neighbours) throws RocksDBException {
    boolean erases = neighbours.stream().anyMatch(file -> file.releasedBytes() > 0);
    try {
      boolean done = false;
      while (!done && !tables.closing) {
        done = replace(neighbours);
      }
      if (erases) {
        tables.dropped.set(true);
      }
    } catch (FileFailedException e) {
      failure = e;
    } catch (IOException e) {
      failure = new FileFailedException(files.path(neighbours.getFirst()), e);
    }
  }

  private boolean replace(List<HistoryFile> sources) throws IOException, RocksDBException {
    if (keptIn(sources) == 0) {
      return files.replace(sources, 0, List.of());
    }
    HistoryFile copy = copy(sources).orElse(null);
    if (copy != null && copy.size() == 0) {
      Files.delete(files.path(copy));
      return false;
    }
    return copy != null && files.replace(sources, copy.size(), List.of(copy));
  }

  private boolean barsAStandIn(CorruptStoreException loss) {
    return troubles.damaged(loss) || tables.database.format < Formats.FIFTH;
  }

  /** Empty if it must be tried again. */
  private Optional<HistoryFile> copy(List<HistoryFile> sources)
      throws IOException, RocksDBException {
    try {
      return Optional.of(FileCopy.of(files, sources, null, troubles));
    } catch (CorruptStoreException damage) {
      NavigableMap<Long, Extent> needed = new OrphanedRecords(tables, sources).release();
      hasPassedDamage |= needed != null;
      return needed == null
          ? Optional.empty()
          : Optional.of(FileCopy.of(files, sources, needed, this::barsAStandIn));
    }
  }
}
