package dev.forkline.core.shard.workflow;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import dev.forkline.core.shard.progress.ProgressLog;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Progress.OwedNotice;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Undoing;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a live workflow does besides its steps, whether it runs or is parked: it is stopped, tells
 * of its doubts and approvals, and ends.
 *
 * <pre>
 * steps -> [undos] -> [on_failure] -> [on_end] -> ended
 * </pre>
 *
 * Its state is all in the workflow's progress, so any leader goes on from there. These always hold:
 *
 * <ul>
 *   <li>A stop halts the writes in the move that logs it, and nothing overrules a plain cancel.
 *   <li>The batch that logs a notice's cause also logs the notice: as a write or, while that is
 *       being worked out, as owed. One is owed at most.
 *   <li>Once the notice of a failure or of the end is owed, no step is taken.
 *   <li>It ends once.
 * </ul>
 */
public final class Lifecycle {
  static final String DEADLINE_PASSED = "its deadline passed";

  /** The workflow's own part: a {@link Run}, or a {@link ParkedRun}, which takes no step. */
  interface Stepper {
    void wake();

    default void endTurn() {}

    /** Returns false if it undoes nothing. */
    default boolean beginsUndoing(Undoing.@Nullable Failure cause) {
      return false;
    }

    /** Logs the end. Its notices have been sent. */
    void close(Status status, @Nullable Json output, @Nullable String error);
  }

  private final RunParts parts;
  private final WorkflowKey key;
  private final ProgressLog log;
  private final Notifier notices;
  private final Stepper stepper;

  /** The doubts of this turn that have had their notice, and the last one before it. */
  private final List<Doubt> noticed = new ArrayList<>(0);

  /** An inherited notice may have been owed in a backup too, and sent by its cluster. */
  private boolean owedHere;

  Lifecycle(RunParts parts, WorkflowKey key, ProgressLog log, Notifier notices, Stepper stepper) {
    this.parts = parts;
    this.key = key;
    this.log = log;
    this.notices = notices;
    this.stepper = stepper;
    for (ShownDoubt shown : progress().doubts()) {
      noticed.add(shown.ofWrite());
    }
  }

  ProgressLog progressLog() {
    return log;
  }

  private Progress progress() {
    return log.progress();
  }

  boolean isEnded() {
    return progress().status().isEnded();
  }

  /** Whether nothing is left of it but its notices. */
  boolean isOver() {
    OwedNotice owed = progress().owedNotice();
    return isEnded() || (owed != null && owed.ofFailure());
  }

  boolean isUndoing() {
    return progress().undoing() != null;
  }

  /**
   * Releases no further step's write. The workflow ends once those already released are settled.
   *
   * @param by null for its deadline, which a later cancel outranks, since that stops the notices
   *     too
   */
  public void stop(@Nullable String by, boolean undo) {
    if (!isEnded() && !progress().wasCancelledPlainly()) {
      log.stop(by, undo);
      parts.writes().halt(key, progress());
      stepper.wake();
    }
  }

  /** Stops it if that is due. Returns whether the deadline is still to be watched. */
  boolean heedDeadline(long deadline) {
    boolean binds = progress().stop() == null && !isUndoing();
    if (binds && parts.context().now() >= deadline) {
      stop(null, false);
      return false;
    }
    return binds;
  }

  /**
   * Sends {@code on_doubt}, once for each doubt. Returns false if the doubt must not be logged yet,
   * since a new leader would take it for told.
   */
  boolean noticeDoubt(String step, Doubt doubt, boolean mayOwe) {
    boolean told =
        noticed.stream()
            .anyMatch(it -> it.write().equals(doubt.write()) && it.attempt() == doubt.attempt());
    if (told || log.remembers(doubt) || progress().silences(step)) {
      return true;
    }
    // A doubt about its own write arose in this cluster, so the notice is new even after a restore.
    boolean own = doubt.write().workflow().equals(key);
    var news = new OwedNotice(false, step, doubt.reason(), own || log.isCleared());
    if (progress().owedNotice() != null || !(mayOwe || notices.isReady(news))) {
      return false;
    }
    noticed.removeIf(it -> it.write().equals(doubt.write()));
    noticed.add(doubt);
    sendOrOwe(news);
    return true;
  }

  /** Sends an approval's {@code notify}. Returns false if it must not be shown to wait yet. */
  boolean noticeApproval(String step) {
    var news = OwedNotice.ofApproval(step, log.isCleared());
    if (!notices.isWanted(news)) {
      return true;
    }
    if (progress().owedNotice() != null) {
      return false;
    }
    sendOrOwe(news);
    return true;
  }

