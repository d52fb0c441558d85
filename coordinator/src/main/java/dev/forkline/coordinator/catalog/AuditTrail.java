package dev.forkline.coordinator.catalog;

import com.google.common.collect.Iterables;
import java.util.AbstractList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePVector;

/** The latest audit entries, oldest first. A longer copy shares all but a few of them. */
final class AuditTrail extends AbstractList<AuditEntry> {
  private static final AuditTrail NONE =
      new AuditTrail(TreePVector.empty(), TreePMap.empty(), TreePMap.empty(), List.of());

  /** No namespace gives way to others while it has only this many, so it can tell its repeats. */
  private static final int SAFE_ENTRIES = CatalogLimits.KEPT_AUDIT_ENTRIES / 10;

  private final TreePVector<AuditEntry> entries;
  private final TreePMap<String, AuditEntry> byCommand;
  private final TreePMap<String, Integer> counts;

  /** The few namespaces with more than {@link #SAFE_ENTRIES}. */
  private final List<String> crowded;

  private AuditTrail(
      TreePVector<AuditEntry> entries,
      TreePMap<String, AuditEntry> byCommand,
      TreePMap<String, Integer> counts,
      List<String> crowded) {
    this.entries = entries;
    this.byCommand = byCommand;
    this.counts = counts;
    this.crowded = crowded;
  }

  static AuditTrail of(List<AuditEntry> entries) {
    if (entries instanceof AuditTrail trail) {
      return trail;
    }
    AuditTrail all = NONE;
    for (AuditEntry entry : entries) {
      all = all.with(entry);
    }
    return all;
  }

  /** When it is full, the oldest of all goes, as in the first two formats. */
  AuditTrail with(AuditEntry entry) {
    return isFull() ? without(0).plus(entry) : plus(entry);
  }

  /** When it is full, the oldest of the namespace with most goes, as in formats 3 and 4. */
  AuditTrail withFairly(AuditEntry entry) {
    return isFull() ? without(nextToGo()).plus(entry) : plus(entry);
  }

  /** When it is full, a busy namespace gives up its own oldest, and any other makes it longer. */
  AuditTrail withAtOwnCost(AuditEntry entry) {
    if (!isFull()) {
      return plus(entry);
    }
    if (crowded.contains(owner(entry))) {
      return without(oldestOf(owner(entry))).plus(entry);
    }
    boolean grows =
        size() < CatalogLimits.MAX_AUDIT_ENTRIES
            && entry.at() - getFirst().at() < CatalogLimits.AUDIT_MEMORY_MILLIS;
    return grows ? plus(entry) : with(entry);
  }

  private int nextToGo() {
    return crowded.stream()
        .max(Comparator.comparing(this::count).thenComparing(name -> name))
        .map(this::oldestOf)
        .orElse(0);
  }

  private int oldestOf(String owner) {
    return Iterables.indexOf(entries, entry -> owner.equals(owner(entry)));
  }

  private AuditTrail plus(AuditEntry entry) {
    return changed(entries.plus(entry), byCommand.plus(entry.command(), entry), owner(entry), 1);
  }

  private AuditTrail without(int index) {
    AuditEntry gone = get(index);
    return changed(entries.minus(index), byCommand.minus(gone.command()), owner(gone), -1);
  }

  private AuditTrail changed(
      TreePVector<AuditEntry> next, TreePMap<String, AuditEntry> commands, String owner, int by) {
    int count = count(owner) + by;
    return new AuditTrail(
        next,
        commands,
        count == 0 ? counts.minus(owner) : counts.plus(owner, count),
        Copies.replaced(crowded, owner::equals, count > SAFE_ENTRIES ? owner : null));
  }

  private int count(String owner) {
    return counts.getOrDefault(owner, 0);
  }

  private static String owner(AuditEntry entry) {
    return entry.namespace() == null ? "" : entry.namespace();
  }

  @Nullable AuditEntry of(Command command) {
    return byCommand.get(command.id());
  }

  boolean has(String command) {
    return byCommand.containsKey(command);
  }

  /**
   * Whether the command is so old that its entry, if it ever had one, may have gone. An entry that
   * a wrong clock has dated after {@code now} says nothing of that.
   */
  boolean mayHaveForgotten(Command command, long now) {
    if (!isFull() || of(command) != null) {
      return false;
    }
    return IntStream.concat(IntStream.of(0), crowded.stream().mapToInt(this::oldestOf))
        .mapToLong(index -> get(index).at())
        .anyMatch(oldest -> command.at() < oldest && oldest <= now);
  }

  private boolean isFull() {
    return entries.size() >= CatalogLimits.KEPT_AUDIT_ENTRIES;
  }

  @Override
  public AuditEntry get(int index) {
    return entries.get(index);
  }

  @Override
  public Iterator<AuditEntry> iterator() {
    return entries.iterator();
  }

  @Override
  public int size() {
    return entries.size();
  }
}
