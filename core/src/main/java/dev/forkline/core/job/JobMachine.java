package dev.forkline.core.job;

import static dev.forkline.core.job.JobRequest.CANCEL;
import static dev.forkline.core.job.JobRequest.FETCH;
import static dev.forkline.core.job.JobRequest.POLL;
import static dev.forkline.core.job.JobRequest.SUBMIT;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.tool.Job;
import dev.forkline.runbook.tool.Tool;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a read that is a job. It has no clock, thread or socket.
 *
 * <pre>
 * SUBMIT --an id--> POLL --done--> FETCH --result--> over
 * SUBMIT, POLL --the result, or a failure--> over
 * POLL --given up, and a cancel beside the polls is accepted--> over
 * any request --passing trouble--> the same request, unless that could start a second job
 * </pre>
 *
 * The outcome frees the call's place at its tool, so it is reported only once the job is over, its
 * time is up, or nothing more can be learned of it.
 */
public final class JobMachine {
  public static final long NEVER = Long.MAX_VALUE;

  /** After the time-out, a leader waits a little longer than this before it frees the place. */
  private static final long LAST_CANCEL_MILLIS = 1_000;

  /** For so long after the time-out, a job is still cancelled when the chance comes. */
  private static final long LINGER_MILLIS = 30_000;

  private static final long MIN_PAUSE_MILLIS = 250;
  private static final long MAX_PAUSE_MILLIS = 5_000;
  private static final long MAX_POLL_MILLIS = 30_000;

  /** Does the machine's I/O. Neither call may come back into the machine at once. */
  public interface Shell {
    /** No byte may leave after {@code sendBy}. The news must come by {@code timeoutAt}. */
    void send(JobRequest request, long sendBy, long timeoutAt);

    /** Called once. */
    void report(Outcome outcome);
  }

  private final Shell shell;
  private final Job job;
  private final long timeoutMillis;
  private final long startedAt;
  private final long timeoutAt;

  /** The request that is open or due, beside any cancel. Null once none would tell us anything. */
  private @Nullable JobRequest stage = SUBMIT;

  private long stageAt = NEVER;
  private Cancelling cancel;
  private long cancelAt = NEVER;
  private long askedToWaitUntil;
  private int troubles;
  private String lastTrouble = "";
  private boolean mayExist;

  /** What to report, once the job has been given up. */
  private @Nullable Outcome verdict;

  private boolean timedOut;
  private boolean reported;
  private boolean over;

  private enum Cancelling {
    IMPOSSIBLE,
    POSSIBLE,
    BEGUN
  }

  public JobMachine(Tool tool, Shell shell, long now) {
    this.shell = shell;
    job = requireNonNull(tool.endpoint().job());
    timeoutMillis = tool.timeoutMillis();
    startedAt = now;
    timeoutAt = now + timeoutMillis;
    cancel = job.cancel() == null ? Cancelling.IMPOSSIBLE : Cancelling.POSSIBLE;
  }

  /** Submits the job, unless {@code deadline} passes first. */
  public void start(long deadline) {
    submit(Math.min(deadline, timeoutAt));
  }

  /** Nobody wants the result. {@code outcome} is reported in its place. */
  public void stop(Outcome outcome, long now) {
    giveUp(outcome);
    advance(now);
  }

  public void heard(JobRequest request, JobNews news, long now) {
    if (over) {
      return;
    }
    switch (news) {
      case JobNews.Over(Outcome outcome) -> end(outcome);
      case JobNews.Ready() -> next(FETCH, now);
      case JobNews.Running() -> next(POLL, now + pauseMillis(now));
      case JobNews.Trouble(Outcome why) when request == CANCEL -> onCancelFailed(why, now);
      case JobNews.Trouble(Outcome why) when request == SUBMIT -> onSubmitFailed(why, now);
      case JobNews.Trouble(Outcome why) -> onFailed(why, now);
    }
    advance(now);
  }

  /** Due at {@link #nextWakeAt}, and harmless at any other time. */
  public void timePassed(long now) {
    advance(now);
  }

  public long nextWakeAt() {
    if (over) {
      return NEVER;
    }
    long limit = timeoutAt + (!timedOut ? 0 : reported ? LINGER_MILLIS : LAST_CANCEL_MILLIS);
    return Math.min(limit, nextRequestAt());
  }

  public long nextRequestAt() {
    return Math.min(stageAt, cancelAt);
  }

  private void next(JobRequest request, long at) {
    stage = request;
    stageAt = at;
    troubles = 0;
    lastTrouble = "";
  }

