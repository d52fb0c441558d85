package dev.forkline.sim.world;

import java.util.List;
import java.util.SplittableRandom;

/** Seeded chance. */
public final class Dice {
  private final SplittableRandom random;

  public Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  public boolean chance(double odds) {
    return odds > 0 && random.nextDouble() < odds;
  }

  public double fraction() {
    return random.nextDouble();
  }

  /** Both ends are included. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  /** Each order of magnitude is as likely as any other, so that both races and time-outs occur. */
  public long millis(long least, long most) {
    return Math.round(least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  public <T> T among(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  @SafeVarargs
  public final <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
