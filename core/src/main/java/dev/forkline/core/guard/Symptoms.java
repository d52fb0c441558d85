package dev.forkline.core.guard;

import dev.forkline.core.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/** Gathers what one gate sees of its tool's health, for the next report. */
final class Symptoms {
  private final Cohorts cohorts = new Cohorts();
  private int answered;
  private long answeredMillis;
  private int throttled;
  private int throttledAt;
  private int guessesOpen;
  private int guessesHeld;

  void sent(Pass pass, long now) {
    guessesOpen += pass.bid == null ? 0 : 1;
    pass.place = cohorts.add(pass.openWhenGranted, now);
  }

  void guessHeld() {
    guessesHeld++;
  }

  void throttled(Pass pass) {
    throttled++;
    throttledAt = Math.max(throttledAt, pass.openWhenGranted);
  }

  void ended(Pass pass, @Nullable Outcome outcome, long tookMillis, Quota quota) {
    boolean timedOut = outcome instanceof Outcome.Unknown && tookMillis >= quota.timeoutMillis();
    if (pass.place == null) {
      return;
    }
    guessesOpen -= pass.bid == null ? 0 : 1;
    if (outcome instanceof Outcome.Succeeded || timedOut) {
      answered++;
      answeredMillis += tookMillis;
      pass.place.answered(tookMillis);
    } else {
      pass.place.spoil();
    }
  }

  Mail.Signs take(int lingering, long now) {
    var signs =
        new Mail.Signs(
            answered,
            answeredMillis,
            throttled,
            throttledAt,
            guessesOpen,
            lingering,
            guessesHeld,
            cohorts.take(now));
    answered = 0;
    answeredMillis = 0;
    throttled = 0;
    throttledAt = 0;
    guessesHeld = 0;
    return signs;
  }
}
