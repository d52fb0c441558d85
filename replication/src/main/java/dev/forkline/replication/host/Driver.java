package dev.forkline.replication.host;

import dev.forkline.replication.Machine;
import dev.forkline.replication.ratis.Engine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.ratis.util.JavaUtils;
import org.jspecify.annotations.Nullable;

/**
 * Makes a machine's calls one at a time, and keeps it told of who leads. Ratis's own notices come
 * under its lock, where a machine that appends would deadlock; so they only prompt a look.
 */
final class Driver {
  private static final long NONE = -1;

  private final Supplier<Machine> machine;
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
    return term == leadingTerm && !resigned(term);
  }

  boolean resigned(long term) {
    return term == resignedTerm.get();
  }

  void resign(long term) {
    if (term == leadingTerm) {
      resignedTerm.set(term);
    }
  }

  synchronized void restore(@Nullable Path snapshot) throws IOException {
    machine.get().restore(snapshot);
  }

  /** Looks first, so that a machine is deposed before it sees its successor's entries. */
  synchronized void apply(@Nullable Engine engine, long index, byte[] entry) throws IOException {
    look(engine);
    machine.get().apply(index, entry);
  }

  synchronized void snapshot(Path directory) throws IOException {
    machine.get().snapshot(directory);
  }

  synchronized void look(@Nullable Engine engine) {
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

  synchronized void close(boolean removed) {
    machine.get().close(removed);
  }
}
