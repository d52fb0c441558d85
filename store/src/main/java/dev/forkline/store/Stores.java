package dev.forkline.store;

import dev.forkline.core.state.Program;
import dev.forkline.store.expiry.Retention;
import dev.forkline.store.expiry.SpareReceipts;
import dev.forkline.store.failure.StoreFailedException;
import dev.forkline.store.rocks.RocksOptions;
import dev.forkline.store.tables.Ages;
import dev.forkline.store.tables.CopyRoom;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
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

  /**
   * The stores may pass the budget by a quarter, of which the {@link CopyRoom} leaves this much.
   */
  private static final int SPARE_ONE_PART_IN = 20;

  private static final String SHARD_PREFIX = "shard-";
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
  private final CopyRoom copyRoom;
  private final Exemptions exemptions;

  /** Those whose round by age is not over, the longest waiting first. */
  private final Set<ShardStore> unthinned = new LinkedHashSet<>();

  /** The same for their indexes. */
  private final Set<ShardStore> uncleared = new LinkedHashSet<>();

  private volatile boolean lacksRoom;
  private volatile IntPredicate isCharged = _ -> true;
  private volatile Predicate<String> isDeleted = _ -> false;
  private volatile Ages ages = Ages.STEADY;
  private volatile BooleanSupplier waived = () -> false;

  private Stores(Path directory, Retention retention, LongSupplier clock) throws IOException {
    this.directory = directory;
    this.retention = retention;
    this.clock = clock;
    this.engine = new RocksOptions(directory);
    exemptions = new Exemptions(retention.diskBudgetBytes());
    File disk = directory.toFile();
    copyRoom =
        new CopyRoom(
            retention.diskBudgetBytes(),
            disk.getTotalSpace(),
            disk::getUsableSpace,
            () -> shards.values().stream().mapToLong(ShardStore::copiedBytes).sum());
  }

  /** Deletes the working files that an earlier process has left, which may have filled the disk. */
  private static void discardIn(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      try (var left = Files.newDirectoryStream(directory, SHARD_PREFIX + "*")) {
        for (Path shard : left) {
          ShardStore.discardIn(shard);
        }
      }
    }
  }

  /**
   * Opens no shard yet.
   *
   * @param directory for working files, which no restart needs
   * @param clock the cluster's. If it can jump ahead, see {@link #tellAgesBy}.
   */
  public static Stores open(Path directory, Retention retention, LongSupplier clock)
      throws IOException {
    discardIn(directory);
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
        shard,
        _ ->
            new ShardStore(
                engine, directory.resolve(SHARD_PREFIX + shard), this::fileBytes, copyRoom));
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

  /** From now on, the programs go that only such namespaces have used. */
  public void tellDeletedBy(Predicate<String> namespace) {
    isDeleted = namespace;
  }

  /** From now on, all other shards have {@link Exemptions} from the budget. */
  public void chargeOnly(IntPredicate shard) {
    isCharged = shard;
  }

  /** Whether expiry waits for room that this shard's next snapshot would give back. */
  public boolean awaitsSnapshotOf(int shard) {
    return lacksRoom && shard(shard).copiedBytes() > 0;
  }

  /**
   * The least budget beside which the {@link SpareReceipts} fit, if each shard here becomes so
   * many. It reads every receipt.
   */
  public long budgetToGrow(int children) {
    long now = clock.getAsLong();
    return SPARE_ONE_PART_IN
        * sizes(shards.values(), store -> store.spareBytesAmong(children, now)).values().stream()
            .reduce(0L, Long::sum);
  }

  public long budgetBytes() {
    return retention.diskBudgetBytes();
  }

  private void expire(boolean onlyOverBudget) {
    measureRoom();
    clearIndexes();
    List<ShardStore> charged = charged();
    Map<ShardStore, Long> sizes = sizes(charged, ShardStore::neededBytes);
    if (mostForOne(sizes) < Long.MAX_VALUE) {
      long worthBytes = retention.diskBudgetBytes() / charged.size() / WORTH_ONE_PART_IN;
      for (ShardStore store : charged) {
        attempt(store, () -> store.reclaim(clock.getAsLong(), worthBytes));
      }
      sizes = sizes(charged, ShardStore::neededBytes);
    }
    long most = mostForOne(sizes);
    long historyMillis = retention.history().toMillis();
    for (ShardStore store : shards.values()) {
      long own = sizes.getOrDefault(store, 0L) > most ? most : Long.MAX_VALUE;
      if (!onlyOverBudget || own < Long.MAX_VALUE) {
        attempt(store, () -> store.expire(clock.getAsLong(), ages, historyMillis, own));
      }
    }
    if (!onlyOverBudget) {
      uncleared.addAll(shards.values());
      unthinned.addAll(shards.values());
      clearIndexes();
    }
    thin(sizes(charged, ShardStore::diskBytes));
  }

  /** A parent that has not seen its growth end cannot let go of what its children count. */
  private List<ShardStore> charged() {
    if (waived.getAsBoolean()) {
      return List.of();
    }
    var current = new TreeMap<>(shards);
    Map<ShardStore, Long> counts = sizes(current.values(), ShardStore::shardsCounted);
    long latest = counts.values().stream().reduce(1L, Math::max);
    current.values().removeIf(store -> counts.getOrDefault(store, 0L) != latest);
    var leaving = new TreeMap<>(current);
    leaving.keySet().removeIf(isCharged::test);
    current.values().removeAll(exemptions.among(sizes(leaving.values(), ShardStore::neededBytes)));
    return List.copyOf(current.values());
  }

  private void measureRoom() {
    copyRoom.beside(
        sizes(shards.values(), ShardStore::uncopiedBytes).values().stream().reduce(0L, Long::sum));
  }

  /** An index is copied whole, so one that waits goes before all else that would take the room. */
  private void clearIndexes() {
    var waiting = new ArrayList<ShardStore>();
    for (ShardStore store : uncleared) {
      copy(store, () -> store.clearIndex(clock.getAsLong(), ages, isDeleted), waiting);
    }
    uncleared.retainAll(waiting);
  }

  private void thin(Map<ShardStore, Long> charged) {
    measureRoom();
    var waiting = new ArrayList<ShardStore>();
    for (ShardStore store : unthinned) {
      copy(store, () -> store.thin(0), waiting);
    }
    unthinned.retainAll(waiting);
    if (mostForOne(charged) < Long.MAX_VALUE) {
      charged.forEach(
          (store, bytes) -> copy(store, () -> store.thin(1 + bytes / WORTH_ONE_PART_IN), waiting));
    }
    lacksRoom = !waiting.isEmpty() || !uncleared.isEmpty();
  }

  private static void copy(ShardStore store, BooleanSupplier hadRoom, List<ShardStore> waiting) {
    attempt(
        store,
        () -> {
          if (!hadRoom.getAsBoolean()) {
            waiting.add(store);
          }
        });
  }

  private long mostForOne(Map<ShardStore, Long> sizes) {
    return retention.mostForOneShard(sizes.values());
  }

  /** Of those that are open. */
  private static Map<ShardStore, Long> sizes(
      Collection<ShardStore> stores, ToLongFunction<ShardStore> size) {
    var sizes = new LinkedHashMap<ShardStore, Long>();
    for (ShardStore store : stores) {
      attempt(store, () -> sizes.put(store, size.applyAsLong(store)));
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
