package dev.forkline.core.worker;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The attempts at writes that a worker has heard of.
 *
 * <pre>
 * unheard of --release in time--> open --ends--> ended --acknowledged, deadline past--> dropped
 * unheard of --inquiry, late release or drain--> ended, as NotSent
 * ended as Unknown --late reply--> ended, as Succeeded or Unknown, and to be acknowledged afresh
 * </pre>
 *
 * An attempt is remembered for as long as its release would be in time, so it is never sent twice.
 * And it is remembered until its outcome is committed, so "unheard of" means "not sent" for every
 * attempt that a leader still has open.
 */
final class ReceivedWrites {
  static final long REPEAT_MILLIS = 1_000;

  /** A large outcome may wait a while for room, and would take it at every coordinator. */
  private static final long REPEAT_LARGE_MILLIS = 10_000;

  private record Reminder(long at, CallId call) {}

  private final Map<CallId, Attempt> attempts = new LinkedHashMap<>();

  private final Queue<Reminder> reminders =
      new PriorityQueue<>(Comparator.comparingLong(Reminder::at));
  private final Consumer<WorkerEffect> effects;
  private final RunningClock clock;
  private final int smallBytes;
  private int open;

  ReceivedWrites(Consumer<WorkerEffect> effects, RunningClock clock, int smallBytes) {
    this.smallBytes = smallBytes;
    this.clock = clock;
    this.effects = effects;
  }

  int open() {
    return open;
  }

  int size() {
    return attempts.size();
  }

  Stream<WorkflowKey> workflows() {
    return attempts.values().stream().map(attempt -> attempt.write.workflow());
  }

  Optional<CallTimer> timerOf(CallId call) {
    return Optional.ofNullable(attempts.get(call)).map(attempt -> attempt.timer);
  }

  /**
   * A restored cluster has the old one's workflows, and may want other arguments for a write of the
   * same id. The attempts stay, or the old cluster could still be told that they were not sent.
   */
  void clusterChanged() {
    attempts.values().forEach(attempt -> attempt.ofAnotherCluster = true);
  }

  boolean allAcknowledged() {
    return attempts.values().stream()
        .allMatch(attempt -> attempt.acknowledged || attempt.outlived != null);
  }

  /** Returns whether it is now being sent for the first time. */
  boolean released(String from, ToWorker.Release release, boolean draining, long now) {
    CallId call = release.call().id();
    if (attempts.containsKey(call) || draining || now > release.deadline()) {
      inquired(from, new ToWorker.Inquire(call, release.write(), release.deadline()), now);
      return false;
    }
    var attempt = new Attempt(call, release.write(), release.deadline(), from, now);
    attempt.tellsAge = release.call().wantsAge() != null;
    attempt.tellsTimes = release.call().wantsTimes() != null;
    attempts.put(call, attempt);
    open++;
    effects.accept(new WorkerEffect.SendWrite(release.call(), release.deadline()));
    return true;
  }

  /** No question about this open attempt will come, so it must say when its step's time is over. */
  void tellWhenOverdue(ToolCall call) {
    requireNonNull(attempts.get(call.id())).stepMillis = call.overdueMillis();
  }

  long nextOverdueAt() {
    return reminders.isEmpty() ? Long.MAX_VALUE : reminders.element().at();
  }

  void reportOverdue(long now) {
    while (nextOverdueAt() <= now) {
      Attempt attempt = attempts.get(reminders.remove().call());
      if (attempt != null && attempt.outcome == null) {
        remindOrTell(attempt, now);
      }
    }
  }

  private void remindOrTell(Attempt attempt, long now) {
    long left = requireNonNull(attempt.stepMillis) - attempt.toolMillis(now);
    if (left <= 0) {
      tellAsker(attempt, now);
    } else {
      reminders.add(new Reminder(now + left, attempt.call));
      effects.accept(new WorkerEffect.WakeIn(left));
    }
  }

  void inquired(String from, ToWorker.Inquire inquiry, long now) {
    Attempt attempt = attempts.get(inquiry.call());
    if (attempt == null) {
      attempt = new Attempt(inquiry.call(), inquiry.write(), inquiry.deadline(), from, now);
      attempt.outcome = new Outcome.NotSent();
      attempts.put(inquiry.call(), attempt);
    } else if (!attempt.write.equals(inquiry.write())) {
      refuseNamesake(from, inquiry, attempt);
      return;
    }
    attempt.asker = from;
    tellAsker(attempt, now);
  }

  /**
   * A shard that has lost its log can use an id twice. The first attempt stays, with its outcome,
   * and so keeps the second from ever being sent.
   */
  private void refuseNamesake(String from, ToWorker.Inquire inquiry, Attempt first) {
    first.keepUntil = Math.max(first.keepUntil, inquiry.deadline());
    var unsent =
        new FromWorker.WriteEnded(inquiry.call(), inquiry.write(), new Outcome.NotSent(), 0);
    effects.accept(new WorkerEffect.Tell(from, unsent));
  }

  void left(CallId call, long now) {
    Attempt attempt = attempts.get(call);
    if (attempt != null) {
      attempt.leftAfterMillis = attempt.openMillis(now);
      if (attempt.stepMillis != null) {
        remindOrTell(attempt, now);
      }
    }
  }

