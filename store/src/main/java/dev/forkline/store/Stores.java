package dev.forkline.store;

import dev.forkline.core.state.Program;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All the stores of one node, with the thread that keeps them within their {@link Retention}. */
public final class Stores implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Stores.class);
  private static final Duration BUDGET_CHECK = Duration.ofSeconds(5);

  /** A round by age copies every file that holds anything expired, so those are rare. */
  private static final Duration AGE_CHECK = Duration.ofMinutes(8);

  /** Less dead space than this part of a shard's share is not worth a compaction. */
  private static final int WORTH_ONE_PART_IN = 20;

  private static final int FILES_IN_A_FULL_SHARD = 32;
  private static final int MIN_FILE_BYTES = 256 << 10;
  private static final int MAX_FILE_BYTES = 32 << 20;

  private final Path directory;
  private final Retention retention;
  private final LongSupplier clock;
  private final RocksOptions engine;
  private final Map<Integer, ShardStore> shards = new ConcurrentHashMap<>();
  private final ScheduledExecutorService expiry =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-expiry").daemon().factory());
  private volatile Ages ages = Ages.STEADY;
  private volatile BooleanSupplier waived = () -> false;

  private Stores(Path directory, Retention retention, LongSupplier clock) throws IOException {
    this.directory = directory;
    this.retention = retention;
    this.clock = clock;
    this.engine = new RocksOptions(directory);
  }

  /**
   * Opens no shard yet.
   *
   * @param directory for working files, which no restart needs
   * @param clock the cluster's. If it can jump ahead, see {@link #tellAgesBy}.
   */
  public static Stores open(Path directory, Retention retention, LongSupplier clock)
      throws IOException {
    var stores = new Stores(directory, retention, clock);
    stores.every(BUDGET_CHECK, () -> stores.expire(true));
    stores.every(ageCheck(retention), () -> stores.expire(false));
    return stores;
  }

  /** A short history is overstayed by half at most. */
  private static Duration ageCheck(Retention retention) {
    long seconds = retention.history().toSeconds() / 2;
    return Duration.ofSeconds(Math.clamp(seconds, BUDGET_CHECK.toSeconds(), AGE_CHECK.toSeconds()));
  }

  /** The store of a shard, always the same one. Call {@link ShardStore#restore} before using it. */
  public ShardStore shard(int shard) {
    return shards.computeIfAbsent(
        shard, _ -> new ShardStore(engine, directory.resolve("shard-" + shard), this::fileBytes));
  }

  /** A digest names a program by its content, so any shard's copy will do. */
  public Optional<Program> program(String digest) {
    for (ShardStore store : shards.values()) {
      try {
        Program found = store.program(digest);
        if (found != null) {
          return Optional.of(found);
        }
      } catch (StoreFailedException e) {
        LOG.debug("A store that is closed or damaged was passed over", e);
      }
    }
    return Optional.empty();
  }

  private int fileBytes() {
    long share = retention.diskBudgetBytes() / shards.size();
    return Math.clamp(share / FILES_IN_A_FULL_SHARD, MIN_FILE_BYTES, MAX_FILE_BYTES);
  }

  /** Runs a round of expiry now, and waits for it. */
  void expire() throws InterruptedException, ExecutionException {
    expiry.submit(() -> expire(false)).get();
  }

  /** From now on, histories, ids and alerts are as old as this says. */
  public void tellAgesBy(Ages judge) {
    ages = judge;
  }

  /** From now on, no history goes for want of space while this says so. */
  public void waiveBudgetWhile(BooleanSupplier condition) {
    waived = condition;
  }

  private void expire(boolean onlyOverBudget) {
    boolean bound = !waived.getAsBoolean();
    if (bound && retention.mostForOneShard(sizes().values()) < Long.MAX_VALUE) {
      long worthBytes = retention.diskBudgetBytes() / shards.size() / WORTH_ONE_PART_IN;
      for (ShardStore store : shards.values()) {
        attempt(store, () -> store.reclaim(clock.getAsLong(), worthBytes));
      }
    }
    Map<ShardStore, Long> sizes = sizes();
    long most = bound ? retention.mostForOneShard(sizes.values()) : Long.MAX_VALUE;
    sizes.forEach(
        (store, bytes) -> {
          if (!onlyOverBudget || bytes > most) {
            attempt(
                store,
                () -> store.expire(clock.getAsLong(), ages, retention.history().toMillis(), most));
            attempt(store, () -> store.thin(onlyOverBudget ? most / WORTH_ONE_PART_IN : 0));
          }
        });
  }

  /** Of the stores that are open. */
  private Map<ShardStore, Long> sizes() {
    var sizes = new LinkedHashMap<ShardStore, Long>();
    for (ShardStore store : shards.values()) {
      attempt(store, () -> sizes.put(store, store.diskBytes()));
    }
    return sizes;
  }

  private static void attempt(ShardStore store, Runnable work) {
    try {
      work.run();
    } catch (StoreFailedException e) {
      if (store.isOpen()) {
        LOG.warn("Could not expire old workflows, and will try again: {}", e.getMessage());
      }
    } catch (RuntimeException e) {
      LOG.error("Could not expire old workflows", e); // Thrown on, it would end the schedule.
    }
  }

  private void every(Duration period, Runnable task) {
    expiry.scheduleWithFixedDelay(task, period.toSeconds(), period.toSeconds(), TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    shards.values().forEach(ShardStore::close);
    expiry.close();
    engine.close();
  }
}
