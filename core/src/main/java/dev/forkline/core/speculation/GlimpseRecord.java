package dev.forkline.core.speculation;

/**
 * How the scouts or the hints of one facet have fared. With a trust of p, the answer is theirs with
 * odds p, and is otherwise as the predictor says. Thread-safe.
 */
final class GlimpseRecord {
  private static final int MEMORY = 100;

  /** A new one is believed, since only a trial can tell. That weighs as much as so many results. */
  private static final double PRIOR = 2;

  private static final double FIRST_TRUST = 0.8;

  // How often one held beyond the predictor's odds, and how often it could have.
  private double held;
  private double room;

  private double sent;
  private double wanting;
  private double shareOfTime;

  synchronized double trust() {
    return Math.max(0, (held + PRIOR * FIRST_TRUST) / (room + PRIOR));
  }

  /** The share of them that give the facet a value at all. */
  synchronized double answerRate() {
    return 1 - wanting / (sent + PRIOR);
  }

  /** How long one takes, as a share of its step's own time. */
  synchronized double shareOfTime() {
    return shareOfTime / (sent + PRIOR);
  }

  /** How much of the time that a wrong guess would lose is won back by one. */
  synchronized double shareOfMissSpared() {
    return trust() * answerRate() * Math.max(0, 1 - shareOfTime());
  }

  synchronized void ended(boolean answered, double itsShareOfTime) {
    sent = faded(sent) + 1;
    wanting = faded(wanting) + (answered ? 0 : 1);
    shareOfTime = faded(shareOfTime) + itsShareOfTime;
  }

  /** The predictor gave its value these odds, and the real answer has come. */
  synchronized void score(double odds, boolean cameTrue) {
    held = faded(held) + (cameTrue ? 1 : 0) - odds;
    room = faded(room) + 1 - odds;
  }

  private static double faded(double sum) {
    return sum * (1 - 1.0 / MEMORY);
  }
}
