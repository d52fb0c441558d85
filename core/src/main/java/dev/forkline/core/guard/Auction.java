package dev.forkline.core.guard;

/**
 * Gives scarce room to the best bids. No bid can wait for a better one, so each is ranked among
 * those that came just before it: the less room is left, the higher it must rank.
 */
final class Auction {
  private static final int REMEMBERED = 64;
  private static final double BAND = 1;

  /** A tool that is all but idle takes even a preparation that is seldom needed. */
  private static final double MOST_KEPT = 0.9;

  private final float[] worths = new float[REMEMBERED];
  private int next;

  /** Whether a bid wins one of the {@code room} places that are left of {@code places}. */
  boolean wins(CallGate.Bid bid, int room, int places) {
    if (bid.prepared()) {
      return room > keptFrom(bid, places);
    }
    float worth = (float) bid.worth();
    worths[next] = worth;
    next = (next + 1) % REMEMBERED;
    // Open calls vary by chance by about the root of their number. Room beyond that is not scarce.
    double plenty = BAND * Math.sqrt(places);
    if (room >= plenty || room <= 0) {
      return room > 0;
    }
    int better = 0;
    for (float other : worths) {
      better += other > worth ? 1 : 0;
    }
    return better < REMEMBERED * room / plenty;
  }

  /**
   * Nobody waits for a preparation, so it stops where guesses begin to compete. One that will be
   * needed only moves a call earlier. The less likely that is, the more room it must leave.
   */
  private static double keptFrom(CallGate.Bid preparation, int places) {
    double doubt = 1 - preparation.odds();
    double contested = Math.min(BAND * Math.sqrt(places), places / 2.0);
    return contested + Math.min(2 * doubt * doubt, MOST_KEPT) * (places - contested);
  }
}
