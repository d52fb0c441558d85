package dev.forkline.coordinator.bucket;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Deletes what no kept backup needs. Each decision stays right for ever, so it may run beside later
 * uploads and cleanings, and its requests may arrive at any time. One cleaner is for one thread.
 */
public final class Cleaner {
  private final Scrubber scrubber = new Scrubber();
  private final WholeBackups whole = new WholeBackups();

  /**
   * @param newest the cluster has taken it for its last, so no backup can be built on an earlier
   * @param everyMillis the time between backups, which sets how much is read back
   * @return false if the newest has proved not to be whole, and so nothing was deleted
   */
  public boolean after(BackupIndex newest, int keep, long everyMillis, Repository repository)
      throws IOException {
    BackupId accepted = newest.id();
    List<BackupId> present =
        repository.backups().stream().filter(it -> it.number() <= accepted.number()).toList();
    if (!present.contains(accepted)) {
      return false;
    }
    var stock = new Stock(repository);
    SideBySide.each(newest.groups(), it -> stock.of(it.group()));
    scrubber.readBack(newest, everyMillis, stock);
    if (!whole.judge(present, accepted.number(), stock)) {
      return true;
    }
    if (!whole.includes(accepted)) {
      return false;
    }
    deleteAllBut(kept(accepted, keep, present), present, stock);
    whole.restOn(stock, accepted.number());
    return true;
  }

  private static void deleteAllBut(
      NavigableMap<Long, List<BackupId>> kept, List<BackupId> present, Stock stock)
      throws IOException {
    Repository repository = stock.repository;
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
        firsts.getFirst().groups(), it -> clean(it.group(), kept.firstKey(), firsts, stock));
  }

  /**
   * All back to the oldest of the newest {@code keep} whole ones. A spoiled one stays at least as
   * long as a whole one would have, since what it lacks may yet be put back.
   */
  private NavigableMap<Long, List<BackupId>> kept(
      BackupId accepted, int keep, List<BackupId> present) {
    NavigableMap<Long, List<BackupId>> line = line(accepted, present);
    LongStream newest = line.descendingKeySet().stream().mapToLong(it -> it).limit(keep);
    LongStream newestWhole =
        line.descendingMap().entrySet().stream()
            .filter(it -> it.getValue().stream().anyMatch(whole::includes))
            .mapToLong(Map.Entry::getKey)
            .limit(keep);
    return line.tailMap(LongStream.concat(newest, newestWhole).min().orElseThrow(), true);
  }

  /** Of rivals for a number, the one that the next was built on. If nothing tells, all stay. */
  private static NavigableMap<Long, List<BackupId>> line(
      BackupId accepted, List<BackupId> present) {
    TreeMap<Long, List<BackupId>> earlier =
        present.stream()
            .filter(it -> it.number() < accepted.number())
            .collect(Collectors.groupingBy(BackupId::number, TreeMap::new, Collectors.toList()));
    var line = new TreeMap<Long, List<BackupId>>();
    line.put(accepted.number(), List.of(accepted));
    while (!earlier.isEmpty()) {
      var rivals = earlier.pollLastEntry();
      List<BackupId> later = line.firstEntry().getValue();
      List<BackupId> bases =
          rivals.getValue().stream()
              .filter(it -> later.stream().anyMatch(next -> next.isBuiltOn(it)))
              .toList();
      line.put(rivals.getKey(), bases.isEmpty() ? rivals.getValue() : bases);
    }
    return line;
  }

  private static List<BackupId> withNumber(long number, NavigableMap<Long, List<BackupId>> kept) {
    return kept.getOrDefault(number, List.of());
  }

  private static void clean(int group, long oldest, List<BackupIndex> firsts, Stock stock)
      throws IOException {
    Repository repository = stock.repository;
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
    Predicate<String> isSpare =
        name -> Chunk.backupIn(name).orElseThrow() <= oldest && !needed.contains(name);
    Repository.Listing listing = stock.of(group);
    for (String name : listing.sound().stream().filter(isSpare).toList()) {
      repository.delete(group, name);
      listing.sound().remove(name);
    }
    for (String name : listing.damaged().stream().filter(isSpare).toList()) {
      repository.deleteDamaged(group, name);
    }
  }
}
