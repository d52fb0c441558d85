package dev.forkline.store;

import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.store.expiry.Retention;
import dev.forkline.store.history.StoreSnapshots;
import dev.forkline.store.listing.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures one node's stores on Linux. Arguments: an empty directory, the number of workflows, and
 * the largest output in bytes. See journal/storage.md.
 */
final class StoreBenchmark {
  private static final int SHARDS = 24;
  private static final int STEPS = 11;
  private static final int LIVE_PER_SHARD = 1700;
  private static final int STEPS_PER_BATCH = 20;
  private static final long SNAPSHOT_BYTES = 64 << 20;

  private final Path directory;
  private final Random random = new Random(1);
  private final AtomicLong clock = new AtomicLong();
  private final List<Json> outputs;
  private final Stores stores;
  private final long[] unsnapshotted = new long[SHARDS];
  private final int[] snapshots = new int[SHARDS];
  private long outputBytes;

  private StoreBenchmark(Path directory, int largest) throws IOException {
    this.directory = directory;
    var keepAll = new Retention(Duration.ofDays(7), Long.MAX_VALUE);
    stores = Stores.open(directory.resolve("work"), keepAll, clock::get);
    outputs = IntStream.range(0, 20_000).mapToObj(_ -> logLines(largest)).toList();
  }

  public static void main(String[] args) throws Exception {
    var benchmark = new StoreBenchmark(Path.of(args[0]), Integer.parseInt(args[2]));
    try (var _ = benchmark.stores) {
      benchmark.run(Integer.parseInt(args[1]));
    }
  }

  private void run(int workflows) throws Exception {
    time("open empty", 1, () -> eachShard(shard -> stores.shard(shard).restore(null)));
    long cpu = cpuMicros();
    long steps = fill(workflows);
    System.out.printf(
        "%d steps, %d MB of outputs: %.1f us of CPU a step, %d MB written, %d MB kept%n",
        steps,
        outputBytes >> 20,
        (cpuMicros() - cpu) / (double) steps,
        counter("io", "wchar:") >> 20,
        diskBytes() >> 20);
    System.out.printf("resident: %d MB%n", counter("status", "VmRSS:") >> 10);
    time("restart", 1, () -> eachShard(shard -> stores.shard(shard).restore(snapshot(shard, 0))));
    time("absent id", 200_000, () -> stores.shard(0).progress(key(-random.nextInt(1 << 30) - 1)));
    time("whole workflow", 5_000, () -> readWhole(random.nextInt(workflows / SHARDS)));
    time("first page of 100", 50, () -> list(Set.of(), null, Long.MAX_VALUE));
    time("page from the middle", 50, () -> list(Set.of(), null, clock.get() / 2));
    time("rare status and runbook", 50, () -> list(Set.of(Status.FAILED), "r3", Long.MAX_VALUE));
    clock.addAndGet(Duration.ofDays(8).toMillis());
    cpu = cpuMicros();
    stores.expire();
    System.out.printf(
        "expiring all: %.1f us of CPU a step, %d MB kept%n",
        (cpuMicros() - cpu) / (double) steps, diskBytes() >> 20);
    time("first page after expiry", 5, () -> list(Set.of(), null, Long.MAX_VALUE));
  }

  /** Each shard keeps many workflows open, and advances them in turn, as at peak. */
  private long fill(int workflows) throws Exception {
    long steps = 0;
    for (int first = 0; first < workflows / SHARDS; first += LIVE_PER_SHARD) {
      long start = clock.addAndGet(24_000);
      for (int step = 0; step < STEPS; step++) {
        for (int from = 0; from < LIVE_PER_SHARD; from += STEPS_PER_BATCH) {
          var facts = new ArrayList<Fact>();
          long before = outputBytes;
          for (int i = from; i < from + STEPS_PER_BATCH; i++) {
            advance(new Facts(key(first + i), "r" + i % 7, start + i), step, facts);
          }
          long bytes = outputBytes - before;
          outputBytes += bytes * (SHARDS - 1);
          steps += STEPS_PER_BATCH * SHARDS;
          eachShard(shard -> apply(shard, new Batch(facts), bytes + 300 * STEPS_PER_BATCH));
        }
      }
    }
    eachShard(this::takeSnapshot);
    return steps;
  }

  private void advance(Facts workflow, int step, List<Fact> facts) {
    if (step == 0) {
      facts.addAll(workflow.start().facts());
    }
    Json output = outputs.get(random.nextInt(outputs.size()));
    outputBytes += output.size();
    facts.addAll(workflow.step(step, output).facts());
    if (step == STEPS - 1) {
      Status status = random.nextInt(1000) == 0 ? Status.FAILED : Status.COMPLETED;
      facts.addAll(workflow.end(STEPS, status, workflow.startedAt() + 20_000).facts());
    }
  }

  private void apply(int shard, Batch batch, long logBytes) throws IOException {
    stores.shard(shard).apply(batch);
    unsnapshotted[shard] += logBytes;
    if (unsnapshotted[shard] > SNAPSHOT_BYTES) {
      takeSnapshot(shard);
    }
  }

  private void takeSnapshot(int shard) throws IOException {
    unsnapshotted[shard] = 0;
    snapshots[shard]++;
    stores.shard(shard).snapshot(snapshot(shard, 0));
    StoreSnapshots.delete(snapshot(shard, 1));
  }

  private Path snapshot(int shard, int age) {
    return directory.resolve("snapshot-" + shard + "-" + (snapshots[shard] - age));
  }

  private void readWhole(int number) {
    ShardStore store = stores.shard(random.nextInt(SHARDS));
    store.progress(key(number));
    store.submission(key(number));
    store.steps(key(number), 0, STEPS);
  }

  private void list(Set<Status> statuses, @Nullable String runbook, long before) {
    var query = new Query("default", statuses, runbook, false, 0, before, null, 100);
    query.merge(IntStream.range(0, SHARDS).mapToObj(s -> stores.shard(s).list(query)).toList());
  }

  private long diskBytes() {
    return IntStream.range(0, SHARDS).mapToLong(shard -> stores.shard(shard).diskBytes()).sum();
  }

  /** Sizes are spread evenly on a log scale from 200 bytes. */
  private Json logLines(int largest) {
    double size = 200 * Math.pow(largest / 200.0, random.nextDouble());
    var text = new StringBuilder("\"");
    while (text.length() < size) {
      text.append(
          "%d level=error svc-%d trace=%016x upstream timed out after %d ms; "
              .formatted(
                  1_800_000_000 + random.nextInt(9999),
                  random.nextInt(50),
                  random.nextLong(),
                  random.nextInt(9000)));
    }
    return Json.parse(text + "\"");
  }

  private static WorkflowKey key(int number) {
    return new WorkflowKey("default", "inc-" + Long.toHexString(number * 0x9E3779B97F4A7C15L));
  }

  private static void time(String what, int times, Work work) throws Exception {
    long start = System.nanoTime();
    for (int i = 0; i < times; i++) {
      work.run();
    }
    System.out.printf("%s: %.3f ms%n", what, (System.nanoTime() - start) / 1e6 / times);
  }

  private static void eachShard(ShardWork work) throws IOException {
    for (int shard = 0; shard < SHARDS; shard++) {
      work.run(shard);
    }
  }

  private static long cpuMicros() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1000;
  }

  private static long counter(String file, String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/self", file)).stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  private interface Work {
    void run() throws Exception;
  }

  private interface ShardWork {
    void run(int shard) throws IOException;
  }
}
