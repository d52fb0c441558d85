package dev.forkline.store.tables;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Slice;
import dev.forkline.core.state.Status;
import dev.forkline.store.failure.CorruptStoreException;
import dev.forkline.store.failure.DamageListener;
import dev.forkline.store.failure.FileFailedException;
import dev.forkline.store.history.Compressor;
import dev.forkline.store.history.Extent;
import dev.forkline.store.listing.Caption;
import dev.forkline.store.listing.Label;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Summary;
import dev.forkline.store.rocks.Database.Change;
import dev.forkline.store.rocks.Family;
import dev.forkline.store.rocks.Intersection;
import dev.forkline.store.rocks.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The ended workflows of each label. A value may be a user's data, and the index is never erased on
 * time. So the index has only checksums, and the values are one record in the history files.
 */
public final class LabelLists {
  private static final Key TAIL = new Key(Family.INDEX, new byte[0]);

  private final Tables tables;
  private final DamageListener troubles;

  LabelLists(Tables tables, DamageListener troubles) {
    this.troubles = troubles;
    this.tables = tables;
  }

  /** Lists a workflow that has just ended, and returns its row as that is stored. */
  public Summary add(Change change, Summary row) throws RocksDBException {
    Caption caption = row.caption();
    if (caption == null || caption.labels() == null) {
      return row;
    }
    for (Key entry : entries(row)) {
      change.putBytes(entry, TAIL.bytes());
    }
    Extent place = tables.files.append(Slice.of(Codec.encode(caption, Formats.SIXTH)));
    return row.with(new Caption(caption.version(), caption.dryRun(), null, place));
  }

  /** If its labels are lost, their checksums stay in the lists, where they lead to no row. */
  public void drop(Change change, Summary stored) throws RocksDBException {
    Extent place = placeOf(stored);
    Summary row = place == null ? null : withLabels(stored);
    if (place != null && row != null) {
      for (Key entry : entries(row)) {
        change.delete(entry);
      }
      tables.files.release(place);
    }
  }

  /**
   * A stored row as it is shown, or null if its history has expired meanwhile. Labels that no
   * replica has any more must not fail whole lists, so that row has no caption.
   */
  @Nullable Summary withLabels(Summary stored) {
    Extent place = placeOf(stored);
    if (place == null) {
      return stored;
    }
    try {
      Slice record = tables.files.read(place, new byte[place.length()]);
      return record == null ? null : stored.with(Compressor.decode(record, Caption.class));
    } catch (FileFailedException e) {
      if (e.getCause() instanceof CorruptStoreException damage
          && (damage instanceof CorruptStoreException.BeyondRepair || !troubles.damaged(damage))) {
        return stored.with(null);
      }
      throw e;
    }
  }

  /** The namespaces in which some workflow may have all these labels. */
  List<String> namespaces(List<Label> labels) throws RocksDBException {
    List<Key> heads = labels.stream().map(it -> Keys.labelled(it.name(), it.value())).toList();
    var names = new ArrayList<String>();
    try (var common = new Intersection(tables.database, heads, TAIL.end().bytes())) {
      for (byte[] tail = common.from(TAIL.bytes());
          tail != null;
          tail = common.from(TAIL.and(names.getLast()).end().bytes())) {
        var text = new String(tail, US_ASCII);
        names.add(text.substring(0, text.indexOf(0)));
      }
    }
    return names;
  }

  /** The page of one status, for a query that has labels. */
  List<Summary> page(Query query, Status status, Predicate<Summary> isOwn) throws RocksDBException {
    var heads = new ArrayList<Key>();
    for (Label label : requireNonNull(query.labels())) {
      heads.add(Keys.labelled(label.name(), label.value(), query.namespace(), status));
    }
    if (query.runbook() != null) {
      heads.add(Keys.listing(query.namespace(), query.runbook(), status));
    }
    Key rows = Keys.listing(query.namespace(), "", status);
    var page = new ArrayList<Summary>();
    try (var common = new Intersection(tables.database, heads, Keys.pageEnd(TAIL, query).bytes())) {
      for (Key next = Keys.pageStart(TAIL, query); page.size() < query.limit(); ) {
        byte[] tail = common.from(next.bytes());
        if (tail == null) {
          break;
        }
        Summary stored = tables.database.get(rows.and(tail), Summary.class);
        Summary row = stored == null || !isOwn.test(stored) ? null : withLabels(stored);
        if (row != null && (row.caption() == null || query.isLabelledAs(row))) {
          page.add(row);
        }
        next = TAIL.and(tail).end();
      }
    }
    return page;
  }

  private static @Nullable Extent placeOf(Summary stored) {
    return stored.caption() == null ? null : stored.caption().labelsAt();
  }

  private static List<Key> entries(Summary row) {
    return row.labels().entrySet().stream()
        .map(it -> Keys.labelled(it.getKey(), it.getValue(), row.key().namespace(), row.status()))
        .map(list -> Keys.row(list, row.cursor()))
        .toList();
  }
}
