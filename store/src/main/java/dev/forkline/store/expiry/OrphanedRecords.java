package dev.forkline.store.expiry;

import dev.forkline.core.state.EndedWorkflow;
import dev.forkline.store.failure.FileFailedException;
import dev.forkline.store.history.Contents;
import dev.forkline.store.history.Extent;
import dev.forkline.store.history.HistoryFile;
import dev.forkline.store.listing.Summary;
import dev.forkline.store.tables.HistoryInFiles;
import dev.forkline.store.tables.Keys;
import dev.forkline.store.tables.Live;
import dev.forkline.store.tables.Tables;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Releases the records that no workflow refers to. Only so can those of an expired workflow be
 * found, if its {@link Contents} are damaged. No file may be replaced meanwhile.
 */
final class OrphanedRecords {
  private static final int PAGE = 1024;

  private static final class Tally {
    final HistoryFile file;
    final int keptAtFirst;
    final BitSet needed = new BitSet();
    int neededBytes;

    Tally(HistoryFile file) {
      this.file = file;
      keptAtFirst = file.keptBytes();
    }
  }

  private final Tables tables;
  private final NavigableMap<Long, Tally> byFirstAddress = new TreeMap<>();

  private final List<HistoryFile> damaged;
  private final NavigableMap<Long, Extent> neededInDamaged = new TreeMap<>();

  OrphanedRecords(Tables tables, List<HistoryFile> damaged) {
    this.tables = tables;
    this.damaged = damaged;
  }

  /**
   * Returns the records of the damaged files that are still needed, by address. Null if it must be
   * done again, since other records were released meanwhile.
   */
  @Nullable NavigableMap<Long, Extent> release() throws RocksDBException {
    noteLive();
    List<EndedWorkflow> page = tables.endings(0, PAGE);
    while (!page.isEmpty()) {
      if (tables.closing) {
        return null;
      }
      for (EndedWorkflow each : page) {
        noteEnded(each.number());
      }
      page = tables.endings(page.getLast().number() + 1, PAGE);
    }
    boolean whole = true;
    for (Tally tally : byFirstAddress.values()) {
      whole &= tally.file.keepOnly(tally.needed, tally.neededBytes, tally.keptAtFirst);
    }
    return whole ? neededInDamaged : null;
  }

  private void noteLive() {
    tables.writer.lock();
    try {
      tables.files.endFile();
      tables
          .files
          .ended()
          .forEach(file -> byFirstAddress.put(file.firstAddress(), new Tally(file)));
      for (Live live : tables.live.values()) {
        if (live.history instanceof HistoryInFiles inFiles) {
          inFiles.contents().all().forEach(this::note);
        }
      }
    } finally {
      tables.writer.unlock();
    }
  }

  private void noteEnded(long number) throws RocksDBException {
    Summary ended = tables.database.get(Keys.ending(number), Summary.class);
    if (ended == null || ended.contents() == null) {
      return;
    }
    note(ended.contents());
    if (ended.caption() != null && ended.caption().labelsAt() != null) {
      note(ended.caption().labelsAt());
    }
    try {
      if (tables.histories.of(ended) instanceof HistoryInFiles inFiles) {
        inFiles.contents().all().forEach(this::note);
      }
    } catch (FileFailedException e) {
      if (!e.isDamage()) {
        throw e;
      }
      tables.histories.onDropped(ended.key()); // Whoever reads it now meets that damage.
    }
  }

  private void note(Extent record) {
    Map.Entry<Long, Tally> home = byFirstAddress.floorEntry(record.address());
    if (home != null && home.getValue().file.mark(record, home.getValue().needed)) {
      home.getValue().neededBytes += record.length();
      if (damaged.contains(home.getValue().file)) {
        neededInDamaged.put(record.address(), record);
      }
    }
  }
}
