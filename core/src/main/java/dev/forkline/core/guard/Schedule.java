package dev.forkline.core.guard;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** When each tool next needs a look, so that a node with thousands looks only at those few. */
final class Schedule {
  private record Entry(long at, ToolId tool) {}

  private final NavigableSet<Entry> entries =
      new TreeSet<>(Comparator.comparingLong(Entry::at).thenComparing(Entry::tool));
  private final Map<ToolId, Entry> byTool = new HashMap<>();

  /** Replaces the tool's earlier time, if it has one. */
  void set(ToolId tool, long at) {
    var entry = new Entry(at, tool);
    Entry old = byTool.put(tool, entry);
    if (old != null) {
      entries.remove(old);
    }
    entries.add(entry);
  }

  /** Moves the tools that are due to {@code due}. */
  void takeDue(long now, Set<ToolId> due) {
    while (nextAt() <= now) {
      ToolId tool = entries.removeFirst().tool();
      byTool.remove(tool);
      due.add(tool);
    }
  }

  long nextAt() {
    return entries.isEmpty() ? Long.MAX_VALUE : entries.first().at();
  }
}
