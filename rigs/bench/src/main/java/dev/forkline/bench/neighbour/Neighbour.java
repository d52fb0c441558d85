package dev.forkline.bench.neighbour;

import dev.forkline.bench.report.Spread;
import dev.forkline.bench.tools.Micros;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/** The quiet namespace. It starts workflows at a steady rate, however the earlier ones fare. */
final class Neighbour implements AutoCloseable {
  /** Twice its tools' time. */
  static final double CALM_P99_SECONDS = 0.4;

  private static final int WORKFLOWS_A_SECOND = 20;
  private static final double MAX_WARM_UP_SECONDS = 120;
  private static final Chain RUNBOOK = new Chain(1, 100);
  private static final double PATIENCE_SECONDS = 30;

  private final Tenant tenant;
  private final Map<String, Histogram> waitsByPhase = new LinkedHashMap<>();
  private volatile Histogram waits = new SynchronizedHistogram(3);
  private final CompletableFuture<Void> arrivals;
  private volatile boolean stopped;

  Neighbour(Tenant tenant) throws IOException {
    this.tenant = tenant;
    RUNBOOK.define(tenant);
    arrivals = CompletableFuture.runAsync(this::arrive, Thread::startVirtualThread);
  }

  /** Returns once nearly every workflow keeps its tools' pace, or when that is past hoping for. */
  void warmUp() {
    long giveUp = Micros.now() + Micros.of(MAX_WARM_UP_SECONDS);
    do {
      waits = new SynchronizedHistogram(3);
      Micros.sleep(5);
    } while (Micros.now() < giveUp
        && (waits.getTotalCount() == 0 || Spread.of(waits).p99() > CALM_P99_SECONDS));
  }

  /** Workflows that start from now on are timed under this name. */
  void enter(String phase) {
    waits = waitsByPhase.computeIfAbsent(phase, _ -> new SynchronizedHistogram(3));
  }

  Map<String, Spread> waits() {
    var spreads = new LinkedHashMap<String, Spread>();
    waitsByPhase.forEach((phase, micros) -> spreads.put(phase, Spread.of(micros)));
    return spreads;
  }

  private void arrive() {
    long start = Micros.now();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long n = 0; !stopped; n++) {
        long due = start + n * 1_000_000 / WORKFLOWS_A_SECOND;
        Micros.sleepUntil(due);
        var id = "n" + n;
        var timed = waits;
        threads.execute(
            () -> {
              long deadline = due + Micros.of(PATIENCE_SECONDS);
              if (tenant.submit(id, Map.of(), deadline)) {
                tenant.check(id, RUNBOOK.serialRun(id), deadline);
              }
              timed.recordValue(Micros.now() - due);
            });
      }
    }
  }

  /** Waits for the workflows that have started. */
  void finish() {
    stopped = true;
    arrivals.join();
  }

  @Override
  public void close() {
    finish();
  }
}
