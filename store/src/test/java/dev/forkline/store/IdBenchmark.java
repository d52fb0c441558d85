package dev.forkline.store;

import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.Json;
import dev.forkline.store.expiry.Retention;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures the disk that an id takes once its history has gone. Arguments: an empty directory, and
 * the number of workflows in one shard. Ids are random UUIDs, and no two requests are alike.
 */
final class IdBenchmark {
  private static final int PER_BATCH = 100;
  private static final int PER_EXPIRY = 50_000;

  /** As in one of 24 shards at 1,700 workflows a second. */
  private static final long MILLIS_APART = 14;

  private IdBenchmark() {}

  public static void main(String[] args) throws Exception {
    var clock = new AtomicLong(1_800_000_000_000L);
    var random = new Random(1);
    int count = Integer.parseInt(args[1]);
    var retention = new Retention(Duration.ofMinutes(1), Long.MAX_VALUE);
    try (Stores stores = Stores.open(Path.of(args[0]), retention, clock::get)) {
      ShardStore store = stores.shard(0);
      store.restore(null);
      for (int done = PER_BATCH; done <= count; done += PER_BATCH) {
        var facts = new ArrayList<Fact>();
        for (int i = 0; i < PER_BATCH; i++) {
          facts.addAll(life(random, clock.addAndGet(MILLIS_APART)));
        }
        store.apply(new Batch(facts));
        if (done % PER_EXPIRY == 0) {
          stores.expire();
        }
        if (done % (count / 5) == 0) {
          System.out.printf("%d ids: %d bytes each%n", done, store.diskBytes() / done);
        }
      }
    }
  }

  private static List<Fact> life(Random random, long now) {
    String id = new UUID(random.nextLong(), random.nextLong()).toString();
    var workflow = Facts.of(id, now - random.nextInt(5_000, 15_000));
    var end = new Phase.Ended(Status.COMPLETED, null, null, now, List.of(), List.of(), null);
    var progress = new Progress(Json.parse('"' + id + '"').digest(), 0, end, List.of(), null);
    return List.of(
        workflow.start().facts().getFirst(),
        new Fact.Advanced(workflow.key(), workflow.runbook(), workflow.startedAt(), progress));
  }
}
