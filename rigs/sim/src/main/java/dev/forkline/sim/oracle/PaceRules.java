package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.World;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** How soon a call may reach its tool: {@code max_rate} and {@code Retry-After}. */
record PaceRules(World world, History history) {
  /** How much closer together the network may bring two calls. */
  private static final long JITTER_MILLIS = 250;

  private static final long ROUND_TRIP_MILLIS = 100;

  /** These hold up an order that has left its leader, or change the cluster. */
  private static final Set<Fault> BUNCH_CALLS =
      EnumSet.of(
          Fault.LATE_MESSAGE,
          Fault.DOUBLED_MESSAGE,
          Fault.COORDINATOR_PAUSE,
          Fault.WORKER_PAUSE,
          Fault.RESTORE);

  /** These may keep a refusal from ever reaching a leader. */
  private static final Set<Fault> LOSE_REFUSALS =
      EnumSet.of(Fault.LOST_MESSAGE, Fault.PARTITION, Fault.WORKER_CRASH, Fault.WORKER_DRAIN);

  void checkSent(Exchange sent) {
    if (BUNCH_CALLS.stream().noneMatch(world.mix()::has)) {
      checkRate(sent);
      if (LOSE_REFUSALS.stream().anyMatch(world.mix()::has)) {
        return;
      }
      if (sent.call.idempotencyKey() == null) {
        checkPause(sent);
      } else {
        checkWritesPause(sent);
      }
    }
  }

  /** A person's word sends it at once, and a resend that is on its way cannot heed a refusal. */
  private void checkWritesPause(Exchange sent) {
    Deed deed = history.deedsByAttempt.get(sent.call.id());
    if (deed != null && !deed.resolved && !deed.sent.isEmpty()) {
      Exchange last = deed.sent.getLast();
      long releasedFrom = deed.releasedAt.getOrDefault(sent.call.id(), 0L) - world.maxSkewMillis();
      require(
          sent.sentAt >= ReadRules.refusesUntil(last)
              || last.endedAt > releasedFrom - JITTER_MILLIS,
          "a write's Retry-After is kept",
          sent);
    }
  }

  private void checkRate(Exchange sent) {
    String namespace = sent.call.workflow().namespace();
    double rate = history.relimited.contains(sent.tool.name()) ? 0 : sent.tool.maxRate();
    int calls = 0;
    long since = sent.sentAt;
    for (Exchange earlier : history.exchanges.reversed()) {
      if (rate > 0
          && earlier.tool.name().equals(sent.tool.name())
          && earlier.call.workflow().namespace().equals(namespace)) {
        since = Math.min(since, paidAt(earlier));
        double earned = (sent.sentAt - since + JITTER_MILLIS) * rate / 1_000;
        require(++calls <= sent.tool.maxBurst() + earned, "a tool's max_rate is kept", sent);
      }
    }
  }

  /** A read that has stalled for room at one of the cluster's own workers keeps its old token. */
  private long paidAt(Exchange call) {
    long orderedAt = history.orderedAt.getOrDefault(call.call.id(), call.sentAt);
    boolean stalled =
        world.mix().has(Fault.SHORT_OF_ROOM)
            && call.call.idempotencyKey() == null
            && call.tool.pool() == null
            && call.sentAt - orderedAt > JITTER_MILLIS;
    return stalled ? orderedAt : call.sentAt;
  }

  /** Equal items of one list cannot be told apart at their tool, so lists are not judged. */
  private void checkPause(Exchange sent) {
    Dossier dossier = history.dossier(sent.call.workflow());
    Course course = dossier.course;
    if (course == null
        || sent.step < 0
        || sent.step >= course.script.steps().size()
        || !(course.script.steps().get(sent.step).action() instanceof ScriptStep.Use use)
        || use.eachOf() != null) {
      return;
    }
    boolean pressed = use.pollMillis() > 0 || course.script.deadlineMillis() > 0;
    for (Exchange refused : dossier.reads) {
      if (isSameRequest(refused, sent)
          && !(pressed && (refused.call.speculative() || isHedge(refused, dossier)))
          && !endangersADeadline(refused, sent, course)
          && refused.sentAt >= course.startedAt
          && !(refused.call.speculative() && orderedAt(refused) < course.startedAt)
          && refused.endedAt < lastChanceToHold(sent) - JITTER_MILLIS
          && isKnown(refused, sent, course)) {
        require(sent.arrivedAt >= ReadRules.refusesUntil(refused), "a Retry-After is kept", sent);
      }
    }
  }

  /** A pool's read with no limit needs no go-ahead, so its order may be long on a slow line. */
  private long lastChanceToHold(Exchange read) {
    boolean mayLeaveOnArrival =
        read.tool.pool() != null && read.tool.maxConcurrency() == 0 && read.tool.maxRate() == 0;
    return mayLeaveOnArrival
        ? history.orderedAt.getOrDefault(read.call.id(), read.arrivedAt)
        : read.arrivedAt;
  }

  /**
   * A pause of an early read, or for a copy, is passed over if it takes a tenth of the time left.
   */
  private boolean endangersADeadline(Exchange refused, Exchange next, Course course) {
    boolean early =
        refused.step > course.committedAt.size()
            || (refused.step > 0 && orderedAt(refused) < course.committedAt.get(refused.step - 1));
    long leftMillis = course.startedAt + course.script.deadlineMillis() - next.arrivedAt;
    return (early || new CopyRules(world, history).mayHaveMetACopy(refused, next))
        && course.script.deadlineMillis() > 0
        && 10 * (ReadRules.refusesUntil(refused) - refused.endedAt) > leftMillis - JITTER_MILLIS;
  }

  private long orderedAt(Exchange read) {
    return history.orderedAt.getOrDefault(read.call.id(), read.sentAt);
  }

  /** Whether the next call's leader heard of the refusal, or found it in the log or at a worker. */
  private boolean isKnown(Exchange refused, Exchange next, Course course) {
    boolean logged =
        course.states.stream()
            .flatMap(state -> Stream.ofNullable(state.pauses()).flatMap(List::stream))
            .anyMatch(pause -> pause.reason().contains(refused.name()));
    boolean kept =
        !refused.call.speculative()
            && refused.call.tool().equals(next.call.tool())
            && history.lastThrownAt < refused.sentAt;
    return logged || kept || refused.call.id().term() == next.call.id().term();
  }

  private static boolean isSameRequest(Exchange one, Exchange other) {
    return one.call.step().equals(other.call.step())
        && one.call.args().equals(other.call.args())
        && one.isRequestOf(other.tool);
  }

  /** It was ordered before its leader can have heard the end of an earlier attempt. */
  private boolean isHedge(Exchange read, Dossier dossier) {
    long unheard = world.mix().has(Fault.OVERTAKEN_MESSAGE) ? 2 * JITTER_MILLIS : ROUND_TRIP_MILLIS;
    return dossier.reads.stream()
        .anyMatch(
            other ->
                isSameRequest(other, read)
                    && other.call.tool().equals(read.call.tool())
                    && other.call.id().number() < read.call.id().number()
                    && other.endedAt > read.arrivedAt - unheard);
  }
}
