package dev.forkline.core.guard.servers;

/** Both measurements against one count of open calls: a path's own, or the whole server's. */
final class Gauge {
  /** For how many rounds of calls a latency counts, and for how many a call's success. */
  private static final double BEND_ROUNDS = Tune.get("bendrounds", 60);

  private static final double BRIM_ROUNDS = Tune.get("brimrounds", 10);

  final Bend bend = new Bend();
  final CongestionWindow rival = new CongestionWindow();
  double overUsual;
  private double usual;
  private int usualCalls;
  final Brim brim = new Brim();
  private final Latencies latencies = new Latencies();
  private final Memory timed = new Memory(BEND_ROUNDS);
  private final Memory sent = new Memory(BRIM_ROUNDS);

  void sent(int load, double roundMillis, long now) {
    brim.sent(load, sent.kept(roundMillis, now));
  }

  /** Takes in a call of this gauge's one path. */
  Latencies.Deviation timed(int load, long millis, double roundMillis, long now) {
    double kept = timed.kept(roundMillis, now);
    Latencies.Deviation call = latencies.add(load, millis, kept);
    bend.add(call, kept);
    if (rival.learnsUsual()) {
      usualCalls = Math.min(200, usualCalls + 1);
      usual += (Scale.level((double) millis) - usual) / usualCalls;
    }
    overUsual = Scale.level((double) millis) - usual;
    rival.add(load, overUsual);
    return call;
  }

  /** Takes in a call that its own path's gauge has compared with that path's others. */
  void timed(Latencies.Deviation call, double roundMillis, long now) {
    bend.add(call, timed.kept(roundMillis, now));
  }

  Latencies latencies() {
    return latencies;
  }

  void recall(Capacity known) {
    bend.recall(known);
    brim.recall(known);
  }

  Capacity capacity(long now) {
    if (CongestionWindow.CHOSEN) {
      return new Capacity(rival.window() / 1.25, false, brim.load(now), brim.until());
    }
    return Capacity.of(bend, brim, now);
  }
}
