package dev.forkline.replication.measure;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Appends at a steady rate to the groups that a node leads, one entry in flight for each. */
final class Load {
  private final Map<Integer, Function<byte[], CompletableFuture<?>>> led =
      new ConcurrentHashMap<>();
  private final Set<Integer> busy = ConcurrentHashMap.newKeySet();
  private final List<Long> micros = new ArrayList<>();

  private int terms;

  synchronized void leading(int group, Function<byte[], CompletableFuture<?>> append) {
    terms++;
    led.put(group, append);
    System.out.println("leading " + group);
  }

  void deposed(int group) {
    led.remove(group);
  }

  /** Takes orders from the standard input, and answers each with the figures since the last. */
  void run(int entryBytes) {
    byte[] entry = new byte[entryBytes];
    long period = 1_000_000L * RoundCost.GROUPS / RoundCost.ROUNDS_A_SECOND;
    var timer = Executors.newSingleThreadScheduledExecutor();
    var ticks = new ArrayList<Future<?>>();
    for (String order = IO.readln(); order != null; order = IO.readln()) {
      ticks.forEach(tick -> tick.cancel(false));
      for (int group = 0; group < RoundCost.GROUPS && order.equals("load"); group++) {
        int g = group;
        ticks.add(
            timer.scheduleAtFixedRate(
                () -> append(g, entry),
                period * g / RoundCost.GROUPS,
                period,
                TimeUnit.MICROSECONDS));
      }
      report();
    }
    Runtime.getRuntime().halt(0);
  }

  private void append(int group, byte[] entry) {
    var log = led.get(group);
    if (log != null && busy.add(group)) {
      long start = System.nanoTime();
      log.apply(entry)
          .whenComplete((_, _) -> busy.remove(group))
          .thenRun(() -> took((System.nanoTime() - start) / 1_000));
    }
  }

  private synchronized void took(long elapsed) {
    micros.add(elapsed);
  }

  private synchronized void report() {
    int n = micros.size();
    Collections.sort(micros);
    System.out.printf(
        "%d rounds, p50 %d us, p99 %d us, %d new terms, %d threads%n",
        n,
        n == 0 ? 0 : micros.get(n / 2),
        n == 0 ? 0 : micros.get(n * 99 / 100),
        terms,
        ManagementFactory.getThreadMXBean().getThreadCount());
    micros.clear();
    terms = 0;
  }
}
