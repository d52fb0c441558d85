package dev.forkline.replication.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.replication.Machine;
import dev.forkline.replication.ratis.Engine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.apache.ratis.util.AutoCloseableLock;
import org.apache.ratis.util.JavaUtils;
import org.jspecify.annotations.Nullable;

/**
 * Makes a machine's calls one at a time, and keeps it told of who leads. Ratis's own notices come
 * under its lock, where a machine that appends would deadlock; so they only prompt a look.
 */
final class Driver {
  private static final long NONE = -1;
  private static final long BUSY_MILLIS = 100;

  private final Supplier<Machine> machine;
  private final Lock calling = new ReentrantLock();
  private final AtomicLong resignedTerm = new AtomicLong(NONE);
  private volatile long leadingTerm = NONE;
  private @Nullable String leader;

  /** The machine is made later, once the log that it is given can be used. */
  Driver(Supplier<Machine> machine) {
    this.machine = JavaUtils.memoize(machine);
  }

  void makeMachine() {
    var _ = machine.get();
  }

  boolean leads(long term) {
    return term != NONE && term == leadingTerm && !resigned(term);
  }

  boolean resigned(long term) {
    return term == resignedTerm.get();
  }

  /** Callers take turns, or a slow one could undo a later term's resignation with its own. */
  synchronized void resign(long term) {
    if (term != NONE && term == leadingTerm) {
      resignedTerm.set(term);
    }
  }

  void restore(@Nullable Path snapshot) throws IOException {
    try (var _ = AutoCloseableLock.acquire(calling)) {
      machine.get().restore(snapshot);
    }
  }

  void discard() throws IOException {
    try (var _ = AutoCloseableLock.acquire(calling)) {
      machine.get().discard();
    }
  }

  /** Looks first, so that a machine is deposed before it sees its successor's entries. */
  void apply(@Nullable Engine engine, long index, ByteBuffer entry) throws IOException {
    try (var _ = AutoCloseableLock.acquire(calling)) {
      look(engine);
      machine.get().apply(index, entry);
    }
  }

  void snapshot(Path directory) throws IOException {
    try (var _ = AutoCloseableLock.acquire(calling)) {
      machine.get().snapshot(directory);
    }
  }

  /** Applying goes on meanwhile. */
  void verify(Path file) throws IOException {
    machine.get().verify(file);
  }

  long maxReplayBytes() {
    try (var _ = AutoCloseableLock.acquire(calling)) {
      return machine.get().maxReplayBytes();
    }
  }

  void look(@Nullable Engine engine) {
    try (var _ = AutoCloseableLock.acquire(calling)) {
      long term = engine == null ? NONE : engine.readyTerm();
      if (leadingTerm != NONE && !leads(term)) {
        resign(leadingTerm);
        leadingTerm = NONE;
        machine.get().deposed();
      }
      String now = engine == null ? null : engine.leader();
      if (!Objects.equals(leader, now)) {
        leader = now;
        machine.get().leaderChanged(now);
      }
      if (leadingTerm == NONE && term != NONE && !resigned(term)) {
        leadingTerm = term;
        machine.get().leading(term);
      }
    }
  }

  /** Returns false if the machine is busy. Its disk may hang, and then the lead must move on. */
  boolean tryLook(Engine engine) throws InterruptedException {
    if (!calling.tryLock(BUSY_MILLIS, MILLISECONDS)) {
      return false;
    }
    try {
      look(engine);
      return true;
    } finally {
      calling.unlock();
    }
  }

  void close(boolean removed) {
    try (var _ = AutoCloseableLock.acquire(calling)) {
      machine.get().close(removed);
    }
  }
}
