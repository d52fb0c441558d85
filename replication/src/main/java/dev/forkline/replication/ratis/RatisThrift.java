package dev.forkline.replication.ratis;

import static dev.forkline.replication.ratis.Reflection.call;
import static dev.forkline.replication.ratis.Reflection.get;
import static dev.forkline.replication.ratis.Reflection.set;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.ForwardingExecutorService;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.JvmPauseMonitor;
import org.apache.ratis.util.PureJavaCrc32C;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/**
 * Has one running server of Ratis do the same with fewer threads and wake-ups. journal/rounds.md
 * says what each part gains.
 */
final class RatisThrift implements AutoCloseable {
  private static final Set<RaftServer.Division> RUNNING = ConcurrentHashMap.newKeySet();

  static {
    JvmPauseMonitor.newBuilder().setHandler(RatisThrift::stepDownAfter).build().start();
  }

  private final RaftServer.Division division;
  private final Supplier<@Nullable Object> openSegment;
  private volatile @Nullable Thread logWriter;
  private @Nullable Object summedSegment;

  /** {@code isIntake} says whether the calling thread is passing a leader's request on. */
  RatisThrift(RaftServer.Division division, BooleanSupplier isIntake) throws IOException {
    this.division = division;
    openSegment = Reflection.reader(get(division.getRaftLog(), "fileLogWorker"), "out");
    evictOnDemand(division.getRaftLog());
    applyWithoutPolling();
    finishAppendsInPlace(isIntake);
    RUNNING.add(division);
    ((JvmPauseMonitor) get(division.getRaftServer(), "pauseMonitor")).stop();
    // Its thread only adds and removes groups, and this server has its one.
    ((ExecutorService) ((Supplier<?>) get(division.getRaftServer(), "implExecutor")).get())
        .shutdown();
  }

  /** Call this on the thread that writes the log. Each segment's stream has a checksum. */
  void beforeSync() {
    logWriter = Thread.currentThread();
    Object segment = openSegment.get();
    if (segment != null && !segment.equals(summedSegment)) {
      set(segment, "checksum", new IntrinsicCrc());
      summedSegment = segment;
    }
  }

  private static void stepDownAfter(TimeDuration pause) throws IOException {
    for (RaftServer.Division each : RUNNING) {
      if (pause.toLong(TimeUnit.MILLISECONDS)
          > Settings.stepDownMillis(each.properties().minRpcTimeoutMs())) {
        call(each, "stepDownOnJvmPause");
      }
    }
  }

  /**
   * This also avoids a deadlock: Ratis closes its log under the write lock, and there joins its own
   * thread, which may be waiting for that lock.
   */
  private static void evictOnDemand(RaftLog log) {
    var own = (AwaitToRun) get(log, "cacheEviction");
    set(
        log,
        "cacheEviction",
        new AwaitToRun(own, () -> {}) {
          @Override
          public void signal() {
            Thread.ofPlatform().daemon().name(own.toString()).start(() -> evict(log));
          }

          @Override
          public void close() {}
        });
    own.close();
  }

  /** Ratis looks only as it closes a segment, when the latest are not applied yet, and so stay. */
  void dropAppliedSegments() {
    evict(division.getRaftLog());
  }

  private static void evict(RaftLog log) {
    try {
      call(log, "checkAndEvictCache");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ratis's signal is lost if nobody waits for it yet, so its applier looks ten times a second. */
  private void applyWithoutPolling() throws IOException {
    var commits = new Semaphore(1);
    set(
        call(get(division, "state"), "getStateMachineUpdater"),
        "awaitForSignal",
        new AwaitForSignal(division.getMemberId()) {
          @Override
          public void signal() {
            commits.release();
          }

          @Override
          public boolean await(long time, TimeUnit unit) throws InterruptedException {
            commits.acquire();
            commits.drainPermits();
            return true;
          }
        });
  }

  /** Ratis would wake another thread to note that an append is synced, or that none was needed. */
  private void finishAppendsInPlace(BooleanSupplier isIntake) {
    var own = (ExecutorService) get(division, "serverExecutor");
    set(
        division,
        "serverExecutor",
        new ForwardingExecutorService() {
          @Override
          protected ExecutorService delegate() {
            return own;
          }

          @Override
          public void execute(Runnable task) {
            if (Thread.currentThread().equals(logWriter) || isIntake.getAsBoolean()) {
              task.run();
            } else {
              own.execute(task);
            }
          }
        });
  }

  @Override
  public void close() {
    RUNNING.remove(division);
  }

  /** The same sum from the processor's own instruction. Ratis's writer makes only these calls. */
  private static final class IntrinsicCrc extends PureJavaCrc32C {
    private final CRC32C sum = new CRC32C();
    private boolean used;

    @Override
    public void reset() {
      used = false; // Ratis's constructor calls this, before there is a sum.
    }

    @Override
    public void update(ByteBuffer bytes) {
      if (!used) {
        sum.reset();
        used = true;
      }
      sum.update(bytes);
    }

    @Override
    public long getValue() {
      return sum.getValue();
    }
  }
}
