package dev.forkline.core.shard.prepare;

import dev.forkline.core.state.WorkflowKey;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Keeps a shard's preparations by name, and says which must go when they are too many. */
public final class PreparationShelf {
  public static final int MAX_PREPARATIONS = 2_000;
  static final long MAX_BYTES = 16 << 20;

  /** {@code labels} are those of a pending alert, and empty for a client's preparation. */
  record Name(WorkflowKey key, Map<String, String> labels) {}

  private record Kept(Preparation preparation, long bytes) {}

  /** One namespace's, oldest first. */
  private static final class Row {
    final SequencedMap<Name, Kept> kept = new LinkedHashMap<>();
    long bytes;
  }

  private final Map<String, Row> rows = new LinkedHashMap<>();
  private int count;
  private long bytes;

  @Nullable Preparation get(Name name) {
    Row row = rows.get(name.key().namespace());
    Kept kept = row == null ? null : row.kept.get(name);
    return kept == null ? null : kept.preparation();
  }

  List<Name> namesOf(WorkflowKey key) {
    Row row = rows.get(key.namespace());
    return row == null
        ? List.of()
        : row.kept.keySet().stream().filter(name -> name.key().equals(key)).toList();
  }

  /** Adds one, or weighs it again. */
  void put(Name name, Preparation preparation) {
    Row row = rows.computeIfAbsent(name.key().namespace(), _ -> new Row());
    var kept = new Kept(preparation, preparation.bytes());
    Kept before = row.kept.put(name, kept);
    account(row, before == null ? 1 : 0, kept.bytes() - (before == null ? 0 : before.bytes()));
  }

  @Nullable Preparation remove(Name name) {
    Row row = rows.get(name.key().namespace());
    Kept kept = row == null ? null : row.kept.remove(name);
    if (row == null || kept == null) {
      return null;
    }
    account(row, -1, -kept.bytes());
    if (row.kept.isEmpty()) {
      rows.remove(name.key().namespace());
    }
    return kept.preparation();
  }

  private void account(Row row, int preparations, long moreBytes) {
    count += preparations;
    bytes += moreBytes;
    row.bytes += moreBytes;
  }

  /**
   * Null within the bounds. Past one, the newest of the namespace that holds most: it has cost the
   * fewest calls, and one namespace's storm leaves the others theirs.
   */
  @Nullable Name surplus() {
    if (count <= MAX_PREPARATIONS && bytes <= MAX_BYTES) {
      return null;
    }
    Comparator<Row> held =
        Comparator.comparingLong(row -> bytes > MAX_BYTES ? row.bytes : row.kept.size());
    return Collections.max(rows.values(), held).kept.lastEntry().getKey();
  }

  List<Preparation> all() {
    return rows.values().stream()
        .flatMap(row -> row.kept.values().stream())
        .map(Kept::preparation)
        .toList();
  }
}
