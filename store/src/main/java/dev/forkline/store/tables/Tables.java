package dev.forkline.store.tables;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.state.EndedWorkflow;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Postscript;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Remit;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.ValuePiece;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.store.failure.DamageListener;
import dev.forkline.store.history.Contents;
import dev.forkline.store.history.HistoryFiles;
import dev.forkline.store.listing.Caption;
import dev.forkline.store.listing.Ending;
import dev.forkline.store.listing.Span;
import dev.forkline.store.listing.Summary;
import dev.forkline.store.rocks.Database;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * One shard's records, and how to find them.
 *
 * <p>Readers take no lock. A record only moves from the heap or the open family to the index, so a
 * reader that looks in that order cannot miss it.
 */
public final class Tables {
  public final Database database;
  public final HistoryFiles files;
  public final OpenWrites writes;
  public final ProgramUsers users;
  public final Histories histories = new Histories(this);
  public final LabelLists labels;

  public final Programs programs = new Programs(this);
  public final DeadBlobs deadBlobs = new DeadBlobs(this);
  public final EndingDates endingDates = new EndingDates(this);

  /**
   * The last progress of each live workflow, changed after the database. It changes with every
   * step, so it is stored only with each snapshot: nothing later survives a restart anyway.
   */
  public final Map<WorkflowKey, Live> live = new ConcurrentHashMap<>();

  /** Held by whoever changes anything. It is fair, so that a long expiry lets batches through. */
  public final ReentrantLock writer = new ReentrantLock(true);

  public volatile Remit remit;

  /** Also stored only with each snapshot. */
  public volatile Marks marks;

  /** No earlier ending is left behind the marks. It spares expiry a walk over deleted ones. */
  public volatile long firstPassed;

  /** The last remit under which the histories that it does not show have been dropped. */
  public volatile Remit clearedUnder = Remit.Serving.FIRST;

  /** What {@code SpareReceipts} took when they were last counted. */
  public volatile long spareReceiptBytes;

  /** Ended workflows whose write has gone since expiry last looked. It needs {@link #writer}. */
  public final SequencedSet<WorkflowKey> settledLate = new LinkedHashSet<>();

  /** Set whenever an expired history has left the working files. */
  public final AtomicBoolean dropped = new AtomicBoolean();

  /** Set while the files of the index may hold a key's receipt or a program that is deleted. */
  public final AtomicBoolean indexHasDeleted = new AtomicBoolean();

  /** A time by which all that was committed has been applied; 0 if none is known. */
  public volatile long appliedThrough;

  /** Tells a long expiry to give up. */
  public volatile boolean closing;

  public Tables(Database database, HistoryFiles files, DamageListener troubles)
      throws RocksDBException {
    labels = new LabelLists(this, troubles);
    this.database = database;
    this.files = files;
    writes = new OpenWrites(database);
    users = new ProgramUsers(database);
    marks = requireNonNullElse(database.get(Keys.MARKS, Marks.class), new Marks(0, 0, 0));
    for (Fact.Advanced last : database.all(Keys.ALL_LIVE, Fact.Advanced.class)) {
      byte[] contents = database.bytes(Keys.contents(last.key()));
      StoredHistory history =
          contents == null
              ? new HistoryInRows(database, last.key(), last.startedAt())
              : new HistoryInFiles(this, Contents.decode(contents, 0), last.startedAt());
      Caption caption = database.getRare(Keys.caption(last.key()), Caption.class);
      live.put(last.key(), new Live(last, history, caption, true));
    }
    indexHasDeleted.set(database.hasAny(Keys.ALL_USES)); // No snapshot says.
    Fact.RemitChanged changed = database.get(Keys.REMIT, Fact.RemitChanged.class);
    remit = changed == null ? Remit.Serving.FIRST : changed.remit();
  }

  public void checkpoint(Path directory, boolean replacesLast) throws RocksDBException {
    writer.lock();
    try (Database.Change change = database.change()) {
      for (Live each : live.values()) {
        if (!each.stored) {
          Fact.Advanced last = each.last();
          if (!each.hasRows && each.caption != null) {
            change.putBytes(Keys.caption(last.key()), Codec.encode(each.caption, Formats.SIXTH));
          }
          each.hasRows = true;
          change.put(Keys.live(last.key()), last);
          if (each.history instanceof HistoryInFiles inFiles) {
            change.putBytes(Keys.contents(last.key()), inFiles.contents().encode());
          }
        }
      }
      change.put(Keys.MARKS, marksAfterARestart());
      change.commit();
      live.values().forEach(each -> each.stored = true);
      writes.storeAll();
      database.checkpoint(directory);
      files.linkInto(directory, replacesLast);
    } finally {
      writer.unlock();
    }
  }

  /** A restart forgets {@link #settledLate}, so expiry must come to those endings again. */
  private Marks marksAfterARestart() throws RocksDBException {
    long history = marks.history();
    for (WorkflowKey key : settledLate) {
      Ending ending = database.get(Keys.id(key), Ending.class);
      history = ending == null ? history : Math.clamp(ending.number(), marks.ids(), history);
    }
    return new Marks(marks.ids(), history, marks.next());
  }

  public long diskBytes() throws RocksDBException {
    return database.diskBytes() + files.bytes();
  }

