package dev.forkline.bench.neighbour;

import dev.forkline.bench.report.Spread;
import dev.forkline.bench.tools.Micros;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.SynchronizedHistogram;

/** Finds the most that the cluster carries at its tools' pace, and then offers three times that. */
final class Overload implements HeavyLoad {
  private static final Chain RUNBOOK = new Chain(9, 300);
  private static final double MAX_SLOWDOWN = 1.15;
  private static final double FIRST_RATE = 40;
  private static final double GROWTH = 1.25;
  private static final double STAGE_SECONDS = 4;
  private static final double OVERLOAD_SECONDS = 30;

  /** A rate that fails once may only have met code that was not compiled yet. */
  private static final int TRIES = 3;

  private final LongAdder accepted = new LongAdder();
  private double capacity;
  private long nextId;
  private List<Goal> goals = List.of();

  /** Rates are a second, and the waits are those of the accepted workflows. */
  private record Stage(double offered, double ended, long refused, Spread waits) {
    double slowdown() {
      return waits.mean() / RUNBOOK.toolSeconds();
    }
  }

  Overload(double capacity) {
    this.capacity = capacity;
  }

  @Override
  public void run(Tenant tenant, Terms terms) throws IOException {
    RUNBOOK.define(tenant);
    if (capacity == 0) {
      findCapacity(tenant, terms);
    } else {
      offer(tenant, capacity, OVERLOAD_SECONDS, terms); // Only to warm the cluster.
    }
    double times = 3.0 * terms.scale();
    Stage over = offer(tenant, times * capacity, OVERLOAD_SECONDS, terms);
    goals =
        List.of(
            Goal.atLeast("Capacity, in workflows a second", capacity, FIRST_RATE),
            Goal.atLeast("Offered, over capacity", over.offered() / capacity, 0.9 * times),
            Goal.atMost("Accepted work's mean time over its tools'", over.slowdown(), MAX_SLOWDOWN),
            Goal.atLeast("Ended, over capacity", over.ended() / capacity, 0.9));
  }

  private void findCapacity(Tenant tenant, Terms terms) throws IOException {
    double rate = FIRST_RATE;
    for (int failures = 0; failures < TRIES; ) {
      Stage stage = offer(tenant, rate, STAGE_SECONDS, terms);
      if (stage.refused() == 0 && stage.slowdown() <= MAX_SLOWDOWN) {
        capacity = rate;
        rate *= GROWTH;
        failures = 0;
      } else {
        failures++;
      }
    }
    if (capacity == 0) {
      throw new IOException("the cluster does not carry " + FIRST_RATE + " workflows a second");
    }
  }

  /** Measures for {@code seconds}, once the first workflows have had time to end. */
  private Stage offer(Tenant tenant, double rate, double seconds, Terms terms) {
    var waits = new SynchronizedHistogram(3);
    var offered = new LongAdder();
    var ended = new LongAdder();
    var refused = new LongAdder();
    long start = Micros.now();
    long from = start + Micros.of(MAX_SLOWDOWN * RUNBOOK.toolSeconds());
    long until = from + Micros.of(seconds);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long n = 0; Micros.now() < until; n++) {
        Micros.sleepUntil(start + Micros.of(n / rate));
        var id = "h" + nextId++;
        threads.execute(
            () -> {
              long sent = Micros.now();
              offered.add(sent >= from && sent < until ? 1 : 0);
              if (!tenant.submit(id, Map.of(), 0)) {
                refused.increment();
                return;
              }
              accepted.increment();
              boolean right = tenant.check(id, RUNBOOK.serialRun(id), terms.deadline());
              long now = Micros.now();
              waits.recordValue(now - sent);
              ended.add(right && now >= from && now < until ? 1 : 0);
            });
      }
    }
    return new Stage(
        offered.sum() / seconds, ended.sum() / seconds, refused.sum(), Spread.of(waits));
  }

  @Override
  public boolean mayBeRefused(int scale) {
    return true;
  }

  @Override
  public Needs needs() {
    return new Needs(accepted.sum() * (RUNBOOK.reads() + 1), 0);
  }

  @Override
  public List<Goal> goals() {
    return goals;
  }
}
