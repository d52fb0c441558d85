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

  private final Slowdown slowdown = new Slowdown();
  private final Fading answered = new Fading(MEAN_MILLIS);
  private final Fading answeredMillis = new Fading(MEAN_MILLIS);
  private final Ceiling ceiling;
  private Baseline baseline;
  private boolean refuses;
  private @Nullable Suspicion suspicion;

  LimitFinder(Finding known, long now) {
    baseline = known.baseline();
    ceiling = new Ceiling(known.limit(), now);
  }

  /** Takes in one gate's report. {@code open} is the whole cluster's. */
  void observe(Signs signs, int open, long now) {
    if (suspicion == null && signs.answered() > 0) {
      answered.add(signs.answered(), now);
      answeredMillis.add((double) signs.answeredMillis(), now);
      baseline = baseline.withMean(answeredMillis.get(now) / answered.get(now));
    }
    for (Sample sample : signs.samples()) {
      Spell spell = slowdown.add(sample, baseline);
      if (spell != null && spell.slow() && spell.open() >= FEW_CALLS) {
        onSlow(spell, now);
      } else if (spell != null) {
        onCalm(spell, now);
      }
    }
    if (signs.throttled() > 0) {
      refuses = true;
      // Both counts can include calls that were refused, so the lower is the better.
      ceiling.full(Math.min(signs.throttledAt(), open), now);
    }
    if (signs.guessesHeld() > 0) {
      ceiling.pressed(baseline.meanMillis(), now);
    }
  }

  private void onCalm(Spell spell, long now) {
    if (suspicion != null && suspicion.hasPassed(baseline.meanMillis(), now)) {
      suspicion = null;
    }
    // Near the limit, a queue too short to notice would be learned bit by bit as normal.
    if (suspicion == null && (spell.open() < FEW_CALLS || ceiling.isRoomy(spell.open(), now))) {
      baseline = baseline.plus(spell.count(), spell.sum(), spell.squares());
    }
  }

  private void onSlow(Spell spell, long now) {
    double delay = Math.max(0, baseline.delay(spell.level()));
    if (suspicion == null) {
      suspicion = new Suspicion(ceiling.limit(now), now);
    }
    if (suspicion.clears(spell, delay, now)) {
      baseline = baseline.slowerBy(delay);
      ceiling.restore(suspicion.limitBefore);
      suspicion = null;
    } else if (!baseline.isYoung() || suspicion.isRepeated()) {
      refuses = false;
      // Calls wait for as large a share of their time as waiting calls are of those that are open.
      ceiling.full(spell.open() / (1 + delay), now);
    }
  }

  /** How many calls the cluster may have open and still start a guess. */
  int guessLimit(long now) {
    return Math.max(ceiling.calls(now), suspicion == null ? 0 : suspicion.trialCalls());
  }

  /** How many calls the tool takes before it answers 429. */
  int refusalLimit(long now) {
    return refuses ? ceiling.brim(now) : Quota.UNLIMITED;
  }

  Finding finding(long now) {
    return new Finding((int) Math.round(ceiling.limit(now)), baseline);
  }
}