  public long neededBytes() throws RocksDBException {
    return Math.max(0, database.diskBytes() - spareReceiptBytes - deadBlobs.waitingBytes())
        + files.bytes()
        - files.releasedBytes();
  }

  public @Nullable Progress progress(WorkflowKey key) throws RocksDBException {
    Live running = live.get(key);
    if (running != null) {
      return running.last().progress();
    }
    Progress whole = endOf(histories.inHeap(key));
    Ending ending = whole != null ? null : database.getRare(Keys.id(key), Ending.class);
    if (ending == null) {
      return whole;
    }
    whole = endOf(histories.of(ending));
    return whole != null ? whole : ending.shrunk();
  }

  public @Nullable Progress end(WorkflowKey key) throws RocksDBException {
    return endOf(histories.of(key));
  }

  /** A history expires with its row in the lists, and an id with its row among the endings. */
  public boolean hasExpired(EndedWorkflow ended) throws RocksDBException {
    writer.lock(); // Expiry releases the records before it commits that.
    try {
      Summary queued = database.get(Keys.ending(ended.number()), Summary.class);
      return queued == null
          || (database.has(Keys.id(ended.key())) && !database.has(Keys.rows(queued)[0]));
    } finally {
      writer.unlock();
    }
  }

  private static @Nullable Progress endOf(@Nullable StoredHistory history) throws RocksDBException {
    return history == null ? null : history.get(Keys.END_SLOT, Progress.class);
  }

  public @Nullable Submission submission(WorkflowKey key) throws RocksDBException {
    StoredHistory history = histories.of(key);
    return history == null ? null : history.get(Keys.SUBMISSION_SLOT, Submission.class);
  }

  public List<Postscript> postscripts(WorkflowKey key) throws RocksDBException {
    StoredHistory history = histories.of(key);
    Fact.PostscriptsAdded all =
        history == null || (history instanceof HistoryInFiles it && !it.mayHavePostscripts)
            ? null
            : database.getRare(
                Keys.postscripts(key, history.startedAt()), Fact.PostscriptsAdded.class);
    return all == null ? List.of() : all.added();
  }

  public void eachStep(WorkflowKey key, int from, int to, Consumer<StepRecord> reader)
      throws RocksDBException {
    StoredHistory history = from < to ? histories.of(key) : null;
    if (history != null) {
      history.eachStep(from, to, reader);
    }
  }

  public byte @Nullable [] piece(ValuePiece piece) throws RocksDBException {
    StoredHistory history = histories.of(piece.key());
    return history == null || history.startedAt() != piece.startedAt()
        ? null
        : history.piece(piece.value(), piece.number());
  }

  public List<Write> writes() throws RocksDBException {
    writer.lock(); // A write's two records must be of one moment.
    try {
      return writes.all();
    } finally {
      writer.unlock();
    }
  }

  public @Nullable SharedKey key(KeyId id) throws RocksDBException {
    SharedKey open = database.getRare(Keys.openKey(id), SharedKey.class);
    return open != null ? open : database.getRare(Keys.appliedKey(id), SharedKey.class);
  }

  public List<EndedWorkflow> endings(long from, int limit) throws RocksDBException {
    var found = new ArrayList<EndedWorkflow>();
    database.scanNumbered(
        Keys.ending(from),
        Keys.ALL_ENDINGS.end(),
        limit,
        Summary.class,
        (row, number) ->
            found.add(new EndedWorkflow(number, row.key(), row.runbook(), row.startedAt())));
    return found;
  }

  public Stream<Summary> liveRows() {
    return live.values().stream().map(each -> Summary.of(each.last()).with(each.caption));
  }

  public List<Summary> list(Span span, Predicate<String> listed, @Nullable Restore restore)
      throws RocksDBException {
    // Live rows are read first, so a workflow that ends meanwhile is seen twice rather than never.
    List<Summary> running = span.matching(liveRows(), listed);
    List<Summary> asking = running.stream().filter(Summary::needsPerson).toList();
    List<Summary> goneOn = span.matching(rowsOfDoubtsLeftBehind(restore), listed);
    List<Summary> doubting = span.matching(doubtRows(restore).stream(), listed);
    return span.merge(
        List.of(doubting, new EndedRows(this, span, listed).page(), asking, goneOn, running));
  }

  /**
   * Of live workflows. A row has room for one thing, so what its step asks of a person comes first.
   */
  private Stream<Summary> rowsOfDoubtsLeftBehind(@Nullable Restore restore) {
    return writes.leftInDoubt.values().stream()
        .filter(left -> !left.doubt().write().isNotice())
        .flatMap(
            left ->
                Stream.ofNullable(live.get(left.doubt().write().workflow()))
                    .map(sender -> Summary.of(sender.last()).showing(left.doubtAfter(restore))));
  }

  private List<Summary> doubtRows(@Nullable Restore restore) throws RocksDBException {
    var rows = new ArrayList<Summary>();
    for (OpenWrites.Left left : writes.leftInDoubt.values()) {
      Ending ending = database.get(Keys.id(left.doubt().write().workflow()), Ending.class);
      if (ending != null) {
        Summary queued = database.get(Keys.ending(ending.number()), Summary.class);
        Summary whole = queued == null ? null : labels.withLabels(queued);
        rows.add(
            Summary.of(ending, left.runbook(), left.doubtAfter(restore))
                .with(whole == null ? null : whole.caption()));
      }
    }
    return rows;
  }
}
