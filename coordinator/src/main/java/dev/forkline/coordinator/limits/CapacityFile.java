package dev.forkline.coordinator.limits;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.process.ChecksummedFile;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.core.guard.servers.ServerMail.View;
import dev.forkline.core.guard.servers.Servers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps what this node knows of servers' capacity across its restarts. */
public final class CapacityFile implements AutoCloseable {
  private record Contents(List<View> servers) {}

  private static final Logger LOG = LoggerFactory.getLogger(CapacityFile.class);
  private static final long SAVE_MILLIS = 10_000;

  private final Servers servers;
  private final Path file;
  private final ScheduledExecutorService thread = Threads.pool("capacity", 1);
  private long savedVersion;

  /** Gives {@code servers} what the file holds, before any call is made. */
  public CapacityFile(Servers servers, Path file) {
    this.servers = servers;
    this.file = file;
    try {
      Contents saved = ChecksummedFile.read(file, Contents.class);
      if (saved != null) {
        servers.recall(saved.servers());
      }
    } catch (IOException e) {
      LOG.warn("Servers' capacity will be learned again: {}", e.getMessage());
    }
    thread.scheduleWithFixedDelay(this::save, SAVE_MILLIS, SAVE_MILLIS, MILLISECONDS);
  }

  private void save() {
    long version = servers.version();
    try {
      if (version != savedVersion) {
        ChecksummedFile.write(file, new Contents(servers.memory()));
        savedVersion = version;
      }
    } catch (IOException e) {
      LOG.warn("Could not save what is known of servers' capacity: {}", e.getMessage());
    }
  }

  @Override
  public void close() {
    thread.execute(this::save);
    thread.close();
  }
}
