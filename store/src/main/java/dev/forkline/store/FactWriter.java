package dev.forkline.store;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Slice;
import dev.forkline.core.state.Act;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Postscript;
import dev.forkline.core.state.Remit;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.ValuePiece;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.store.expiry.Expiry;
import dev.forkline.store.history.Extent;
import dev.forkline.store.listing.Caption;
import dev.forkline.store.listing.Ending;
import dev.forkline.store.listing.Summary;
import dev.forkline.store.rocks.Database.Change;
import dev.forkline.store.rocks.Key;
import dev.forkline.store.tables.ActTable;
import dev.forkline.store.tables.HistoryInFiles;
import dev.forkline.store.tables.HistoryInRows;
import dev.forkline.store.tables.Keys;
import dev.forkline.store.tables.Live;
import dev.forkline.store.tables.Marks;
import dev.forkline.store.tables.Programs;
import dev.forkline.store.tables.StoredHistory;
import dev.forkline.store.tables.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Turns one batch of facts into one atomic change. */
final class FactWriter {
  private final Tables tables;
  private final Change change;

  /** The workflows that this batch starts. */
  private final Map<WorkflowKey, Submission> started = new HashMap<>();

  private final Map<WorkflowKey, StoredHistory> begun = new HashMap<>();

  /** This batch's progress, which readers must not see before its steps. */
  private final Map<WorkflowKey, Fact.Advanced> advanced = new HashMap<>();

  /** The programs that this batch logs or starts a workflow with. */
  private final Set<String> programs = new HashSet<>();

  /** A program has no time of its own. It gets that of the workflow that it is logged for. */
  private final Set<String> undated = new HashSet<>();

  /** All the postscripts of the workflows to which this batch adds some. */
  private final Map<WorkflowKey, List<Postscript>> postscripts = new HashMap<>();

  /** The live workflows that this batch gives up. */
  private final Set<WorkflowKey> left = new HashSet<>();

  /** This batch's endings, by their numbers. */
  private final Map<Long, Summary> endings = new HashMap<>();

  private final List<Act> acts = new ArrayList<>(0);

  private Remit remit;
  private long firstWithHistory;
  private long nextEnding;

  private FactWriter(Tables tables, Change change) {
    this.tables = tables;
    this.change = change;
    this.nextEnding = tables.marks.next();
    firstWithHistory = tables.marks.history();
    remit = tables.remit;
  }

  static void apply(Tables tables, Batch batch, int format) throws RocksDBException {
    tables.writer.lock();
    try (Change change = tables.database.change()) {
      if (format > tables.database.format) {
        tables.database.format = format;
      }
      var applier = new FactWriter(tables, change);
      for (Fact fact :
          batch.withItems(key -> requireNonNull(tables.live.get(key)).last().progress()).facts()) {
        applier.add(fact);
      }
      applier.commit();
    } finally {
      tables.writer.unlock();
    }
  }

