package dev.forkline.core.shard.requests;

import static dev.forkline.core.shard.requests.ClientRequests.conflict;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.progress.ProgressLog;
import dev.forkline.core.shard.progress.ResumeIds;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.workflow.Run;
import dev.forkline.core.shard.workflow.Runs;
import dev.forkline.core.state.KeptSignal;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import org.jspecify.annotations.Nullable;

/**
 * Judges a signal. No workflow knows whether it has been resumed, so one that may have been passes
 * the signal on to the id that its resume would have, with the answer to give if there is none.
 */
record Signalling(Context context, Runs runs) {
  /** Far more than two clocks differ by, and less than lies between two uses of one id. */
  private static final long CLOCK_SLACK_MILLIS = 600_000;

  Reply judge(Request.Signal signal, @Nullable Progress progress) {
    WorkflowKey key = signal.key();
    Run run = runs.get(key);
    Submission submission = run != null ? run.prefix().submission() : context.store.submission(key);
    Request.Signal.Passed passed = signal.passed();
    if (passed != null && (progress == null || !mayResume(submission, passed))) {
      return passed.otherwise();
    }
    Reply own = progress == null ? Watchers.notFound(key) : take(signal, progress, submission);
    if (progress != null && progress.status() != Status.FAILED) {
      return own;
    }
    // A resume can outlive its run's history, and even its id.
    String next = submission != null ? ResumeIds.next(submission) : ResumeIds.likelyNext(key.id());
    var from =
        new Request.Signal.Passed(
            key.id(),
            submission == null ? 0 : submission.startedAt(),
            own instanceof Reply.Refused refusal ? refusal : null);
    return new Reply.Elsewhere(signal.passedTo(next, from), null);
  }

  private static boolean mayResume(@Nullable Submission it, Request.Signal.Passed earlier) {
    return it == null
        || (earlier.from().equals(it.resumedFrom())
            && it.startedAt() + CLOCK_SLACK_MILLIS > earlier.startedAt());
  }

  private Reply take(Request.Signal signal, Progress progress, @Nullable Submission submission) {
    KeptSignal first = progress.signalFor(signal.step());
    if (first != null) {
      return first.digest().equals(signal.digest())
          ? new Reply.Signalled()
          : conflict("This step has had a different signal.");
    }
    boolean ended = progress.status().isEnded();
    Runbook runbook = Runbooks.of(signal.key(), submission, context, runs);
    // A deposed leader's store may have its successor's workflows. No answer of its will leave.
    ProgressLog log = runs.progressLog(signal.key());
    if (runbook == null || (log == null && !ended)) {
      return ended
          ? tooLate()
          : new Reply.Refused(Reply.Cause.OVERLOADED, "Its runbook cannot be read just now.");
    }
    Step step = runbook.signal(signal.step());
    if (step == null) {
      return new Reply.Refused(Reply.Cause.NOT_FOUND, "Its runbook has no signal of this name.");
    }
    if (ended || step.index() < progress.nextStep()) {
      return tooLate();
    }
    long kept = progress.allSignals().stream().mapToLong(KeptSignal::bytes).sum();
    if (step.index() > progress.nextStep()
        && kept + signal.body().size() > Limits.MAX_EARLY_SIGNAL_BYTES) {
      return new Reply.Refused(
          Reply.Cause.OVERLOADED,
          "A workflow keeps at most 8 MiB of signals ahead of their steps.");
    }
    requireNonNull(log)
        .addSignal(new KeptSignal(step.id(), step.index(), signal.digest(), signal.body()));
    return new Reply.Signalled();
  }

  private static Reply tooLate() {
    return conflict("This step no longer waits for a signal.");
  }
}
