package dev.forkline.sim;

import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.Violation;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Many seeds, side by side, and what they reached. */
public final class Campaign {
  /** Neighbouring seeds share runbooks, so a thread takes several at a time. */
  private static final int SEEDS_PER_TURN = 40;

  private final Map<Race, Long> races = new EnumMap<>(Race.class);
  private final TreeMap<Long, RuntimeException> failures = new TreeMap<>();
  private final int maxFailures;
  private long seeds;
  private long events;

  private Campaign(int maxFailures) {
    this.maxFailures = maxFailures;
  }

  /** Runs {@code count} seeds from {@code first}, or stops soon after {@code maxFailures} fail. */
  public static Campaign run(long first, long count, int threads, int maxFailures) {
    var campaign = new Campaign(maxFailures);
    var next = new AtomicLong(first);
    try (var pool = Executors.newFixedThreadPool(threads)) {
      IntStream.range(0, threads)
          .mapToObj(_ -> CompletableFuture.runAsync(() -> campaign.work(next, first + count), pool))
          .toList()
          .forEach(CompletableFuture::join);
    }
    return campaign;
  }

  private void work(AtomicLong next, long end) {
    for (long from; (from = next.getAndAdd(SEEDS_PER_TURN)) < end; ) {
      for (long seed = from; seed < Math.min(from + SEEDS_PER_TURN, end); seed++) {
        if (!add(Simulation.run(seed, null))) {
          return;
        }
      }
    }
  }

  /** Returns whether to go on. */
  private synchronized boolean add(Simulation.Verdict verdict) {
    seeds++;
    events += verdict.events();
    verdict.races().forEach(race -> races.merge(race, 1L, Long::sum));
    if (verdict.failure() != null) {
      failures.put(verdict.seed(), verdict.failure());
    }
    return failures.size() < maxFailures;
  }

  public synchronized long seeds() {
    return seeds;
  }

  public synchronized long events() {
    return events;
  }

  /** In how many seeds a race was run. */
  public synchronized long count(Race race) {
    return races.getOrDefault(race, 0L);
  }

  public List<Race> unreached() {
    return Stream.of(Race.values()).filter(race -> count(race) == 0).toList();
  }

  /** One line for each failed seed. */
  public synchronized List<String> failures() {
    return failures.entrySet().stream()
        .map(failure -> "seed " + failure.getKey() + ": " + describe(failure.getValue()))
        .toList();
  }

  private static String describe(RuntimeException failure) {
    return failure instanceof Violation ? String.valueOf(failure.getMessage()) : failure.toString();
  }
}
