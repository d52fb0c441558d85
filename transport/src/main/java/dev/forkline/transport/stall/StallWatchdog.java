package dev.forkline.transport.stall;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Ends the process, with a dump of its threads, when one of its beats has stood still for 30 s.
 * Only the time in which the process ran and waited for no disk counts, and no clock is read.
 *
 * <p>What has stopped the beat may be the class loader or the logger, so it uses neither.
 */
public final class StallWatchdog {
  /** Begins the names of the threads whose files are pipes of other programs, and on no disk. */
  public static final String PIPE_THREADS = "pipe";

  static final int LIMIT_SECONDS = 30;

  private static final int EXIT_SOFTWARE = 70;
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final int NAPS_A_SECOND = 50;
  private static final Duration DUMP_PATIENCE = Duration.ofSeconds(5);
  private static final Set<Beat> BEATS = ConcurrentHashMap.newKeySet();

  private final JvmThreads threads = new JvmThreads();
  private final int limitSeconds;
  private boolean someAreLate;

  /** Something that happens at least once a second in a healthy node, until it is closed. */
  public static final class Beat implements AutoCloseable {
    private final String name;
    private final AtomicBoolean heard = new AtomicBoolean(true);
    private int silentSeconds;

    private Beat(String name) {
      this.name = name;
    }

    public void beat() {
      heard.set(true);
    }

    @Override
    public void close() {
      BEATS.remove(this);
    }
  }

  private StallWatchdog(int limitSeconds) {
    this.limitSeconds = limitSeconds;
  }

  public static Beat watch(String name) {
    var beat = new Beat(name);
    BEATS.add(beat);
    return beat;
  }

  /** For a node's {@code main}. Until then, nobody listens to the beats. */
  public static void start() {
    start(LIMIT_SECONDS);
  }

  static void start(int limitSeconds) {
    Thread.ofPlatform().name("watchdog").daemon().start(new StallWatchdog(limitSeconds)::run);
    SpareCarriers.start(watch("the scheduler of virtual threads"));
  }

  private void run() {
    Beat stalled = null;
    while (stalled == null) {
      waitASecond();
      stalled = look();
    }
    halt(stalled);
  }

  /** A pause or a collection, however long, then adds no more than one nap to a silence. */
  private void waitASecond() {
    int naps = someAreLate ? NAPS_A_SECOND : 1;
    for (int i = 0; i < naps; i++) {
      sleepUninterruptibly(SECOND.dividedBy(naps));
    }
  }

  private @Nullable Beat look() {
    someAreLate = false;
    boolean excused = false;
    for (Beat beat : BEATS) {
      if (beat.heard.getAndSet(false)) {
        beat.silentSeconds = 0;
        continue;
      }
      excused = someAreLate ? excused : threads.someWaitForADisk();
      someAreLate = true;
      if (!excused && ++beat.silentSeconds > limitSeconds) {
        return beat;
      }
    }
    return null;
  }

  /** The node must end even if its output takes nothing more. */
  private void halt(Beat stalled) {
    try {
      Thread.ofPlatform().name("dump").start(() -> report(stalled)).join(DUMP_PATIENCE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      Runtime.getRuntime().halt(EXIT_SOFTWARE);
    }
  }

  private void report(Beat stalled) {
    String text =
        "%s ERROR Halting, because %s has not run for %d s. Start this node again, and report this with its threads:%n%s"
            .formatted(Instant.now(), stalled.name, limitSeconds, threads.dump());
    try (var errors = new FileOutputStream(FileDescriptor.err)) {
      errors.write(text.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