  void onTurnEnded() {
    while (noticed.size() > 1) {
      noticed.removeFirst();
    }
  }

  /** Returns false if the notice is owed instead. The workflow is then woken to settle it. */
  private boolean sendOrOwe(OwedNotice news) {
    invariant(progress().owedNotice() == null, "one notice is owed at most", key);
    boolean ready = notices.isReady(news);
    if (ready) {
      notices.send(news, news.cleared());
    } else {
      owedHere = true;
      log.owe(news);
    }
    return ready;
  }

  private void pay(OwedNotice news) {
    notices.send(news, log.isCleared() || (owedHere && news.cleared()));
    log.owe(null);
  }

  /**
   * Sends the notice that is owed, and does what waited for it. Returns whether steps may follow.
   */
  boolean settleOwedNotice() {
    OwedNotice owed = progress().owedNotice();
    if (owed == null) {
      return true;
    }
    if (owed.ending() != null) {
      endAsOwed(owed, owed.ending());
      return false;
    }
    if (progress().silences(owed.step())) {
      log.owe(null);
      notices.giveBack();
    } else if (notices.isReady(owed)) {
      pay(owed);
    } else {
      return false;
    }
    if (owed.ofFailure()) {
      endFailed(owed.step(), owed.reason());
    }
    return !isOver();
  }

  /** Whether {@link #fail} would leave no notice owed. */
  boolean isReadyToFail(String step, String error) {
    return progress().wasCancelled() || notices.isReady(newsOfFailure(step, error));
  }

  OwedNotice newsOfFailure(String step, String error) {
    return new OwedNotice(true, step, error, log.isCleared());
  }

  void fail(String step, String error) {
    if (!stepper.beginsUndoing(new Undoing.Failure(step, error))) {
      failWithoutUndoing(step, error);
    }
  }

  void failWithoutUndoing(String step, String error) {
    payEarlierNotice();
    if (sendOrOwe(newsOfFailure(step, error))) {
      endFailed(step, error);
    } else {
      stepper.endTurn();
    }
  }

  private void payEarlierNotice() {
    OwedNotice earlier = progress().owedNotice();
    if (earlier != null) {
      pay(earlier);
    }
  }

  void endCancelled() {
    if (!progress().asksUndo() || !stepper.beginsUndoing(null)) {
      end(Status.CANCELLED, null, log.whyLockWasLost(), "");
    }
  }

  /** {@code shortfall} says why some writes were not undone. */
  void endUndone(@Nullable String shortfall) {
    payEarlierNotice();
    Undoing.Failure cause = requireNonNull(progress().undoing()).cause();
    if (cause == null) {
      end(Status.CANCELLED, null, shortfall, "");
      return;
    }
    String error = cause.reason() + (shortfall == null ? "" : "; " + shortfall);
    if (progress().wasCancelled()) {
      endFailed(cause.step(), error);
    } else {
      failWithoutUndoing(cause.step(), error);
    }
  }

  private void endFailed(String step, String error) {
    if (progress().wasCancelled() && !isUndoing()) {
      endCancelled();
    } else {
      end(statusOfFailure(), null, error + log.caveat(), step);
    }
  }

  /** A cancel outranks a failure, unless it only asked for the undoing that has begun. */
  Status statusOfFailure() {
    boolean cancelled = isUndoing() ? progress().wasCancelledPlainly() : progress().wasCancelled();
    return cancelled ? Status.CANCELLED : Status.FAILED;
  }

  private void endAsOwed(OwedNotice owed, Status ending) {
    if (ending == Status.FAILED && progress().wasCancelled() && !isUndoing()) {
      log.owe(null);
      endCancelled();
    } else {
      Status status = progress().wasCancelledPlainly() ? Status.CANCELLED : ending;
      end(status, null, Strings.emptyToNull(owed.reason()), owed.step());
    }
  }

  /** Sends {@code on_end} and closes the workflow. If the notice is not ready, both wait. */
  void end(Status status, @Nullable Json output, @Nullable String error, String failedStep) {
    invariant(!isEnded(), "a workflow ends once", key);
    var news = OwedNotice.ofEnd(status, failedStep, error, log.isCleared());
    if (notices.isWanted(news)) {
      if (!notices.isReady(news)) {
        // A completion follows from its steps, so any leader comes to it again.
        if (status != Status.COMPLETED && !news.equals(progress().owedNotice())) {
          stepper.endTurn();
          log.owe(news);
        }
        return;
      }
      pay(news);
    }
    stepper.close(status, output, error);
  }
}
