package dev.forkline.coordinator.bucket;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Remembers which backups are whole, since finding out takes a request for each group of each.
 * Those findings stand while the bucket lists the same chunks as the last cleaning left.
 */
final class WholeBackups {
  /** After one backup, so that the next is not late. */
  static final int JUDGED_AT_ONCE = 500;

  /** The one that was judged longest ago comes first. */
  private final SequencedMap<BackupId, Boolean> findings = new LinkedHashMap<>();

  private long leftUpTo;
  private long leftDigest;

  /** False if some are left for the next time. */
  boolean judge(List<BackupId> present, long upTo, Stock stock) throws IOException {
    if (stock.digestUpTo(leftUpTo) != leftDigest) {
      findings.clear();
    }
    restOn(stock, upTo);
    findings.keySet().retainAll(Set.copyOf(present));
    findings.pollFirstEntry(); // No listing shows damage to an index, so each is read in its turn.
    List<BackupId> unknown = present.stream().filter(id -> !findings.containsKey(id)).toList();
    for (BackupId id : unknown.subList(0, Math.min(unknown.size(), JUDGED_AT_ONCE))) {
      BackupIndex index = stock.repository.index(id);
      findings.put(id, index != null && stock.hasAllOf(index));
    }
    return unknown.size() <= JUDGED_AT_ONCE;
  }

  /** Call it again after deleting chunks that no backup needs. */
  void restOn(Stock stock, long upTo) {
    leftUpTo = upTo;
    leftDigest = stock.digestUpTo(upTo);
  }

  boolean includes(BackupId id) {
    return findings.getOrDefault(id, false);
  }
}
