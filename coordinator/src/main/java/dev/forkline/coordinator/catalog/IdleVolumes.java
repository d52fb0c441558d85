package dev.forkline.coordinator.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.process.Halt;
import dev.forkline.coordinator.process.Threads;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes the namespaces that nobody uses off the heap. */
public final class IdleVolumes implements AutoCloseable {
  private static final long ROUND_MILLIS = 2_000;
  private static final long SWEEP_MILLIS = 10 * 60_000;

  /** A namespace is closed after so many unused rounds; or after one, while much is open. */
  static final int IDLE_ROUNDS = 15;

  private static final long MUCH_BYTES = 16L << 20;

  private final ScheduledExecutorService thread = Threads.pool("librarian", 1);

  /** {@code catalogs} give the states that this node holds, or null. */
  public IdleVolumes(VolumeStore shelf, List<Supplier<@Nullable CatalogState>> catalogs) {
    every(SWEEP_MILLIS, shelf::sweep);
    for (var catalog : catalogs) {
      every(ROUND_MILLIS, () -> round(catalog.get(), shelf));
    }
  }

  static void round(@Nullable CatalogState catalog, VolumeStore shelf) {
    if (catalog == null) {
      return;
    }
    List<Volume> open = catalog.volumes().open();
    long bytes = open.stream().mapToLong(volume -> volume.size.bytes()).sum();
    for (Volume volume : open) {
      if (volume.age() >= (bytes > MUCH_BYTES ? 1 : IDLE_ROUNDS)) {
        volume.close(shelf);
      }
    }
  }

  private void every(long millis, Runnable job) {
    thread.scheduleWithFixedDelay(
        Halt.onFailure("shelving namespaces", job), millis, millis, MILLISECONDS);
  }

  @Override
  public void close() {
    thread.close();
  }
}
