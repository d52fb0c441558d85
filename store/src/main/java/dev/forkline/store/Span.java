package dev.forkline.store;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * One listing over several namespaces: newest start first, then by namespace and id.
 *
 * @param queries one for each namespace, all with the same limit
 */
public record Span(List<Query> queries) {
  private static final Comparator<Summary> ORDER =
      Comparator.comparingLong(Summary::startedAt)
          .reversed()
          .thenComparing(row -> row.key().namespace())
          .thenComparing(row -> row.key().id());

  public static Span of(Query query) {
    return new Span(List.of(query));
  }

  public int limit() {
    return queries.getFirst().limit();
  }

  /** The page that follows this place in this namespace. */
  public Span after(String namespace, Cursor place) {
    return new Span(queries.stream().map(query -> after(query, namespace, place)).toList());
  }

  private static Query after(Query query, String namespace, Cursor place) {
    int order = query.namespace().compareTo(namespace);
    return order == 0
        ? query.after(place)
        : query.between(query.since(), place.startedAt() + (order > 0 ? 1 : 0));
  }

  /** One page out of several that share no workflow. */
  public List<Summary> merge(Collection<? extends List<Summary>> pages) {
    return pages.stream().<Summary>flatMap(List::stream).sorted(ORDER).limit(limit()).toList();
  }
}
