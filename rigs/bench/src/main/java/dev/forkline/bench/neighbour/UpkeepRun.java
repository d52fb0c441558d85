package dev.forkline.bench.neighbour;

import dev.forkline.bench.cluster.Cluster;
import dev.forkline.bench.cluster.LocalCluster;
import dev.forkline.bench.cluster.Meter;
import dev.forkline.bench.report.Spread;
import dev.forkline.bench.tools.Micros;
import java.io.IOException;
import java.io.PrintWriter;

/** Takes a cluster with so many namespaces through traffic, idleness and a restart. */
record UpkeepRun(LocalCluster local, Testbed testbed, PrintWriter log) {
  /** Long enough for leases to end and for the compiler to fall quiet. */
  private static final double SETTLE_SECONDS = 45;

  private static final double IDLE_SECONDS = 30;

  Upkeep run(int namespaces, Crowd.Traffic traffic) throws IOException {
    log.println("Defining " + namespaces + " namespaces on a cluster in " + local.dir());
    Cluster cluster = up();
    var meter = new Meter(cluster.nodes());
    try (var admin = new Tenant(cluster, "default")) {
      long start = Micros.now();
      var crowd = new Crowd(admin, namespaces, traffic.seed());
      double defining = secondsSince(start);

      log.println("Sending traffic");
      crowd.send(traffic.rate(), traffic.seconds());
      double cpu = meter.read().cpuSeconds();
      Spread waits = crowd.send(traffic.rate(), traffic.seconds());
      double millisAStep = 1e3 * (meter.read().cpuSeconds() - cpu) / waits.count() / Crowd.STEPS;

      log.println("Idling");
      Micros.sleep(SETTLE_SECONDS);
      cpu = meter.read().cpuSeconds();
      Micros.sleep(IDLE_SECONDS);
      Meter.Reading idle = meter.read();
      long metricsBytes = admin.largestScrape();

      log.println("Restarting");
      local.down();
      start = Micros.now();
      var restarted = new Meter(up().nodes());
      crowd.send(1, 1);
      return new Upkeep(
          namespaces,
          defining,
          millisAStep,
          waits,
          (idle.cpuSeconds() - cpu) / IDLE_SECONDS,
          idle.residentBytes(),
          metricsBytes,
          secondsSince(start),
          restarted.read().residentBytes(),
          admin.fates.summary());
    }
  }

  private Cluster up() throws IOException {
    return local.up(Testbed.COORDINATORS, testbed.workers, testbed.port);
  }

  private static double secondsSince(long micros) {
    return (Micros.now() - micros) / 1e6;
  }
}
