package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Finding;
import dev.forkline.core.guard.Mail.Sample;
import dev.forkline.core.guard.Mail.Signs;
import dev.forkline.core.guard.Slowdown.Spell;
import org.jspecify.annotations.Nullable;

/** Finds how many calls a tool can work on at once, from its 429s and its latency. */
final class LimitFinder {
  /** With fewer calls open than this, a slower tool is no sign of a queue that we have made. */
  private static final int FEW_CALLS = 4;

  private static final long MEAN_MILLIS = 10_000;

  /** Guesses that are a smaller share of the open calls than this make no queue. */
  private static final double FEW_GUESSES = 0.02;

  /** A limit this far below the last is believed only if it is found again this soon. */
  private static final double SHRUNK = 0.93;

  private static final long AGAIN_MILLIS = 60_000;

  private final Slowdown slowdown = new Slowdown();
  private final Fading answered = new Fading(MEAN_MILLIS);
  private final Fading answeredMillis = new Fading(MEAN_MILLIS);
  private Ceiling ceiling;
  private Baseline baseline;
  private long refusedAt;
  private long guessedAt;
  private long restoredAt;
  private @Nullable Suspicion suspicion;

  LimitFinder(Finding known, long now) {
    baseline = known.baseline();
    ceiling = new Ceiling(known.limit(), now);
  }

  /** Takes in one gate's report. {@code open} and {@code guesses} are the whole cluster's. */
  void observe(Signs signs, int open, int guesses, Quota quota, long now) {
    guessedAt = guesses > FEW_GUESSES * open ? now : guessedAt;
    if (suspicion == null && signs.answered() > 0) {
      answered.add(signs.answered(), now);
      answeredMillis.add((double) signs.answeredMillis(), now);
      baseline = baseline.withMean(answeredMillis.get(now) / answered.get(now));
    }
    for (Sample sample : signs.samples()) {
      Spell spell = slowdown.add(sample, baseline);
      if (spell != null && spell.slow() && spell.open() >= FEW_CALLS) {
        onSlow(spell, quota, now);
      } else if (spell != null) {
        onCalm(spell, now);
      }
    }
    if (signs.throttled() > 0) {
      refusedAt = now;
      // Both counts can include calls that were refused, so the lower is the better.
      int full = Math.min(signs.throttledAt(), open);
      ceiling.full(full, baseline.meanMillis(), now);
      if (suspicion != null) {
        suspicion.before.full(full, baseline.meanMillis(), now);
      }
    }
    if (signs.guessesHeld() > 0) {
      ceiling.pressed(baseline.meanMillis(), now);
    }
  }

  private void onCalm(Spell spell, long now) {
    if (suspicion != null && suspicion.hasPassed(baseline.meanMillis(), now)) {
      conclude(suspicion, now);
    }
    // Near the limit, a queue too short to notice would be learned bit by bit as normal.
    if (suspicion == null && (spell.open() < FEW_CALLS || ceiling.isRoomy(spell.open(), now))) {
      baseline = baseline.plus(spell.count(), spell.sum(), spell.squares());
    }
  }

  /**
   * The tool is as fast as usual again. If guesses filled it, the limit stands. But a tool that was
   * slow by itself looked full at whatever load it had, and that says nothing of what it can hold.
   */
  private void conclude(Suspicion passed, long now) {
    boolean shrunk = ceiling.limit(now) < SHRUNK * passed.before.limit(now);
    if (passed.wasSlowByItself() || (shrunk && now - restoredAt > AGAIN_MILLIS)) {
      ceiling = passed.before;
      restoredAt = passed.outlastedGuesses ? restoredAt : now;
    } else if (now - refusedAt > AGAIN_MILLIS) {
      refusedAt = 0; // The limit now rests on latency, for which no confirmed call is held back.
    }
    suspicion = null;
  }

  private void onSlow(Spell spell, Quota quota, long now) {
    double delay = Math.max(0, baseline.delay(spell.level()));
    if (suspicion == null) {
      suspicion = new Suspicion(ceiling.copy(), now);
    }
    suspicion.outlastedGuesses |= now - guessedAt > 3 * baseline.meanMillis() + 2_000;
    // Calls wait for as large a share of their time as waiting calls are of those that are open.
    double estimate = spell.open() / (1 + delay);
    double known = suspicion.before.limit(now);
    if (known > 0 && estimate >= SHRUNK * known) {
      suspicion.fitsKnownLimit(now);
    }
    if (suspicion.clears(spell, delay, quota, now)) {
      baseline = baseline.slowerBy(delay);
      ceiling = suspicion.before;
      suspicion = null;
    } else if (!baseline.isYoung() || suspicion.isRepeated()) {
      ceiling.full(estimate, baseline.meanMillis(), now);
    }
  }

  /** How many calls the cluster may have open and still start a guess. */
  int guessLimit(long now) {
    return Math.max(ceiling.calls(now), suspicion == null ? 0 : suspicion.trialCalls());
  }

  /** How many calls the tool takes before it answers 429. */
  int refusalLimit(long now) {
    Ceiling known = suspicion == null ? ceiling : suspicion.before;
    return refusedAt > 0 ? known.brim(now) : Quota.UNLIMITED;
  }

  Finding finding(long now) {
    return new Finding((int) Math.round(ceiling.limit(now)), baseline);
  }
}
