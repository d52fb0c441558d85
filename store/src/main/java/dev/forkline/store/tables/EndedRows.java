package dev.forkline.store.tables;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.state.Remit;
import dev.forkline.core.state.Status;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Span;
import dev.forkline.store.listing.Summary;
import dev.forkline.store.rocks.Database;
import dev.forkline.store.rocks.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Finds one page of ended workflows. Their rows are indexed by namespace. */
final class EndedRows {
  /** With more namespaces than this, the latest endings are a shorter way to a first page. */
  private static final int FEW_NAMESPACES = 32;

  private static final int MAX_ENDINGS = 4_096;
  private static final int CHUNK = 128;

  /** Endings are in the order of their times, but for the clocks of two leaders. */
  private static final long SKEW_MILLIS = 5_000;

  private final Database database;
  private final LabelLists labels;
  private final Marks marks;
  private final Remit remit;
  private final Span span;
  private final Predicate<String> listed;

  /** {@code listed} picks the namespaces that count. */
  EndedRows(Tables tables, Span span, Predicate<String> listed) {
    database = tables.database;
    labels = tables.labels;
    marks = tables.marks;
    remit = tables.remit;
    this.span = span;
    this.listed = listed;
  }

  List<Summary> page() throws RocksDBException {
    return storedPage().stream().flatMap(row -> Stream.ofNullable(labels.withLabels(row))).toList();
  }

  private List<Summary> storedPage() throws RocksDBException {
    Query query = span.query();
    if (query.needsPerson() || statuses().isEmpty()) {
      return List.of();
    } else if (!span.isEverywhere()) {
      return inEach(List.of(query.namespace()));
    } else if (query.labels() != null) {
      return inEach(labels.namespaces(query.labels()));
    }
    List<String> some = namespaces(FEW_NAMESPACES + 1);
    if (some.size() <= FEW_NAMESPACES) {
      return inEach(some);
    }
    List<Summary> latest = amongLatest();
    return latest != null ? latest : inEach(namespaces(Integer.MAX_VALUE));
  }

  private List<Status> statuses() {
    return List.of(Status.values()).stream()
        .filter(status -> status.isEnded() && span.query().wants(status))
        .toList();
  }

  /** Those that have a row in this shard. */
  private List<String> namespaces(int limit) throws RocksDBException {
    var names = new ArrayList<String>();
    for (Key from = Keys.ALL_ROWS; names.size() < limit; ) {
      List<Summary> next = database.range(from, Keys.ALL_ROWS.end(), 1, Summary.class);
      if (next.isEmpty()) {
        break;
      }
      names.add(next.getFirst().key().namespace());
      from = Keys.ALL_ROWS.and(names.getLast()).end();
    }
    return names;
  }

  private List<Summary> inEach(List<String> namespaces) throws RocksDBException {
    List<Summary> page = List.of();
    for (String namespace : namespaces.stream().filter(listed).toList()) {
      for (Status status : statuses()) {
        List<Summary> rows = rows(span.in(namespace).between(since(page), Long.MAX_VALUE), status);
        page = rows.isEmpty() ? page : span.merge(List.of(page, rows));
      }
    }
    return page;
  }

  /** A row that is older than a full page need not be read. */
  private long since(List<Summary> page) {
    return page.size() < span.limit() ? span.query().since() : page.getLast().startedAt();
  }

  private List<Summary> rows(Query query, Status status) throws RocksDBException {
    if (query.before() <= 0) {
      return List.of();
    }
    if (query.labels() != null) {
      return labels.page(query, status, this::isOwn);
    }
    Key listing = Keys.listing(query.namespace(), requireNonNullElse(query.runbook(), ""), status);
    return database.range(
        Keys.pageStart(listing, query),
        Keys.pageEnd(listing, query),
        query.limit(),
        Summary.class,
        this::isOwn);
  }

  /** Null unless the latest endings reach back to before the page's last start. */
  private @Nullable List<Summary> amongLatest() throws RocksDBException {
    List<Summary> page = List.of();
    for (long to = marks.next(); to > marks.history(); to -= CHUNK) {
      if (marks.next() - to >= MAX_ENDINGS) {
        return null;
      }
      Key from = Keys.ending(Math.max(marks.history(), to - CHUNK));
      List<Summary> rows = database.range(from, Keys.ending(to), CHUNK, Summary.class);
      page = span.merge(List.of(page, span.matching(shownOf(rows).stream(), listed)));
      if (!rows.isEmpty() && rows.getFirst().endedAt() + SKEW_MILLIS < since(page)) {
        return page;
      }
    }
    // A workflow with an unsettled write keeps its history when the mark passes it.
    return marks.history() == 0 ? page : null;
  }

  /** An id that a growth has brought without its history has an ending too. */
  private List<Summary> shownOf(List<Summary> endings) throws RocksDBException {
    var shown = new ArrayList<Summary>();
    for (Summary row : endings) {
      if (isOwn(row) && database.has(Keys.rows(row)[0])) {
        shown.add(row.withContents(null));
      }
    }
    return shown;
  }

  private boolean isOwn(Summary row) {
    return remit.shows(row.key());
  }
}
