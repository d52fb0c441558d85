package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.CallId;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;

/** No read fails for an extra or lost copy of its request, and no true rejection waits for long. */
record CopyRules(World world, History history) {
  /** For messages, rounds of the log, and a leader's second look. */
  private static final long SLACK_MILLIS = 1_500;

  /** With no others, leaders hear at once of every attempt, and from each other. */
  private static final Set<Fault> HARM_NO_NODE =
      EnumSet.of(
          Fault.CLOCK_SKEW,
          Fault.TOOL_HANG,
          Fault.TOOL_ERROR,
          Fault.TOOL_REFUSAL,
          Fault.TOOL_OVERLOAD,
          Fault.ONE_COPY_AT_A_TIME,
          Fault.LOST_REPLY,
          Fault.GARBLED_REPLY,
          Fault.HOLD,
          Fault.GUESSING_OFF,
          Fault.GUESS_SHED,
          Fault.SUBMISSION_REFUSED,
          Fault.CLIENT_HANGS_UP,
          Fault.FORCED_RESOLVE);

  /** A step is committed as failed, for the reason that this attempt got. */
  void checkFailure(Course course, ScriptStep.Use use, Exchange failed) {
    Exchange copy = failed.turnedAwayFor;
    if (copy != null && isExtraOrLost(copy, failed)) {
      require(
          hasNoTimeToWait(course, use) || isBeyondKnowing(copy, failed),
          "no read fails for an extra or lost copy",
          failed + " met " + copy);
    }
    if (failed.outcome instanceof Outcome.Rejected && use.eachOf() == null && isQuiet()) {
      require(
          world.now() <= latestVerdict(failed, course),
          "a true rejection stands within a time-out",
          failed);
    }
  }

  /** A rejection in its turn is tried again only for a copy. */
  void checkSent(Exchange sent) {
    world.reachedIf(
        history.dossier(sent.call.workflow()).reads.stream()
            .anyMatch(
                it ->
                    it.step == sent.step
                        && it.turnedAwayFor != null
                        && !it.turnedAwayFor.call.workflow().equals(it.call.workflow())
                        && it.outcome instanceof Outcome.Rejected
                        && !it.call.isEarly()),
        Race.SENT_AGAIN_FOR_A_COPY);
    Exchange last =
        history.dossier(sent.call.workflow()).reads.reversed().stream()
            .filter(it -> it.step == sent.step && it.isCopyOf(sent))
            .findFirst()
            .orElse(null);
    Course course = history.dossier(sent.call.workflow()).course;
    if (last != null
        && last.outcome instanceof Outcome.Rejected rejection
        && rejection
            .reason()
            .startsWith("#") // Or else its worker stopped a job that was not wanted.
        && !last.call.isEarly()
        && history.orderedAt.getOrDefault(sent.call.id(), sent.sentAt)
            >= heardAt(last) // Or it is a hedge.
        && last.call.overdueMillis() == null // Its step may have given it up.
        && isQuiet()
        && course != null
        && course.script.steps().get(sent.step).action() instanceof ScriptStep.Use use
        && use.eachOf() == null) {
      require(
          copiesBeside(last).anyMatch(it -> !it.equals(sent)),
          "only a copy excuses a rejection",
          sent);
    }
  }

  /** Whether its leader may rightly have left this failure uncharged. */
  boolean mayHaveMetACopy(Exchange failed, Exchange retry) {
    long slack = world.maxSkewMillis() + SLACK_MILLIS;
    // A node that has just started does not know whether a worker was lost with an open read.
    long lostMillis =
        world.mix().has(Fault.COORDINATOR_CRASH) || history.workersLinkToSome
            ? failed.tool.timeoutMillis()
            : 0;
    Long unsettledAt = history.unsettledAt.ceiling(failed.sentAt - lostMillis - slack);
    boolean shardWasSilent =
        world.mix().has(Fault.LOG_STALL)
            && (retry.sentAt - failed.endedAt >= failed.tool.timeoutMillis()
                || history.questions.hadOneUnsettledAt(failed, slack));
    return copiesBeside(failed)
            .filter(it -> it.sentAt <= failed.endedAt + slack)
            .anyMatch(it -> !it.equals(retry) && isExtraOrLost(it, failed))
        || (unsettledAt != null && unsettledAt <= failed.endedAt + slack)
        || shardWasSilent;
  }

  /**
   * Whether it overlapped a call in its turn that the serial run would not have had beside it: one
   * of its own workflow's, or any if a copy had put either of the two off.
   */
  boolean mayHaveMetADisplacedCall(Exchange failed, Exchange retry) {
    return copiesBeside(failed)
        .filter(it -> !it.equals(retry))
        .anyMatch(
            it ->
                it.call.workflow().equals(failed.call.workflow())
                    || isDisplaced(it)
                    || isDisplaced(failed));
  }