  private void add(Fact fact) throws RocksDBException {
    switch (fact) {
      case Fact.ProgramLogged(var program) -> {
        tables.programs.put(change, program);
        programs.add(program.digest());
        undated.add(program.digest());
      }
      case Fact.Started(var submission) -> start(submission);
      case Fact.StepCommitted(var key, int index, var step) ->
          put(key, Keys.FIRST_STEP_SLOT + index, step);
      case Fact.StepEncoded(var key, int index, var step) ->
          history(key).put(change, Keys.FIRST_STEP_SLOT + index, step, true);
      case Fact.ValueLogged(var key, long id, var value) -> {
        for (int number = 0; number < ValuePiece.countOf(value); number++) {
          history(key).putPiece(change, id, number, value);
        }
      }
      case Fact.Advanced last -> advance(last);
      case Fact.ItemsChanged _, Fact.OldClaimsEnded _, Fact.Emptied _ -> {}
      case Fact.RemitChanged changed -> {
        change.put(Keys.REMIT, changed);
        remit = changed.remit();
      }
      case Fact.WorkflowLeft(var key) -> giveUp(key);
      case Fact.IdKept(var key, var runbook, long startedAt, var end) -> {
        dropEarlier(key);
        firstWithHistory += firstWithHistory == nextEnding ? 1 : 0;
        takeId(Summary.of(new Fact.Advanced(key, runbook, startedAt, end)), end.request());
      }
      case Fact.ProgramKept(var program, long at) -> {
        tables.programs.put(change, program);
        Programs.keep(change, program.digest(), at);
      }
      case Fact.WriteChanged(var write) -> tables.writes.change(change, write);
      case Fact.WriteMoved move -> tables.writes.move(change, move);
      case Fact.WriteForgotten(var id) -> {
        tables.writes.forget(change, id);
        if (!tables.live.containsKey(id.workflow())) {
          tables.settledLate.add(id.workflow());
        }
      }
      case Fact.OlderKeysEnded ended -> change.put(Keys.OLDER_KEYS_ENDED, ended);
      case Fact.OlderResumesEnded ended -> change.put(Keys.OLDER_RESUMES_ENDED, ended);
      case Fact.Allowed allowed -> change.put(Keys.ALLOWED, allowed);
      case Fact.Refills refills when refills.fullAt().isEmpty() ->
          change.delete(Keys.refills(refills));
      case Fact.Refills refills -> change.put(Keys.refills(refills), refills);
      case Fact.PostscriptsAdded more -> addPostscripts(more, false);
      case Fact.PostscriptsKept(var key, var nonce, var all) ->
          addPostscripts(new Fact.PostscriptsAdded(key, nonce, all), true);
      case Fact.KeyChanged(var key) -> store(key);
      case Fact.LockChanged(var ticket) -> change.put(Keys.ticket(ticket.bid()), ticket);
      case Fact.LockLeft(var bid) -> change.delete(Keys.ticket(bid));
      case Fact.Acted(var act) -> acts.add(act);
      case Fact.FiringChanged(var firing) -> store(firing);
      case Fact.KeyFreed(var id) -> {
        change.delete(Keys.openKey(id));
        change.delete(Keys.appliedKey(id));
      }
    }
  }

  private void dropEarlier(WorkflowKey key) throws RocksDBException {
    // The leader has expired this id, but this replica may not have. If it kept the old ending in
    // its queue, that would expire later and take the new workflow's id with it.
    Ending earlier = tables.database.getRare(Keys.id(key), Ending.class);
    if (earlier != null) {
      Summary row = tables.database.get(Keys.ending(earlier.number()), Summary.class);
      Expiry.dropHistory(tables, change, requireNonNull(row));
      Expiry.dropId(change, key, earlier.number());
    }
  }

  private void giveUp(WorkflowKey key) throws RocksDBException {
    Live live = tables.live.get(key);
    if (live != null) {
      live.history.drop(change, live.last().progress().committed());
      change.delete(Keys.postscripts(key, live.history.startedAt()));
      deleteLiveRows(key);
      left.add(key);
    }
  }

  private void start(Submission submission) throws RocksDBException {
    WorkflowKey key = submission.key();
    giveUp(key);
    dropEarlier(key);
    programs.add(submission.program());
    tables.users.add(change, submission, submission.startedAt());
    if (undated.remove(submission.program())) {
      tables.programs.logged(change, submission.program(), programs, submission.startedAt());
    }
    started.put(key, submission);
    begin(key, submission.startedAt());
    put(key, Keys.SUBMISSION_SLOT, submission);
  }

  private void begin(WorkflowKey key, long startedAt) {
    begun.put(
        key,
        tables.database.format >= Formats.FOURTH
            ? HistoryInFiles.begin(tables, startedAt)
            : new HistoryInRows(tables.database, key, startedAt));
  }

  private void advance(Fact.Advanced fact) throws RocksDBException {
    WorkflowKey key = fact.key();
    Fact.Advanced before = advanced.put(key, fact);
    invariant(before == null || !before.progress().status().isEnded(), "a workflow ends once", key);
    if (fact.progress().status().isEnded()) {
      end(fact);
    } else if (!begun.containsKey(key) && !tables.live.containsKey(key)) {
      begin(key, fact.startedAt()); // Only a bug logs this. To refuse it would stop every replica.
    }
  }

  private void takeId(Summary row, String request) throws RocksDBException {
    long number = nextEnding++;
    change.put(
        Keys.id(row.key()),
        new Ending(number, request, row.status(), row.committed(), row.startedAt(), row.endedAt()));
    endings.put(number, row);
  }

  private @Nullable Caption caption(WorkflowKey key) {
    Submission fresh = started.get(key);
    if (fresh != null) {
      return Caption.of(fresh);
    }
    Live live = tables.live.get(key);
    return live == null ? null : live.caption;
  }

