package dev.forkline.coordinator.shard;

import dev.forkline.replication.CorruptSnapshotException;
import dev.forkline.replication.Log;
import dev.forkline.replication.disk.Snapshot;
import dev.forkline.store.failure.CorruptStoreException;
import dev.forkline.store.failure.DamageListener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a replica whose store is damaged, so that it fetches a sound one. A leader that only
 * resigned would win the next election too, and meet the same damage.
 */
final class Refetch implements DamageListener {
  private static final Logger LOG = LoggerFactory.getLogger(Refetch.class);

  private final Log log;
  private final AtomicBoolean rereading = new AtomicBoolean();

  Refetch(Log log) {
    this.log = log;
  }

  @Override
  public boolean damaged(CorruptStoreException damage) {
    return giveUpFiles(new CorruptSnapshotException(String.valueOf(damage.getMessage()), damage));
  }

  @Override
  public void unreadable(Path file) {
    if (rereading.compareAndSet(false, true)) {
      Thread.ofPlatform().name("reread").daemon().start(() -> reread(file));
    }
  }

  /** A passing error may strike every replica at once, so it must set nothing aside. */
  private void reread(Path file) {
    try {
      Snapshot.checkSectors(file);
    } catch (CorruptSnapshotException lasting) {
      giveUpFiles(lasting);
    } catch (IOException e) {
      LOG.debug("Cannot check {}", file, e);
    } finally {
      rereading.set(false);
    }
  }

  private boolean giveUpFiles(CorruptSnapshotException damage) {
    if (log.status().members().size() == 1) {
      LOG.error("Shard {} is damaged, and has no other copy: {}", log.group(), damage.getMessage());
      return false;
    }
    log.fail(damage);
    return true;
  }
}
