package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * A step does not fail too late: no attempt follows one that failed after {@code retry_for}. The
 * cluster's own delays extend that time, so only the tool's time and the shortest pauses are
 * counted.
 */
record RetryRules(World world, History history) {
  private static final long SPARED_MILLIS = 60_000;
  private static final long COMMIT_MILLIS = 250;
  private static final long SHORTEST_PAUSE_MILLIS = 100;
  private static final long LONGEST_SURE_PAUSE_MILLIS = 5_000;

  /** With these a leader may not hear of an attempt's failure, or not in time for it to count. */
  private static final Set<Fault> HIDE_FAILURES =
      EnumSet.of(
          Fault.LOST_MESSAGE,
          Fault.LATE_MESSAGE,
          Fault.PARTITION,
          Fault.COORDINATOR_PAUSE,
          Fault.WORKER_CRASH,
          Fault.WORKER_PAUSE,
          Fault.RESTORE);

  /** With these a leader's successor may not find its failures in the log. */
  private static final Set<Fault> LOSE_FACTS =
      EnumSet.of(Fault.LOG_STALL, Fault.UNKNOWN_PROPOSAL, Fault.WORKFLOW_BUG);

  void checkSent(Exchange sent) {
    Course course = history.dossier(sent.call.workflow()).course;
    if (course == null || sent.call.speculative() || hasAny(HIDE_FAILURES)) {
      return;
    }
    List<Exchange> attempts =
        sent.call.idempotencyKey() != null ? attemptsAtWrite(sent) : attemptsAtRead(sent, course);
    long spent = 0;
    long spared = 0;
    long pause = SHORTEST_PAUSE_MILLIS;
    for (int i = 0; i + 1 < attempts.size(); i++) {
      Exchange failed = attempts.get(i);
      Exchange next = attempts.get(i + 1);
      boolean sameLeader = failed.call.id().term() == next.call.id().term();
      if (!isRetry(failed, next)
          || history.isHedge(failed)
          || (!sameLeader && mayHaveLostFailures(failed))) {
        spent = 0;
        pause = SHORTEST_PAUSE_MILLIS;
      } else if (!sameLeader) {
        pause = SHORTEST_PAUSE_MILLIS; // A new leader always makes one attempt.
      } else if (failed.call.idempotencyKey() == null
          && !requireNonNull(failed.outcome).gotNoConnection()
          && new CopyRules(world, history).mayHaveMetACopy(failed, next)) {
        pause = SHORTEST_PAUSE_MILLIS;
      } else if (failed.call.idempotencyKey() != null || !mayBeCrowdedOut(failed)) {
        spared = mayBeCrowdedOut(failed) ? SPARED_MILLIS : spared;
        spent += Math.min(failed.endedAt - failed.sentAt, patienceMillis(failed, next, course));
        world.reachedIf(true, Race.RETRY_JUDGED);
        require(
            spent - spared
                    < failed.tool.retryForMillis() + world.maxSkewMillis() + SHORTEST_PAUSE_MILLIS
                || (failed.call.idempotencyKey() == null
                    && new CopyRules(world, history).mayHaveMetADisplacedCall(failed, next)),
            "retries end with retry_for",
            next);
        spent += Math.min(pause, next.sentAt - failed.endedAt);
        pause = Math.min(2 * pause, LONGEST_SURE_PAUSE_MILLIS);
      }
    }
  }

  /**
   * A retry that is due at its step's time-out can wait for room, behind other writes at a declared
   * limit, or behind early reads, until the attempt has ended. At a worker, that wait begins no
   * sooner than its order.
   */
  private long patienceMillis(Exchange attempt, Exchange retry, Course course) {
    if (attempt.step < 0
        || !(course.script.steps().get(attempt.step).action() instanceof ScriptStep.Use use)
        || use.timeoutMillis() == 0) {
      return Long.MAX_VALUE;
    }
    if (queuedBehindOthers(attempt, retry, use.timeoutMillis())
        || waitedForAGuess(attempt, retry)) {
      return use.timeoutMillis();
    }
    if (!world.mix().has(Fault.SHORT_OF_ROOM)) {
      return Long.MAX_VALUE;
    }
    String namespace = attempt.call.workflow().namespace();
    if (history.lackedRoomAt.getOrDefault(namespace, Long.MIN_VALUE) >= attempt.sentAt) {
      return use.timeoutMillis();
    }
    long orderedAt = requireNonNull(history.orderedAt.get(retry.call.id()));
    return Math.max(use.timeoutMillis(), orderedAt - attempt.sentAt);
  }

