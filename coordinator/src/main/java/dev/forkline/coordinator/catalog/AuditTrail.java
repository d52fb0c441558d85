package dev.forkline.coordinator.catalog;

import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePVector;

/** The latest audit entries, oldest first. A longer copy shares all but a few of them. */
final class AuditTrail extends AbstractList<AuditEntry> {
  private static final AuditTrail NONE = new AuditTrail(TreePVector.empty(), TreePMap.empty());

  private final TreePVector<AuditEntry> entries;
  private final TreePMap<String, AuditEntry> byCommand;

  private AuditTrail(TreePVector<AuditEntry> entries, TreePMap<String, AuditEntry> byCommand) {
    this.entries = entries;
    this.byCommand = byCommand;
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

  AuditTrail with(AuditEntry entry) {
    var longer = new AuditTrail(entries.plus(entry), byCommand.plus(entry.command(), entry));
    return isFull()
        ? new AuditTrail(longer.entries.minus(0), longer.byCommand.minus(get(0).command()))
        : longer;
  }

  @Nullable AuditEntry of(Command command) {
    return byCommand.get(command.id());
  }

  /** Whether the command is so old that its entry, if it ever had one, may have gone. */
  boolean mayHaveForgotten(Command command) {
    return isFull() && of(command) == null && command.at() < get(0).at();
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