  private void end(Fact.Advanced fact) throws RocksDBException {
    WorkflowKey key = fact.key();
    deleteLiveRows(key);
    put(key, Keys.END_SLOT, fact.progress());
    Summary row = tables.labels.add(change, Summary.of(fact).with(caption(key)));
    takeId(row, fact.progress().request());
    if (row.status() == Status.FAILED) {
      Submission submission = started.containsKey(key) ? started.get(key) : tables.submission(key);
      Programs.keep(change, requireNonNull(submission).program(), row.endedAt());
      tables.users.add(change, submission, row.endedAt());
    }
    for (Key listed : Keys.rows(row)) {
      change.put(listed, row);
    }
  }

  private void addPostscripts(Fact.PostscriptsAdded more, boolean replacing)
      throws RocksDBException {
    WorkflowKey key = more.key();
    Submission its = started.containsKey(key) ? started.get(key) : tables.submission(key);
    if (its == null || !its.nonce().equals(more.nonce())) {
      return;
    }
    if (begun.getOrDefault(key, tables.histories.inHeap(key)) instanceof HistoryInFiles inFiles) {
      inFiles.mayHavePostscripts = true;
    }
    List<Postscript> stored = started.containsKey(key) ? List.of() : tables.postscripts(key);
    List<Postscript> all =
        replacing
            ? more.added()
            : Postscript.join(postscripts.getOrDefault(key, stored), more.added());
    postscripts.put(key, all);
    change.put(
        Keys.postscripts(key, its.startedAt()), new Fact.PostscriptsAdded(key, more.nonce(), all));
  }

  private void store(Firing firing) throws RocksDBException {
    WorkflowKey alert = firing.alert();
    change.put(Keys.firing(alert), firing);
    change.put(
        Keys.firingExpiry(firing.expiresAt(), alert),
        new Expiry.FiringDue(firing.expiresAt(), alert));
    if (firing.holdsDelivery()) {
      change.put(Keys.deferred(alert), alert);
    } else {
      change.delete(Keys.deferred(alert));
    }
  }

  private void store(SharedKey key) throws RocksDBException {
    if (key.receipt() == null) {
      change.delete(Keys.appliedKey(key.id()));
      change.put(Keys.openKey(key.id()), key);
    } else {
      change.delete(Keys.openKey(key.id()));
      change.put(Keys.appliedKey(key.id()), key);
      change.put(Keys.keyExpiry(key.forgottenAt(), key.id()), new Expiry.Due(key));
    }
  }

  /** It comes last, since a large result is logged after its workflow's ending. */
  private void queueEndings() throws RocksDBException {
    for (Map.Entry<Long, Summary> each : endings.entrySet()) {
      Summary row = each.getValue();
      Extent contents =
          advanced.containsKey(row.key()) && history(row.key()) instanceof HistoryInFiles inFiles
              ? tables.files.append(Slice.of(inFiles.contents().encode()))
              : null;
      change.put(Keys.ending(each.getKey()), row.withContents(contents));
    }
  }

  private void commit() throws RocksDBException {
    queueEndings();
    if (acts.isEmpty()) {
      change.commit();
    } else {
      var table = new ActTable(tables.database);
      table.add(change, acts);
      change.commit();
      table.trim(acts);
    }
    tables.marks = new Marks(tables.marks.ids(), firstWithHistory, nextEnding);
    tables.remit = remit;
    left.forEach(tables.live::remove);
    for (Fact.Advanced last : advanced.values()) {
      Live known = tables.live.get(last.key());
      if (last.progress().status().isEnded()) {
        tables.histories.onEnded(last.key(), history(last.key()));
        tables.live.remove(last.key());
      } else if (known != null) {
        known.advance(last);
      } else {
        tables.live.put(
            last.key(), new Live(last, history(last.key()), caption(last.key()), false));
      }
    }
  }

  private void deleteLiveRows(WorkflowKey key) throws RocksDBException {
    Live live = tables.live.get(key);
    if (live != null && live.hasRows) {
      change.delete(Keys.live(key));
      change.delete(Keys.contents(key));
      change.delete(Keys.caption(key));
    }
  }

  private void put(WorkflowKey key, int slot, Object record) throws RocksDBException {
    history(key).put(change, slot, Slice.of(Codec.encode(record, tables.database.format)), false);
  }

  private StoredHistory history(WorkflowKey key) {
    StoredHistory fresh = begun.get(key);
    Live live = fresh == null ? tables.live.get(key) : null;
    invariant(fresh != null || live != null, "only a live workflow changes", key);
    return fresh != null ? fresh : requireNonNull(live).history;
  }
}