  private boolean isDisplaced(Exchange read) {
    return history.dossier(read.call.workflow()).reads.stream()
        .filter(it -> it.step == read.step && it.isCopyOf(read) && it.endedAt <= read.sentAt)
        .anyMatch(it -> it.call.isEarly() || history.isHedge(it) || mayHaveMetACopy(it, read));
  }

  /** Those that its leader, by the clocks and reports that it has, may take to overlap it. */
  private Stream<Exchange> copiesBeside(Exchange failed) {
    long since = history.orderedAt.getOrDefault(failed.call.id(), 0L) - world.maxSkewMillis();
    return history.exchanges.stream()
        .filter(it -> !it.equals(failed) && it.isCopyOf(failed))
        .filter(it -> !isEarlierTry(it, failed) && it.endedAt >= since - SLACK_MILLIS);
  }

  private boolean isEarlierTry(Exchange one, Exchange later) {
    return one.call.workflow().equals(later.call.workflow())
        && one.step == later.step
        && one.endedAt < history.orderedAt.getOrDefault(later.call.id(), 0L)
        && !one.call.isEarly()
        && !history.isHedge(one);
  }

  private boolean isExtraOrLost(Exchange copy, Exchange failed) {
    // Until its loss is noticed, another workflow's call in its turn is the serial run's.
    long noticeMillis = copy.call.workflow().equals(failed.call.workflow()) ? 0 : SLACK_MILLIS;
    return copy.call.isEarly()
        || (history.isHedge(copy) && isLastOfItsMoment(copy.call.id()))
        || history.diedAt.getOrDefault(copy.worker, Long.MAX_VALUE) < failed.sentAt - noticeMillis;
  }

  /** A hedge is known by its time, which the attempt that it is for may share. */
  private boolean isLastOfItsMoment(CallId call) {
    Long at = history.orderedAt.get(call);
    return history.orderedAt.entrySet().stream()
        .filter(it -> it.getKey().shard() == call.shard() && it.getValue().equals(at))
        .noneMatch(it -> it.getKey().number() > call.number());
  }

  private static boolean hasNoTimeToWait(Course course, ScriptStep.Use use) {
    ScriptStep step = course.script.steps().get(course.steps.size());
    return (step.continuesOnError() || use.continuesPerItem())
        && course.script.deadlineMillis() > 0;
  }

  /** The promises' limits. */
  private boolean isBeyondKnowing(Exchange copy, Exchange failed) {
    long orderedAt = history.orderedAt.getOrDefault(copy.call.id(), 0L);
    // Of a lost copy's own time-out, a leader may know nothing.
    long timeout =
        isQuiet()
            ? copy.tool.timeoutMillis()
            : Math.min(copy.tool.timeoutMillis(), failed.tool.timeoutMillis());
    boolean givenUp =
        copy.endedAt <= failed.turnedAwayAt || orderedAt + timeout <= failed.turnedAwayAt;
    boolean ownOverdue =
        copy.call.workflow().equals(failed.call.workflow())
            && copy.step == failed.step
            && copy.call.overdueMillis() != null;
    return givenUp || ownOverdue || isLostWithoutATrace(copy);
  }

  /** Its worker and its leader are both gone, and the log does not show that it may have left. */
  private boolean isLostWithoutATrace(Exchange copy) {
    Long deposedAt = history.deposedAt(copy.call.id());
    Course owner = history.dossier(copy.call.workflow()).course;
    boolean workerMayBeGone =
        Stream.of(Fault.WORKER_CRASH, Fault.WORKER_PAUSE, Fault.PARTITION, Fault.LOST_MESSAGE)
            .anyMatch(world.mix()::has);
    return deposedAt != null
        && workerMayBeGone
        && (owner == null
            || owner.startedAt > copy.sentAt
            || owner.isEnded()
            || copy.sentAt > deposedAt);
  }

  private long latestVerdict(Exchange rejected, Course course) {
    long turnAt = course.committedAt.isEmpty() ? course.startedAt : course.committedAt.getLast();
    long longest = copiesBeside(rejected).mapToLong(it -> it.tool.timeoutMillis()).max().orElse(0);
    long knownAt = rejected.tool.pool() == null ? rejected.endedAt : heardAt(rejected);
    return Math.max(knownAt, turnAt) + longest + 2 * SLACK_MILLIS;
  }

  private long heardAt(Exchange read) {
    return history.heardAt.getOrDefault(
        new History.Result(read.call.id(), read.worker), read.endedAt);
  }

  private boolean isQuiet() {
    return Stream.of(Fault.values())
        .allMatch(fault -> HARM_NO_NODE.contains(fault) || !world.mix().has(fault));
  }
}
