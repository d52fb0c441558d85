package dev.forkline.core.guard.servers;

/** Both measurements against one count of open calls: a path's own, or the whole server's. */
final class Gauge {
  /** For how many rounds of calls a latency counts in the mean, and a call towards the brim. */
  private static final double MEAN_ROUNDS = 60;

  private static final double BRIM_ROUNDS = 10;

  /**
   * After so many rounds past the bend with no let-up, calls are no longer compared with those from
   * before. A server that has simply become slower then shows that load makes no difference.
   */
  private static final double RESTART_ROUNDS = 15;

  final Bend bend = new Bend();
  final Brim brim = new Brim();
  private Latencies latencies = new Latencies();
  private double roundsPastBend;
  private final Memory timed = new Memory(MEAN_ROUNDS);
  private final Memory sent = new Memory(BRIM_ROUNDS);

  void sent(int load, double roundMillis, long now) {
    brim.sent(load, sent.kept(roundMillis, now));
  }

  /** Takes in a call of this gauge's one path. */
  Latencies.Deviation timed(int load, long millis, double roundMillis, long now) {
    double kept = timed.kept(roundMillis, now);
    boolean past = bend.isSeen() && load > bend.size();
    roundsPastBend = past ? roundsPastBend + (1 - kept) * MEAN_ROUNDS : 0;
    if (roundsPastBend > RESTART_ROUNDS) {
      roundsPastBend = 0;
      latencies = new Latencies();
    }
    Latencies.Deviation call = latencies.add(load, millis, kept);
    bend.add(call);
    return call;
  }

  Latencies latencies() {
    return latencies;
  }

  void recall(Capacity known) {
    bend.recall(known);
    brim.recall(known);
  }

  Capacity capacity(long now) {
    return Capacity.of(bend, brim, now);
  }
}