  private void onSubmitFailed(Outcome why, long now) {
    mayExist |= why instanceof Outcome.Unknown;
    // A 409 may say that the tool is still working on the earlier submit.
    boolean refused = why instanceof Outcome.Rejected rejected && !rejected.conflict();
    if (mayExist && job.deduplicates() && !refused && !timedOut) {
      stageAt = retryAt(why, now);
    } else {
      end(why);
    }
  }

  private void onFailed(Outcome why, long now) {
    if (!(why instanceof Outcome.Rejected)) {
      stageAt = retryAt(why, now);
    } else if (stage == FETCH) {
      end(why);
    } else {
      giveUp(why);
      stage = null;
    }
  }

  private void onCancelFailed(Outcome why, long now) {
    if (why instanceof Outcome.Rejected) {
      // It may have ended just now, or we may lack the right. The polls will tell.
      cancel = Cancelling.IMPOSSIBLE;
    } else {
      cancelAt = retryAt(why, now);
    }
  }

  private void giveUp(Outcome outcome) {
    if (verdict == null) {
      verdict = outcome;
      troubles = 0;
    }
  }

  private void advance(long now) {
    if (!over && !timedOut && now >= timeoutAt) {
      timedOut = true;
      String why = "the job did not finish within " + timeoutMillis + " ms" + lastTrouble;
      giveUp(new Outcome.Unknown(why, Math.max(0, askedToWaitUntil - now)));
    }
    if (!over && verdict != null) {
      windUp(verdict, now);
    }
    if (!over && now >= cancelAt) {
      sendCancel(now);
    }
    if (!over && now >= stageAt) {
      stageAt = NEVER;
      sendStage(requireNonNull(stage), now);
    }
  }

  private void windUp(Outcome outcome, long now) {
    boolean mayRun = stage != SUBMIT && stage != FETCH;
    if (mayRun && cancel == Cancelling.POSSIBLE) {
      cancel = Cancelling.BEGUN;
      sendCancel(now); // At once: a worker that wakes from a pause may be past every limit below.
    }
    if (timedOut) {
      stageAt = NEVER;
    }
    boolean helpless = mayRun && cancel == Cancelling.IMPOSSIBLE && (stage == null || timedOut);
    boolean finished = stage == FETCH && (stageAt != NEVER || timedOut);
    if (helpless || finished || now >= timeoutAt + LINGER_MILLIS) {
      end(outcome);
    } else if (timedOut && (stage == SUBMIT || now >= timeoutAt + LAST_CANCEL_MILLIS)) {
      report(outcome);
    }
  }

  private void sendCancel(long now) {
    cancelAt = NEVER;
    shell.send(CANCEL, NEVER, now + pollMillis());
  }

  private void sendStage(JobRequest request, long now) {
    if (request == SUBMIT) {
      submit(timeoutAt);
    } else {
      shell.send(request, NEVER, request == POLL ? now + pollMillis() : timeoutAt);
    }
  }

  /** Its reply is awaited past the time-out, since only that can name the job to cancel. */
  private void submit(long sendBy) {
    shell.send(SUBMIT, sendBy, timeoutAt + LINGER_MILLIS);
  }

  private void end(Outcome outcome) {
    over = true;
    // A job that is cancelled may answer with the part that it had found, as if that were all.
    report(requireNonNullElse(verdict, outcome));
  }

  private void report(Outcome outcome) {
    if (!reported) {
      reported = true;
      shell.report(outcome);
    }
  }

  /** So that one poll that hangs leaves time for others. */
  private long pollMillis() {
    return Math.min(timeoutMillis / 3, MAX_POLL_MILLIS);
  }

  /** A pause that is a share of the job's age adds a share to its wait, however long that is. */
  private long pauseMillis(long now) {
    return job.everyMillis() > 0
        ? job.everyMillis()
        : Math.clamp((now - startedAt) / 5, MIN_PAUSE_MILLIS, MAX_PAUSE_MILLIS);
  }

  private long retryAt(Outcome why, long now) {
    long pause = Math.min(MIN_PAUSE_MILLIS << Math.min(troubles++, 5), MAX_PAUSE_MILLIS);
    return switch (why) {
      case Outcome.NotApplied(String reason, long asked, _) -> after(reason, pause, asked, now);
      case Outcome.Unknown(String reason, long asked) -> after(reason, pause, asked, now);
      case Outcome.NotSent _, Outcome.Rejected _, Outcome.Succeeded _ -> now + pause;
    };
  }

  private long after(String trouble, long pauseMillis, long askedMillis, long now) {
    askedToWaitUntil = now + askedMillis;
    lastTrouble = "; its last request got: " + trouble;
    return now + Math.max(pauseMillis, askedMillis);
  }
}
