package dev.forkline.store.listing;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One listing of a namespace, or of all: newest start first, then by namespace and id.
 *
 * @param query whose namespace may be {@link #EVERYWHERE}
 * @param afterNamespace that of the row at the query's cursor, if it has one
 */
public record Span(Query query, @Nullable String afterNamespace) {
  /** No namespace has this name. */
  public static final String EVERYWHERE = "*";

  private static final Comparator<Summary> ORDER =
      Comparator.comparingLong(Summary::startedAt)
          .reversed()
          .thenComparing(row -> row.key().namespace())
          .thenComparing(row -> row.key().id());

  public static Span of(Query query) {
    return new Span(query, null);
  }

  public boolean isEverywhere() {
    return query.namespace().equals(EVERYWHERE);
  }

  public int limit() {
    return query.limit();
  }

  /** The page that follows this place in this namespace. */
  public Span after(String namespace, Cursor place) {
    return new Span(query.after(place), namespace);
  }

  /** Its part in one namespace. */
  public Query in(String namespace) {
    Query part = query.in(namespace);
    Cursor place = query.after();
    int order = afterNamespace == null ? 0 : namespace.compareTo(afterNamespace);
    return place == null || order == 0
        ? part
        : part.after(null).between(query.since(), place.startedAt() + (order > 0 ? 1 : 0));
  }

  /** The rows that it asks for, in the namespaces that {@code listed} picks. */
  public List<Summary> matching(Stream<Summary> rows, Predicate<String> listed) {
    return rows.filter(
            row -> {
              String namespace = row.key().namespace();
              return in(isEverywhere() ? namespace : query.namespace()).matches(row)
                  && listed.test(namespace);
            })
        .toList();
  }

  /** One page out of several. Of two rows for one workflow, the one given first is kept. */
  public List<Summary> merge(Collection<? extends List<Summary>> pages) {
    var seen = new HashSet<List<?>>();
    return pages.stream()
        .<Summary>flatMap(List::stream)
        .filter(row -> seen.add(List.of(row.key(), row.startedAt())))
        .sorted(ORDER)
        .limit(limit())
        .toList();
  }
}
