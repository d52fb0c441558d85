package dev.forkline.store.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.LockBid;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.store.history.HistoryFiles;
import dev.forkline.store.listing.Cursor;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Summary;
import dev.forkline.store.rocks.Family;
import dev.forkline.store.rocks.Key;
import java.util.zip.CRC32C;

/**
 * The stored layout. Values other than pieces, contents and counts are {@code Codec} records. A
 * workflow that began in the fourth format has its slots and pieces in {@link HistoryFiles}
 * instead.
 *
 * <pre>
 * OPEN     l workflow                           Fact.Advanced of a live workflow
 *          j workflow                           its Contents, if its history is in files
 *          b workflow                           its Caption
 *          w write                              Write
 *          v write                              Fact.WriteMoved, if it has moved since
 *          k key                                SharedKey without a receipt
 *          d alert                              WorkflowKey, while its Firing holds a delivery
 *          t workflow nonce                     LockTicket
 *          u digest                             Programs.Use
 *          z digest namespace                   ProgramUsers.User
 *          m                                    Marks
 *          a                                    Fact.Allowed
 *          n                                    Fact.OlderKeysEnded
 *          g                                    Fact.RemitChanged
 *          c                                    Fact.OlderResumesEnded
 *          o                                    left by release 0.2, and never read
 *          r namespace tool                     Fact.Refills
 *          q [namespace kind]                   how many Acts it has, in four bytes
 * INDEX    a -time id                           Act, like the next two: see ActTable
 *          b namespace kind -time id
 *          c sender -time id
 *          p digest                             Program
 *          i workflow                           Ending
 *          e number                             Summary, in the order of ending
 *          s namespace runbook status -start id Summary; once more with an empty runbook
 *          t label sum namespace status -start id  nothing; the sum is that of the value
 *          k key                                SharedKey with a receipt
 *          x expiry key                         Expiry.Due
 *          f alert                              Firing
 *          y expiry alert                       Expiry.FiringDue
 * HISTORY  h start workflow slot                Submission, last Progress, then each StepRecord
 *          h start workflow POSTSCRIPTS         one Fact.PostscriptsAdded with them all
 *          h start workflow PIECES value number the bytes of a ValuePiece
 * </pre>
 */
public final class Keys {
  public static final int SUBMISSION_SLOT = 0;
  public static final int END_SLOT = 1;
  public static final int FIRST_STEP_SLOT = 2;
  static final int POSTSCRIPTS_SLOT = Integer.MAX_VALUE - 1;
  static final int PIECES_SLOT = Integer.MAX_VALUE;

  static final Key ALL_LIVE = new Key(Family.OPEN, 'l');
  static final Key ALL_WRITES = new Key(Family.OPEN, 'w');
  static final Key ALL_MOVES = new Key(Family.OPEN, 'v');
  public static final Key ALL_OPEN_KEYS = new Key(Family.OPEN, 'k');
  public static final Key ALL_TICKETS = new Key(Family.OPEN, 't');
  public static final Key ALLOWED = new Key(Family.OPEN, 'a');
  public static final Key OLDER_KEYS_ENDED = new Key(Family.OPEN, 'n');
  public static final Key OLDER_RESUMES_ENDED = new Key(Family.OPEN, 'c');
  public static final Key REMIT = new Key(Family.OPEN, 'g');
  public static final Key ALL_FIRINGS = new Key(Family.INDEX, 'f');
  public static final Key ALL_DEFERRED = new Key(Family.OPEN, 'd');
  public static final Key ALL_REFILLS = new Key(Family.OPEN, 'r');
  static final Key ALL_USES = new Key(Family.OPEN, 'u');
  static final Key ALL_USERS = new Key(Family.OPEN, 'z');
  static final Key MARKS = new Key(Family.OPEN, 'm');
  static final Key ALL_ENDINGS = new Key(Family.INDEX, 'e');
  public static final Key ALL_APPLIED_KEYS = new Key(Family.INDEX, 'k');
  public static final Key ALL_PROGRAMS = new Key(Family.INDEX, 'p');
  static final Key ALL_ROWS = new Key(Family.INDEX, 's');
  public static final Key ALL_KEY_EXPIRIES = new Key(Family.INDEX, 'x');
  public static final Key ALL_FIRING_EXPIRIES = new Key(Family.INDEX, 'y');
  public static final Key ALL_HISTORY = new Key(Family.HISTORY, 'h');

