package dev.forkline.bench.neighbour;

import dev.forkline.bench.cluster.Cluster;
import dev.forkline.bench.cluster.Meter;
import dev.forkline.bench.tools.Micros;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * One heavy load on a fresh cluster: calm first, then the load, then the reading of its answers.
 */
final class Ordeal {
  private static final int WATCH_MILLIS = 200;

  record Settings(int scale, double calmSeconds, double patienceSeconds) {}

  private final Cluster cluster;
  private final MemoryCap cap;
  private final LogMeter log;
  private final Meter meter;

  private record Sample(double seconds, double cpuSeconds, long logBytes) {
    Sample since(Sample start) {
      return new Sample(
          seconds - start.seconds, cpuSeconds - start.cpuSeconds, logBytes - start.logBytes);
    }

    double cores() {
      return cpuSeconds / seconds;
    }
  }

  Ordeal(Cluster cluster, MemoryCap cap, LogMeter log) {
    this.cluster = cluster;
    this.cap = cap;
    this.log = log;
    meter = new Meter(cluster.nodes());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Closing the executor ends the watch.
  Findings run(String name, HeavyLoad load, Settings settings) throws IOException {
    try (var watch = Executors.newSingleThreadScheduledExecutor();
        var quiet = new Tenant(cluster, "neighbour");
        var heavy = new Tenant(cluster, "heavy");
        var neighbour = new Neighbour(quiet)) {
      watch.scheduleWithFixedDelay(cap::enforce, 0, WATCH_MILLIS, TimeUnit.MILLISECONDS);
      watch.scheduleWithFixedDelay(log::read, 0, WATCH_MILLIS, TimeUnit.MILLISECONDS);
      neighbour.warmUp();
      long refusedWhileCold = quiet.refusals();
      neighbour.enter(Findings.CALM);
      Sample start = sample();
      Micros.sleep(settings.calmSeconds());
      Sample calm = sample().since(start);

      neighbour.enter("under the load");
      start = sample();
      long deadline = Micros.now() + Micros.of(settings.patienceSeconds());
      String stuck = null;
      try {
        load.run(heavy, new HeavyLoad.Terms(settings.scale(), deadline));
      } catch (IOException e) {
        stuck = String.valueOf(e.getMessage());
      }
      Sample loaded = sample().since(start);
      if (stuck == null) {
        neighbour.enter("while answers are read");
        load.check(heavy, Micros.now() + Micros.of(settings.patienceSeconds()));
      }
      neighbour.finish();

      long neighboursLog = Math.round(calm.logBytes() * loaded.seconds() / calm.seconds());
      return new Findings(
          name,
          settings.scale(),
          new Findings.Nodes(cap.exited(), cap.peakBytesByRole(), calm.cores(), loaded.cores()),
          new Findings.Quiet(
              neighbour.waits(),
              quiet.refusals() - refusedWhileCold,
              quiet.tools.repeatedWrites(),
              quiet.fates.summary()),
          new Findings.Heavy(
              loaded.seconds(),
              heavy.tools.calls(),
              Math.max(0, loaded.logBytes() - neighboursLog),
              heavy.tools.repeatedWrites(),
              load.needs(),
              load.mayBeRefused(settings.scale()),
              heavy.fates.summary(),
              stuck,
              load.goals()));
    }
  }

  private Sample sample() {
    return new Sample(Micros.now() / 1e6, meter.read().cpuSeconds(), log.read());
  }
}