  /** Whether other writes took its tool's places while the resend was due. */
  private boolean queuedBehindOthers(Exchange attempt, Exchange resend, long timeoutMillis) {
    String key = attempt.call.idempotencyKey();
    return key != null
        && attempt.tool.maxConcurrency() > 1
        && history.exchanges.stream()
            .filter(it -> it.tool.name().equals(attempt.tool.name()))
            .filter(
                it -> it.call.workflow().namespace().equals(attempt.call.workflow().namespace()))
            .filter(it -> !key.equals(it.call.idempotencyKey()))
            .anyMatch(
                it -> it.sentAt > attempt.sentAt + timeoutMillis && it.sentAt < resend.sentAt);
  }

  /** Whether a guess outlasted the attempt, and the resend left only once it had ended. */
  private boolean waitedForAGuess(Exchange attempt, Exchange resend) {
    return attempt.call.idempotencyKey() != null
        && history.exchanges.stream()
            .filter(it -> it.call.speculative())
            .anyMatch(it -> it.endedAt > attempt.endedAt && it.endedAt <= resend.sentAt);
  }

  private boolean hasAny(Set<Fault> faults) {
    return faults.stream().anyMatch(world.mix()::has);
  }

  /** A person's word starts the time afresh. */
  private List<Exchange> attemptsAtWrite(Exchange sent) {
    Deed deed = history.deedsByAttempt.get(sent.call.id());
    return deed == null || deed.resolved
        ? List.of()
        : history.exchanges.stream()
            .filter(it -> deed.equals(history.deedsByAttempt.get(it.call.id())))
            .toList();
  }

  /** Those in its step's turn. Equal items of one list cannot be told apart at their tool. */
  private List<Exchange> attemptsAtRead(Exchange sent, Course course) {
    if (sent.step != course.steps.size()
        || !(course.script.steps().get(sent.step).action() instanceof ScriptStep.Use)
        || course.asks(sent.step).stream().filter(it -> it.args().equals(sent.call.args())).count()
            != 1) {
      return List.of();
    }
    long turnAt = course.committedAt.isEmpty() ? course.startedAt : course.committedAt.getLast();
    return history.exchanges.stream()
        .filter(it -> it.call.workflow().equals(sent.call.workflow()) && it.step == sent.step)
        .filter(it -> it.call.args().equals(sent.call.args()) && it.sentAt > turnAt)
        .filter(it -> it.glimpse == null)
        .toList();
  }

  /** A hedge is none, and nor is a poll's next round or a call of a new definition or barrier. */
  private boolean isRetry(Exchange failed, Exchange next) {
    return (failed.outcome instanceof Outcome.Unknown
            || failed.outcome instanceof Outcome.NotApplied)
        && failed.endedAt <= next.arrivedAt
        && !failed.call.speculative()
        && failed.call.tool().equals(next.call.tool())
        && Objects.equals(history.rounds.get(failed.call.id()), history.rounds.get(next.call.id()));
  }

  /** A leader that is deposed acts on for a while, and no failure that it hears reaches the log. */
  private boolean mayHaveLostFailures(Exchange last) {
    Long deposedAt = history.deposedAt(last.call.id());
    return hasAny(LOSE_FACTS) || (deposedAt != null && deposedAt < last.sentAt + COMMIT_MILLIS);
  }

  /** A node hears late of other nodes' guesses and hedges, so any earlier one may excuse a read. */
  private boolean mayBeCrowdedOut(Exchange failed) {
    boolean throttled =
        failed.outcome instanceof Outcome.NotApplied(_, long pause, boolean limited)
            && (limited || pause > 0);
    return (failed.call.idempotencyKey() == null || throttled)
        && history.firstSpeculatedAt <= failed.endedAt;
  }
}
