package dev.forkline.sim.world;

import java.util.EnumSet;
import java.util.Set;

/** What can go wrong. Each seed switches on its own few, at its own rates. */
public enum Fault {
  LOST_MESSAGE(0.2),
  DOUBLED_MESSAGE(0.3),
  LATE_MESSAGE(0.15),
  OVERTAKEN_MESSAGE(0.6),
  PARTITION(0.3),
  COORDINATOR_CRASH(0.2),
  COORDINATOR_PAUSE(0.2),
  SHARD_MOVE(0.4),
  LOG_STALL(0.2),
  UNKNOWN_PROPOSAL(0.08),
  CLOCK_SKEW(1),
  WORKER_CRASH(0.25),
  WORKER_PAUSE(0.25),
  WORKER_DRAIN(0.1),
  TOOL_HANG(0.25),
  TOOL_ERROR(0.4),
  TOOL_REFUSAL(0.15),
  TOOL_OVERLOAD(0.3),

  /** It lasts for the whole seed: tools refuse a read while an equal one runs. */
  ONE_COPY_AT_A_TIME(1),

  LOST_REPLY(0.5),
  GARBLED_REPLY(0.2),
  REDEFINITION(0.3),
  HOLD(0.2),
  GUESSING_OFF(0.15),
  GUESS_SHED(0.8),
  SLOW_MOVE(0.5),
  DEAR_EVALUATION(0.5),
  SHORT_OF_ROOM(0.5),
  SUBMISSION_REFUSED(0.4),
  CLIENT_HANGS_UP(0.5),
  WORKFLOW_BUG(0.002),
  REREADING(1),
  FORCED_RESOLVE(1),
  RESTORE(0.1),
  GROWTH(1);

  /** Whatever a seed draws from these, no write may ever be in doubt. */
  static final Set<Fault> OF_COORDINATORS =
      EnumSet.of(
          COORDINATOR_CRASH,
          COORDINATOR_PAUSE,
          SHARD_MOVE,
          LOG_STALL,
          UNKNOWN_PROPOSAL,
          CLOCK_SKEW,
          GROWTH);

  /** The highest odds that it strikes at one opportunity. */
  final double highestRate;

  Fault(double highestRate) {
    this.highestRate = highestRate;
  }
}
