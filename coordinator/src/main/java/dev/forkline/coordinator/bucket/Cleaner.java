package dev.forkline.coordinator.bucket;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Deletes what no kept backup needs. Each decision stays right for ever, so it may run beside later
 * uploads and cleanings, and its requests may arrive at any time.
 */
public final class Cleaner {
  private Cleaner() {}

  /**
   * @param accepted the cluster has taken it for its last, so no backup can be built on an earlier
   */
  public static void after(BackupId accepted, int keep, Repository repository) throws IOException {
    List<BackupId> present =
        repository.backups().stream().filter(it -> it.number() <= accepted.number()).toList();
    if (!present.contains(accepted)) {
      return;
    }
    NavigableMap<Long, List<BackupId>> kept = kept(accepted, keep, present);
    SideBySide.each(
        present.stream().filter(it -> !withNumber(it.number(), kept).contains(it)).toList(),
        repository::delete);

    // Any other kept backup names only what one of these does, or chunks of a later number.
    var firsts = new ArrayList<BackupIndex>();
    for (BackupId id : kept.values().stream().flatMap(List::stream).toList()) {
      if (withNumber(id.number() - 1, kept).stream().noneMatch(id::isBuiltOn)) {
        BackupIndex index = repository.index(id);
        if (index == null) {
          return; // Nothing tells what is needed, until that backup has gone.
        }
        firsts.add(index);
      }
    }
    SideBySide.each(
        firsts.getFirst().groups(), it -> clean(it.group(), kept.firstKey(), firsts, repository));
  }

  /** Of rivals for a number, the one that the next was built on. If nothing tells, all stay. */
  private static NavigableMap<Long, List<BackupId>> kept(
      BackupId accepted, int keep, List<BackupId> present) {
    TreeMap<Long, List<BackupId>> earlier =
        present.stream()
            .filter(it -> it.number() < accepted.number())
            .collect(Collectors.groupingBy(BackupId::number, TreeMap::new, Collectors.toList()));
    var kept = new TreeMap<Long, List<BackupId>>();
    kept.put(accepted.number(), List.of(accepted));
    while (kept.size() < keep && !earlier.isEmpty()) {
      var rivals = earlier.pollLastEntry();
      List<BackupId> later = kept.firstEntry().getValue();
      List<BackupId> bases =
          rivals.getValue().stream()
              .filter(it -> later.stream().anyMatch(next -> next.isBuiltOn(it)))
              .toList();
      kept.put(rivals.getKey(), bases.isEmpty() ? rivals.getValue() : bases);
    }
    return kept;
  }

  private static List<BackupId> withNumber(long number, NavigableMap<Long, List<BackupId>> kept) {
    return kept.getOrDefault(number, List.of());
  }

  private static void clean(int group, long oldest, List<BackupIndex> firsts, Repository repository)
      throws IOException {
    Set<String> needed = new HashSet<>();
    for (BackupIndex index : firsts) {
      Chunk stored = index.recipeOf(group);
      Recipe recipe = stored == null ? null : repository.recipe(group, stored);
      if (stored == null || recipe == null) {
        return;
      }
      needed.add(stored.name());
      recipe.chunks().forEach(chunk -> needed.add(chunk.name()));
    }
    for (String name : repository.chunkNames(group)) {
      if (Chunk.backupIn(name).orElse(Long.MAX_VALUE) <= oldest && !needed.contains(name)) {
        repository.delete(group, name);
      }
    }
  }
}
