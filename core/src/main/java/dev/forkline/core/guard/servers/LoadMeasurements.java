package dev.forkline.core.guard.servers;

/** Both measurements against one count of open calls: a path's own, or the whole server's. */
final class LoadMeasurements {
  /** For how many rounds of calls a latency counts in the mean, and a call towards the brim. */
  private static final double MEAN_ROUNDS = 60;

  private static final double BRIM_ROUNDS = 10;

  /** For so many rounds a server must be past its bend, and doing so much less, to have changed. */
  private static final double CHANGE_ROUNDS = 4;

  private static final double LESS_WORK = 0.85;

  /** Calls count towards a slowdown by how far their level passes this: half as slow again. */
  private static final double SLOWER = 0.4;

  /** The sum of that which chance does not reach, in variances, and at the least. */
  private static final double SLOWED_VARIANCES = 20;

  private static final double LEAST_SLOWED = 3;

  final LatencyKnee bend = new LatencyKnee();
  final FailureLoad brim = new FailureLoad();
  private final RoundClock timed = new RoundClock();
  private final RoundClock sent = new RoundClock();
  private final Throughput recent = new Throughput(CHANGE_ROUNDS / 2);
  private final Throughput usual = new Throughput(MEAN_ROUNDS);
  private final BendTrial trial = new BendTrial(bend);
  private Latencies latencies = new Latencies();
  private double roundsPastBend;
  private double slowness;

  void sent(int load, double roundMillis, long now) {
    brim.sent(load, 1 - sent.rounds(roundMillis, now) / BRIM_ROUNDS);
  }

  void ended(int calls, double roundMillis, long now) {
    recent.add(calls, roundMillis, now);
    usual.add(calls, roundMillis, now);
  }

  /** Takes in a call of this gauge's one path. */
  Latencies.Deviation timed(int load, long millis, double roundMillis, long now) {
    double rounds = timed.rounds(roundMillis, now);
    // The means must forget too, or each new call would prove the bend again from the same old
    // ones.
    double kept = Math.min(1 - rounds / MEAN_ROUNDS, trial.kept(load));
    Latencies.Deviation call = latencies.add(load, millis, kept);
    fit(call, load, rounds);
    return call;
  }

  /** Takes in a call of any path, which has been compared with that path's others. */
  void pooled(Latencies.Deviation call, int load, long millis, double roundMillis, long now) {
    double rounds = timed.rounds(roundMillis, now);
    latencies.add(1, millis, 1 - rounds / MEAN_ROUNDS);
    fit(call, load, rounds);
  }

  private void fit(Latencies.Deviation call, int load, double rounds) {
    if (load <= bend.firmSize()) {
      slowness = Math.max(0, slowness + call.level() - SLOWER);
    }
    bend.add(call);
    trial.add(load);
    roundsPastBend = bend.isSeen() && load > bend.size() ? roundsPastBend + rounds : 0;
  }

  /**
   * A server with a queue ends calls as fast as it ever has. One that stays slow while it does less
   * is no longer the server that was measured. Nor is one that has become slow at a load that it
   * used to take well, which fits no bend.
   */
  boolean hasChanged() {
    return (roundsPastBend > CHANGE_ROUNDS && recent.isBelow(LESS_WORK * usual.get()))
        || slowness > LEAST_SLOWED + SLOWED_VARIANCES * bend.variance();
  }

  /** Measures its size afresh, from a shut window. */
  void restart() {
    roundsPastBend = 0;
    slowness = 0;
    latencies = new Latencies();
    bend.restart();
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
