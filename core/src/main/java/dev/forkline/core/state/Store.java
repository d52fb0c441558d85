package dev.forkline.core.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's committed state. It may be read while a batch is applied on another thread.
 *
 * <p>A store may drop an ended workflow's submission and steps at any time, its progress from 24
 * hours after it ended, a shared key from {@link SharedKey#forgottenAt}, and a firing once it has
 * expired. It drops nothing else.
 *
 * <p>A value in a workflow's records may be a stand-in, whose text {@link #piece} gives.
 */
public interface Store {
  /** Stores a committed batch, all or nothing. */
  void apply(Batch batch);

  /** The workflows that have not ended, in a repeatable order. */
  List<WorkflowKey> live();

  @Nullable Progress progress(WorkflowKey key);

  @Nullable Submission submission(WorkflowKey key);

  /** The steps from {@code from} up to, but without, {@code to}; fewer if the history has gone. */
  default List<StepRecord> steps(WorkflowKey key, int from, int to) {
    var steps = new ArrayList<StepRecord>();
    eachStep(key, from, to, steps::add);
    return steps;
  }

  /** The same steps, of which it holds only one at a time. */
  void eachStep(WorkflowKey key, int from, int to, Consumer<StepRecord> reader);

  /** Oldest first. They go with the history. */
  List<Postscript> postscripts(WorkflowKey key);

  /** Null unless a {@link Fact.ValueLogged} has given it. */
  byte @Nullable [] piece(ValuePiece piece);

  @Nullable Program program(String digest);

  /**
   * Every write that is not forgotten, in a repeatable order. Of large arguments it gives only the
   * size, since together they could fill the heap.
   */
  List<Write> writes();

  /** With its arguments; null once the write is forgotten. */
  Write.@Nullable Order order(WriteId write);

  @Nullable SharedKey key(KeyId id);

  /** The keys without a receipt, in a repeatable order. */
  List<SharedKey> openKeys();

  /** Who holds or waits for each lock, in a repeatable order. */
  List<LockTicket> lockTickets();

  /** Those with one. It can take long. */
  void eachAppliedKey(Consumer<SharedKey> reader);

  /** Whether it has had a {@link Fact.OlderKeysEnded}. */
  boolean haveOlderKeysEnded();

  /** Whether it has had a {@link Fact.OlderResumesEnded}. */
  boolean haveOlderResumesEnded();

  /** The latest firing of the alert whose fingerprint is this key's id. */
  @Nullable Firing firing(WorkflowKey alert);

  /** The alerts whose firings hold a delivery, in a repeatable order. */
  List<WorkflowKey> deferredAlerts();

  /** Those of the last {@link Fact.Allowed}. */
  List<Allowance> allowances();

  /** Each tool's last {@link Fact.Refills} that names a bucket, in a repeatable order. */
  List<Fact.Refills> refills();

  /** That of the last {@link Fact.RemitChanged}, or {@link Remit.Serving#FIRST}. */
  Remit remit();

  /** The first whose numbers are {@code from} or more, in the order in which they ended. */
  List<EndedWorkflow> endings(long from, int limit);

  /** The progress that ended a workflow, with its result. It goes with the history. */
  @Nullable Progress end(WorkflowKey key);

  /**
   * For a reader that has missed a part of this history. It returns only if the store has a record
   * of dropping that. Otherwise the store is damaged, and throws.
   */
  void requireExpired(EndedWorkflow ended);

  /** The first keys with a receipt that follow {@code after}, in some fixed order. */
  List<KeyId> appliedKeys(@Nullable KeyId after, int limit);

  /** The first alerts with a firing that follow {@code after}, in some fixed order. */
  List<WorkflowKey> alerts(@Nullable WorkflowKey after, int limit);
}