  private Keys() {}

  public static Key live(WorkflowKey workflow) {
    return ALL_LIVE.and(workflow);
  }

  public static Key contents(WorkflowKey workflow) {
    return new Key(Family.OPEN, 'j').and(workflow);
  }

  public static Key caption(WorkflowKey workflow) {
    return new Key(Family.OPEN, 'b').and(workflow);
  }

  static Key write(WriteId id) {
    return of(ALL_WRITES, id);
  }

  static Key move(WriteId id) {
    return of(ALL_MOVES, id);
  }

  private static Key of(Key table, WriteId id) {
    return table.and(id.workflow()).and(id.nonce()).and(id.step()).and(id.item());
  }

  public static Key ticket(LockBid bid) {
    return ALL_TICKETS.and(bid.workflow()).and(bid.nonce());
  }

  public static Key openKey(KeyId id) {
    return ALL_OPEN_KEYS.and(id);
  }

  public static Key refills(Fact.Refills fact) {
    return ALL_REFILLS.and(fact.namespace()).and(fact.tool());
  }

  public static Key program(String digest) {
    return ALL_PROGRAMS.and(digest);
  }

  static Key use(String digest) {
    return ALL_USES.and(digest);
  }

  static Key users(String digest) {
    return ALL_USERS.and(digest);
  }

  public static Key id(WorkflowKey workflow) {
    return new Key(Family.INDEX, 'i').and(workflow);
  }

  public static Key ending(long number) {
    return ALL_ENDINGS.and(number);
  }

  static Key listing(String namespace, String runbook, Status status) {
    return ALL_ROWS.and(namespace).and(runbook).and(status.name());
  }

  /** What the lists of one label start with. Another value may have the same. */
  public static Key labelled(String name, String value) {
    var sum = new CRC32C();
    sum.update(value.getBytes(UTF_8));
    return new Key(Family.INDEX, 't').and(name).and(sum.getValue());
  }

  static Key labelled(String name, String value, String namespace, Status status) {
    return labelled(name, value).and(namespace).and(status.name());
  }

  static Key row(Key listing, Cursor place) {
    return listing.and(Long.MAX_VALUE - place.startedAt()).and(place.id());
  }

  static Key pageStart(Key listing, Query query) {
    Cursor after = query.after();
    return after != null && after.startedAt() < query.before()
        ? row(listing, after).end()
        : row(listing, new Cursor(query.before() - 1, ""));
  }

  static Key pageEnd(Key listing, Query query) {
    return row(listing, new Cursor(Math.max(query.since(), 0) - 1, ""));
  }

  /** An ended workflow's row among all runbooks, and its row under its own. */
  public static Key[] rows(Summary ended) {
    String namespace = ended.key().namespace();
    return new Key[] {
      row(listing(namespace, "", ended.status()), ended.cursor()),
      row(listing(namespace, ended.runbook(), ended.status()), ended.cursor())
    };
  }

  public static Key appliedKey(KeyId id) {
    return ALL_APPLIED_KEYS.and(id);
  }

  public static Key keyExpiry(long expiresAt, KeyId id) {
    return ALL_KEY_EXPIRIES.and(expiresAt).and(id);
  }

  public static Key firing(WorkflowKey alert) {
    return ALL_FIRINGS.and(alert);
  }

  public static Key deferred(WorkflowKey alert) {
    return ALL_DEFERRED.and(alert);
  }

  public static Key firingExpiry(long expiresAt, WorkflowKey alert) {
    return ALL_FIRING_EXPIRIES.and(expiresAt).and(alert);
  }

  public static Key postscripts(WorkflowKey workflow, long startedAt) {
    return history(workflow, startedAt).and(POSTSCRIPTS_SLOT);
  }

  /** What a workflow's slots start with. The start time tells it from an earlier one of its id. */
  public static Key history(WorkflowKey workflow, long startedAt) {
    return ALL_HISTORY.and(startedAt).and(workflow);
  }
}