  void overdue(CallId call, long timeoutMillis, long now) {
    Attempt attempt = attempts.get(call);
    if (attempt != null && attempt.outcome == null) {
      attempt.leastToolMillis = timeoutMillis;
      tellAsker(attempt, now);
    }
  }

  /** Its leader goes on hearing that it is overdue, but the worker no longer waits for it. */
  void outlived(CallId call, long timeoutMillis, String reason, long now) {
    Attempt attempt = attempts.get(call);
    if (attempt != null && attempt.outcome == null && attempt.outlived == null) {
      attempt.outlived = reason;
      open--;
      overdue(call, timeoutMillis, now);
    }
  }

  void ended(CallId call, Outcome outcome, long now) {
    Attempt attempt = attempts.get(call);
    if (attempt == null) {
      return;
    }
    if (attempt.outlived != null) {
      attempt.outlived = null;
    } else if (attempt.outcome == null) {
      open--;
    } else {
      if (outcome instanceof Outcome.NotApplied refusal) {
        // Its leader may have logged the time-out as its end, which only a success can follow.
        ended(call, new Outcome.Unknown("after its time-out: " + refusal.reason(), 0), now);
        return;
      }
      invariant(
          outcome instanceof Outcome.Succeeded || outcome instanceof Outcome.Unknown,
          "a late reply settles a write only as applied",
          call);
      if (!(attempt.outcome instanceof Outcome.Unknown)) {
        return;
      }
    }
    attempt.outcome = outcome;
    attempt.endedAt = now;
    if (outcome instanceof Outcome.NotApplied) {
      attempt.timer.waitFailed();
    }
    attempt.tookMillis = attempt.openMillis(now);
    attempt.acknowledged = false;
    if (outcome instanceof Outcome.Unknown) {
      attempt.keepUntil =
          Math.max(attempt.keepUntil, now + WorkerState.LATE_REPLY_MILLIS + REPEAT_MILLIS);
    }
    tellAsker(attempt, now);
  }

  void acknowledged(CallId call, boolean succeeded) {
    Attempt attempt = attempts.get(call);
    // The acknowledgement of a time-out can cross the report of the success that followed it.
    if (attempt != null
        && attempt.outcome != null
        && (succeeded || !(attempt.told() instanceof Outcome.Succeeded))) {
      attempt.acknowledged = true;
      if (isLarge(attempt)) {
        // The log has it now, so only a leader that can commit nothing could still ask.
        attempt.outcome = new Outcome.Unknown("its reply is no longer kept", 0);
        effects.accept(new WorkerEffect.Discard(call));
      }
    }
  }

  void sweep(long now) {
    attempts.values().removeIf(attempt -> attempt.acknowledged && now > attempt.keepUntil);
    for (Attempt attempt : attempts.values()) {
      if (attempt.outcome != null && !attempt.acknowledged && now >= attempt.repeatAt) {
        // The last to ask may be deposed, and its successor may never have spoken to this worker.
        repeatLater(attempt, now);
        effects.accept(new WorkerEffect.TellAll(attempt.report(now)));
      }
    }
  }

  private boolean isLarge(Attempt attempt) {
    return attempt.outcome != null && attempt.outcome.bytes() > smallBytes;
  }

  private void repeatLater(Attempt attempt, long now) {
    attempt.repeatAt = now + (isLarge(attempt) ? REPEAT_LARGE_MILLIS : REPEAT_MILLIS);
  }

  private void tellAsker(Attempt attempt, long now) {
    repeatLater(attempt, now);
    effects.accept(new WorkerEffect.Tell(attempt.asker, attempt.report(now)));
  }

  private final class Attempt {
    final CallId call;
    final WriteId write;
    final CallTimer timer;
    long endedAt;
    long keepUntil;
    String asker;
    @Nullable Outcome outcome;
    long tookMillis;
    long repeatAt;
    boolean acknowledged;

    /** Why it has ended unknown, while that must not be reported as its end. */
    @Nullable String outlived;

    boolean ofAnotherCluster;
    boolean tellsAge;
    boolean tellsTimes;

    /** Its step's own time-out, if that is to be told unasked. */
    @Nullable Long stepMillis;

    long leftAfterMillis = Long.MAX_VALUE / 2;

    /** The time-out also counts the connecting, so it can pass before the tool has had it all. */
    long leastToolMillis;

    Attempt(CallId call, WriteId write, long deadline, String asker, long heardAt) {
      this.call = call;
      this.write = write;
      this.keepUntil = deadline;
      this.asker = asker;
      timer = new CallTimer(clock, heardAt);
      endedAt = heardAt;
    }

    long openMillis(long now) {
      return timer.toolMillis(now);
    }

    long toolMillis(long now) {
      return Math.max(leastToolMillis, openMillis(now) - leftAfterMillis);
    }

    @Nullable Outcome told() {
      return ofAnotherCluster && outcome instanceof Outcome.Succeeded
          ? new Outcome.Unknown("its worker has since served another cluster", 0)
          : outcome;
    }

    FromWorker report(long now) {
      Outcome told = told();
      return told == null
          ? new FromWorker.WriteOpen(call, write, tellsTimes ? toolMillis(now) : null, outlived)
          : new FromWorker.WriteEnded(
              call, write, told, tookMillis, tellsAge ? now - endedAt : null);
    }
  }
}
