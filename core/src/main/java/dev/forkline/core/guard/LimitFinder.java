package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Finding;
import dev.forkline.core.guard.Mail.Signs;
import dev.forkline.core.guard.Slowdown.Spell;
import org.jspecify.annotations.Nullable;

/** Finds how many calls a tool can work on at once, from its 429s and its latency. */
final class LimitFinder {
  private static final double MARGIN = 0.96;
  private static final double MARGIN429 = 0.98;
  private static final double GROW = 0.002;
  private static final long HOLD = 20_000;

  private final Slowdown slowdown = new Slowdown();
  private final Refusals refusals = new Refusals();
  private final Fading answered = new Fading(10_000);
  private final Fading answeredMillis = new Fading(10_000);
  private Baseline baseline;
  private double knee;
  private double kneeBefore;
  private long fullAt;
  private long hold = HOLD;
  private long pressedMillis;
  private long pressedAt;
  private @Nullable Spell reference;
  private int slowSpells;
  private long flatSince;
  private long slowAt;
  private double margin = MARGIN;

  LimitFinder(Finding known, long now) {
    baseline = known.baseline();
    knee = known.limit();
    fullAt = now;
  }

  void observe(Signs signs, int open, long now) {
    refusals.observe(signs, open, now);
    if (slowSpells == 0) {
      answered.add(signs.answered(), now);
      answeredMillis.add((double) signs.answeredMillis(), now);
      if (signs.answered() > 0) {
        baseline = baseline.withMean(answeredMillis.get(now) / answered.get(now));
      }
    }
    for (var sample : signs.samples()) {
      Spell spell = slowdown.add(sample, baseline);
      if (spell != null && spell.slow()) {
        onSlow(spell, now);
      } else if (spell != null) {
        onCalm(spell, now);
      }
    }
    if (signs.throttled() > 0) {
      margin = MARGIN429;
      full(Math.min(signs.throttledAt(), Math.max(open, 1)), now);
    }
    if (signs.guessesHeld() > 0 && now - fullAt > hold) {
      pressedMillis += Math.min(now - pressedAt, 2 * Pacing.BUSY_MILLIS);
      pressedAt = now;
      if (growth() > 1.5) {
        knee = 0;
        pressedMillis = 0;
        hold = HOLD;
      }
    }
  }

  private double growth() {
    double s = pressedMillis / 1e3;
    return 1 + GROW * s * s;
  }

  private void full(double estimate, long now) {
    if (pressedMillis > 0) {
      hold = Math.abs(estimate / knee - 1) < 0.1 ? Math.min(hold * 2, 16 * HOLD) : HOLD;
    }
    knee = knee > 0 && now - fullAt < 3_000 ? 0.7 * knee + 0.3 * estimate : estimate;
    fullAt = now;
    pressedMillis = 0;
  }

  private void onCalm(Spell spell, long now) {
    if (now - slowAt > 3_000 + baseline.meanMillis()) {
      slowSpells = 0;
      reference = null;
      flatSince = 0;
    }
    if (slowSpells == 0 && (knee == 0 || spell.open() < knee * margin)) {
      baseline = baseline.plus(spell.count(), spell.sum(), spell.squares());
    }
  }

  private void onSlow(Spell spell, long now) {
    double delay = baseline.delay(spell.level());
    slowAt = now;
    if (slowSpells++ == 0) {
      kneeBefore = knee;
    }
    if (reference == null) {
      reference = slowSpells >= 2 ? spell : null;
    } else {
      double then = baseline.delay(reference.level());
      double predicted = Math.max(0, spell.open() / reference.open() * (1 + then) - 1);
      if (Math.abs(predicted - then) > 0.5 * Math.min(then, 0.4 * (1 + then))) {
        if (Math.abs(delay - then) >= Math.abs(delay - predicted)) {
          flatSince = 0;
        } else if (flatSince == 0) {
          flatSince = now;
        } else if (now - flatSince > 3_000) {
          baseline = baseline.slowerBy(Math.min(delay, then));
          knee = kneeBefore;
          slowSpells = 0;
          reference = null;
          flatSince = 0;
          return;
        }
      }
    }
    full(spell.open() / (1 + delay), now);
  }

  int guessLimit() {
    return knee == 0 ? Quota.UNLIMITED : (int) (knee * margin * growth());
  }

  int confirmedLimit(long now) {
    return refusals.limit(now);
  }

  Finding finding() {
    return new Finding((int) Math.round(knee), baseline);
  }
}
