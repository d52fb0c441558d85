package dev.forkline.replication.disk;

import dev.forkline.replication.CorruptSnapshotException;
import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.RateLimiter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a replica's tables in the background, after each start and then a few times a day. Damage
 * that nothing read would otherwise show only when another replica needs this copy.
 */
public final class Scrub implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scrub.class);
  private static final Duration EVERY = Duration.ofHours(6);

  /** For all the replicas in this process, in bytes a second. */
  private static final RateLimiter PACE = RateLimiter.create(32 << 20);

  private final ReplicaSnapshots snapshots;
  private final Thread thread = Thread.ofPlatform().daemon().name("scrub").unstarted(this::run);
  private volatile @Nullable CorruptSnapshotException damage;

  private Scrub(ReplicaSnapshots snapshots) {
    this.snapshots = snapshots;
  }

  public static Scrub start(ReplicaSnapshots snapshots) {
    var scrub = new Scrub(snapshots);
    scrub.thread.start();
    return scrub;
  }

  /** Null unless some has been found. */
  public @Nullable CorruptSnapshotException damage() {
    return damage;
  }

  private void run() {
    try {
      while (!Thread.currentThread().isInterrupted()) {
        readAll();
        Thread.sleep(EVERY);
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  /** A later snapshot links to most of the same tables, so the round goes on there. */
  private void readAll() {
    Snapshot first = snapshots.latest();
    if (first == null) {
      return;
    }
    for (SnapshotManifest.Item table : first.manifest().files()) {
      Snapshot now = snapshots.latest();
      if (Snapshot.isTable(table) && now != null && now.manifest().files().contains(table)) {
        read(now, table);
      }
    }
  }

  private void read(Snapshot snapshot, SnapshotManifest.Item table) {
    try {
      snapshot.read(table, (_, data) -> PACE.acquire(Math.max(1, data.length)));
    } catch (CorruptSnapshotException e) {
      if (snapshot.equals(snapshots.latest())) { // Otherwise it may only have been deleted.
        LOG.error(
            "{}. It is fetched again once the other replicas can spare this one.", e.getMessage());
        damage = e;
      }
    } catch (IOException e) {
      LOG.debug("Cannot check {}", table.name(), e);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
