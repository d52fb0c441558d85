package dev.forkline.core.guard.servers;

/**
 * The rival of {@link Bend}, chosen with -Dcwnd=1: grows by a quarter for each round of answers in
 * their usual time, and shrinks by a fifth for each slow round. The usual time is learned only
 * while guesses are drained: at first, and for three rounds in thirty.
 */
final class CongestionWindow {
  static final boolean CHOSEN = Tune.get("cwnd", 0) > 0;
  private static final double TARGET = Tune.get("target", 0.15);
  private static final int LEAST_ROUND = 16;

  private double window = 4;
  private int rounds;
  private int calls;
  private int most;
  private double delay;

  /** Whether the answers that now come in were sent with no guesses beside them. */
  boolean learnsUsual() {
    return rounds < 2 || (rounds >= 30 && rounds % 30 >= 2 && rounds % 30 < 4);
  }

  void add(int load, double overUsual) {
    delay += overUsual;
    most = Math.max(most, load);
    if (++calls >= Math.max(LEAST_ROUND, most)) {
      if (delay / calls > TARGET) {
        window = Math.max(4, 0.8 * Math.min(window, most));
      } else {
        window = Math.max(window, Math.min(1.25 * most, 1.25 * Math.max(window, 0.8 * most)));
      }
      rounds++;
      calls = 0;
      most = 0;
      delay = 0;
    }
  }

  double window() {
    return rounds % 30 < 3 ? 4 : window;
  }
}
