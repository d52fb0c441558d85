package dev.forkline.coordinator.health;

import org.jspecify.annotations.Nullable;

/**
 * Turns readings into a verdict that does not flap.
 *
 * <pre>
 * well       --bad readings outweigh good ones by a second--> sick
 * sick       --good readings have made up for that-->         on trial
 * on trial   --no relapse for long enough-->                  well
 * </pre>
 *
 * A node on trial keeps what it leads, and is given nothing. Each relapse doubles its next trial.
 */
final class HealthVerdict {
  static final long ONSET_MILLIS = 1_000;
  static final long FIRST_TRIAL_MILLIS = 10_000;
  static final long LONGEST_TRIAL_MILLIS = 80_000;

  /** After this long without sickness, the next is no relapse. */
  static final long FORGOTTEN_MILLIS = 300_000;

  /** So that the one reading after a pause does not stand for the whole pause. */
  static final long MAX_READING_MILLIS = 400;

  /** If its work has not left by then, nobody is going to take it. */
  private static final long HAND_OVER_MILLIS = 10_000;

  private long readAt;
  private long badMillis;
  private long worseMillis;
  private long beganAt;
  private long sickAt;
  private long trialMillis;
  private @Nullable Ailment ailment;

  HealthVerdict(long now) {
    readAt = now;
  }

  /** {@code found} is null for a good reading. */
  void read(@Nullable Ailment found, long now) {
    long weight = Math.clamp(now - readAt, 1, MAX_READING_MILLIS);
    readAt = now;
    beganAt = badMillis == 0 ? now : beganAt;
    badMillis = Math.clamp(badMillis + (found == null ? -weight : weight), 0, ONSET_MILLIS);
    if (ailment == null && badMillis == ONSET_MILLIS) {
      boolean relapse = trialMillis > 0 && now - sickAt < FORGOTTEN_MILLIS;
      trialMillis = relapse ? Math.min(2 * trialMillis, LONGEST_TRIAL_MILLIS) : FIRST_TRIAL_MILLIS;
    }
    // A node that gives some shards away needs as much proof again to give them all.
    boolean worse =
        ailment != null
            && found != null
            && ailment.shedding() == Shedding.SOME
            && found.shedding() == Shedding.ALL;
    worseMillis = worse ? worseMillis + weight : 0;
    if (badMillis == ONSET_MILLIS && (!worse || worseMillis >= ONSET_MILLIS)) {
      ailment = found;
    } else if (badMillis == 0) {
      ailment = null;
    }
    sickAt = ailment == null ? sickAt : now;
  }

  /** Null unless it is sick. */
  @Nullable Ailment ailment() {
    return ailment;
  }

  /** Whether it is sick or on trial. */
  boolean isUnproven() {
    return trialMillis > 0 && readAt - sickAt < trialMillis;
  }

  /** Whether it has just fallen sick, or may be about to, so that its work should soon leave. */
  boolean isSettingIn() {
    return badMillis > 0 && readAt - beganAt < HAND_OVER_MILLIS;
  }
}
