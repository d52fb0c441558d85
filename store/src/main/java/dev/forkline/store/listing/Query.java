package dev.forkline.store.listing;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which workflows to list. Ask every shard the same query, and {@link #merge} the answers.
 *
 * @param statuses empty for all
 * @param needsPerson only those of which {@link Summary#needsPerson} holds
 * @param since the earliest start to list; 0 for no bound
 * @param before the first start not to list; {@code Long.MAX_VALUE} for no bound
 * @param after the cursor of the last row of the page before
 * @param labels only those that have them all; never empty
 */
public record Query(
    String namespace,
    Set<Status> statuses,
    @Nullable String runbook,
    boolean needsPerson,
    long since,
    long before,
    @Nullable Cursor after,
    int limit,
    @Since(Formats.SIXTH) @Nullable List<Label> labels) {
  public Query(
      String namespace,
      Set<Status> statuses,
      @Nullable String runbook,
      boolean needsPerson,
      long since,
      long before,
      @Nullable Cursor after,
      int limit) {
    this(namespace, statuses, runbook, needsPerson, since, before, after, limit, null);
  }

  /** The first page of a namespace, unfiltered. */
  public static Query newest(String namespace, int limit) {
    return new Query(namespace, Set.of(), null, false, 0, Long.MAX_VALUE, null, limit);
  }

  /** The page that follows this row. */
  public Query next(Summary last) {
    return after(last.cursor());
  }

  Query in(String other) {
    return new Query(other, statuses, runbook, needsPerson, since, before, after, limit, labels);
  }

  Query after(@Nullable Cursor place) {
    return new Query(
        namespace, statuses, runbook, needsPerson, since, before, place, limit, labels);
  }

  /** Only those that also started at {@code from} or later, and before {@code to}. */
  public Query between(long from, long to) {
    return new Query(
        namespace,
        statuses,
        runbook,
        needsPerson,
        Math.max(since, from),
        Math.min(before, to),
        after,
        limit,
        labels);
  }

  /** One page out of several. Of two rows for one workflow, the one given first is kept. */
  public List<Summary> merge(Collection<? extends List<Summary>> pages) {
    var seen = new HashSet<Cursor>();
    return pages.stream()
        .<Summary>flatMap(List::stream)
        .filter(row -> seen.add(row.cursor()))
        .sorted(Comparator.comparing(Summary::cursor))
        .limit(limit)
        .toList();
  }

  public boolean wants(Status status) {
    return statuses.isEmpty() || statuses.contains(status);
  }

  public boolean isLabelledAs(Summary row) {
    return labels == null
        || labels.stream().allMatch(label -> label.value().equals(row.labels().get(label.name())));
  }

  public boolean matches(Summary row) {
    return row.key().namespace().equals(namespace)
        && (wants(row.status())
            || (row.phase() instanceof Phase.Doubting && wants(Status.IN_DOUBT)))
        && (runbook == null || runbook.equals(row.runbook()))
        && (!needsPerson || row.needsPerson())
        && isLabelledAs(row)
        && row.startedAt() >= since
        && row.startedAt() < before
        && (after == null || row.cursor().compareTo(after) > 0);
  }
}
