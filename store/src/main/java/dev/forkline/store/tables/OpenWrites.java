package dev.forkline.store.tables;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.store.rocks.Database;
import dev.forkline.store.rocks.Database.Change;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The writes that are not forgotten. Most are within a second, so a write gets its rows only with a
 * snapshot, or if it is large. All but {@link #order} and {@link #leftInDoubt} need the writer's
 * lock.
 */
public final class OpenWrites {
  private static final int MAX_UNSTORED_BYTES = 512 << 10;
  private static final int BYTES_BESIDE_VALUES = 512;

  record Left(String runbook, Doubt doubt, @Nullable String clearedFor) {
    /** Whatever its reason: the old cluster may have settled it, and sent the write again. */
    Doubt doubtAfter(@Nullable Restore restore) {
      return restore == null || restore.id().equals(clearedFor) ? doubt : doubt.ofRestore();
    }
  }

  /** The doubts that no step waits for: of notices, and of shared keys. */
  final Map<WriteId, Left> leftInDoubt = new ConcurrentHashMap<>();

  private final Database database;
  private final Map<WriteId, Write> unstored = new ConcurrentHashMap<>();
  private final Set<WriteId> stored = new HashSet<>();
  private final Map<WorkflowKey, Integer> counts = new HashMap<>();
  private long unstoredBytes;

  /** Whether the files may hold the arguments of forgotten writes. Any thread may use it. */
  public final AtomicBoolean haveDeadRows = new AtomicBoolean(true);

  OpenWrites(Database database) throws RocksDBException {
    this.database = database;
    for (Write write : all()) {
      WriteId id = write.order().id();
      stored.add(id);
      counts.merge(id.workflow(), 1, Integer::sum);
      note(write);
    }
  }

  public void change(Change change, Write write) throws RocksDBException {
    WriteId id = write.order().id();
    boolean isNew = !stored.contains(id) && !unstored.containsKey(id);
    if (isNew) {
      counts.merge(id.workflow(), 1, Integer::sum);
    }
    if (isNew ? unstoredBytes + bytes(write) <= MAX_UNSTORED_BYTES : unstored.containsKey(id)) {
      unstoredBytes += bytes(write) - bytes(unstored.put(id, write));
    } else {
      stored.add(id);
      change.put(Keys.write(id), write);
      change.delete(Keys.move(id));
    }
    note(write);
  }

  public void move(Change change, Fact.WriteMoved move) throws RocksDBException {
    WriteId id = move.id();
    Write moved = unstored.computeIfPresent(id, (_, was) -> new Write(was.order(), move.state()));
    if (moved == null) {
      change.put(Keys.move(id), move);
    }
    if (move.state().detached() && move.state().stage() instanceof Write.Stage.InDoubt) {
      note(new Write(requireNonNull(order(id)), move.state()));
    } else {
      leftInDoubt.remove(id);
    }
  }

  public void forget(Change change, WriteId id) throws RocksDBException {
    Write inHeap = unstored.remove(id);
    unstoredBytes -= bytes(inHeap);
    boolean hadRows = stored.remove(id);
    if (hadRows) {
      haveDeadRows.set(true);
      change.delete(Keys.write(id));
      change.delete(Keys.move(id));
    }
    if (hadRows || inHeap != null) {
      counts.computeIfPresent(id.workflow(), (_, count) -> count > 1 ? count - 1 : null);
    }
    leftInDoubt.remove(id);
  }

  public boolean anyOf(WorkflowKey workflow) {
    return counts.containsKey(workflow);
  }

  void storeAll() throws RocksDBException {
    try (Change change = database.change()) {
      for (Write write : unstored.values()) {
        change.put(Keys.write(write.order().id()), write);
      }
      change.commit();
    }
    stored.addAll(unstored.keySet());
    unstored.clear();
    unstoredBytes = 0;
  }

  List<Write> all() throws RocksDBException {
    var moved = new HashMap<WriteId, Write.State>();
    database
        .all(Keys.ALL_MOVES, Fact.WriteMoved.class)
        .forEach(move -> moved.put(move.id(), move.state()));
    Interner<Json> tools = Interners.newStrongInterner();
    var writes = new TreeMap<byte[], Write>(Arrays::compareUnsigned);
    unstored.forEach((id, write) -> writes.put(Keys.write(id).bytes(), write.withoutLargeArgs()));
    database.scan(
        Keys.ALL_WRITES,
        Keys.ALL_WRITES.end(),
        Integer.MAX_VALUE,
        Write.class,
        first -> {
          WriteId id = first.order().id();
          // Each record has a copy of its tool's definition, and there may be very many.
          Json tool = tools.intern(first.order().tool());
          Write.Order order = first.order().withTool(tool, first.order().idempotencyKey());
          var last = new Write(order, moved.getOrDefault(id, first.state()));
          writes.put(Keys.write(id).bytes(), last.withoutLargeArgs());
        });
    return List.copyOf(writes.values());
  }

  public Write.@Nullable Order order(WriteId id) throws RocksDBException {
    Write inHeap = unstored.get(id);
    Write write = inHeap != null ? inHeap : database.get(Keys.write(id), Write.class);
    return write == null ? null : write.order();
  }

  private void note(Write write) {
    WriteId id = write.order().id();
    boolean left = id.isNotice() || (write.state().detached() && write.order().sharedKey() != null);
    Doubt doubt = left ? write.doubt(false) : null;
    if (doubt == null) {
      leftInDoubt.remove(id);
    } else {
      String runbook = write.order().runbook();
      leftInDoubt.put(
          id, new Left(runbook, doubt.withoutArgs().onceCarriedOn(), write.state().clearedFor()));
    }
  }

  private static long bytes(@Nullable Write write) {
    return write == null
        ? 0
        : (long) BYTES_BESIDE_VALUES + write.order().args().size() + write.order().tool().size();
  }
}
