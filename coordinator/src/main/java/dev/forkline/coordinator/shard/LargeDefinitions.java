package dev.forkline.coordinator.shard;

import dev.forkline.core.port.ProgramRoom;
import dev.forkline.core.room.MemoryShare;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.layout.TreeCost;
import dev.forkline.runbook.model.Runbook;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the large definitions that this node's leaders hold compiled, each counted once. A few of
 * them can fill the heap between two of its readings. Small ones fill it slowly enough to be seen.
 */
final class LargeDefinitions {
  private static final Logger LOG = LoggerFactory.getLogger(LargeDefinitions.class);
  private static final long LARGE_BYTES = 1 << 20;
  private static final int MAX_WEIGHED = 4_096;

  private record Definition(String digest, long bytes) {}

  private final MemoryShare memory;
  private final Map<String, Definition> weighed = new ConcurrentHashMap<>();
  private final Map<String, List<Definition>> largeByProgram = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Void>> compilations = new ConcurrentHashMap<>();
  private final Map<Definition, Integer> holdsOfDefinition = new HashMap<>();
  private final Map<String, Integer> holdsOfNamespace = new HashMap<>();

  LargeDefinitions(MemoryShare memory) {
    this.memory = memory;
  }

  /** What one leader holds. */
  final class Account implements ProgramRoom {
    private final Set<Hold> holds = new HashSet<>();

    private static final class Hold {
      final String namespace;
      final List<Definition> definitions;

      Hold(String namespace, List<Definition> definitions) {
        this.namespace = namespace;
        this.definitions = definitions;
      }
    }

    @Override
    public @Nullable Runnable tryHold(String namespace, Program program) {
      List<Definition> large = largeIn(program);
      if (large.isEmpty()) {
        return () -> {};
      }
      synchronized (LargeDefinitions.this) {
        return fits(namespace, large) ? take(new Hold(namespace, large)) : null;
      }
    }

    @Override
    public Runnable hold(String namespace, Program program) {
      List<Definition> large = largeIn(program);
      return large.isEmpty() ? () -> {} : take(new Hold(namespace, large));
    }

    /**
     * Begins to compile a long runbook by {@code beside}, since a leader that did so itself would
     * stop its shard for seconds. Returns false once that has ended, however it did.
     */
    boolean isCompiling(String namespace, Program program, Executor beside) {
      Json source = program.runbook();
      if (Runbook.isCompiled(source) || weigh(source).bytes() < LARGE_BYTES) {
        return false;
      }
      var fresh = new CompletableFuture<Void>();
      CompletableFuture<Void> begun = compilations.putIfAbsent(source.digest(), fresh);
      if (begun != null) {
        return !begun.isDone() || !compilations.remove(source.digest(), begun);
      }
      Runnable letGo = open().tryHold(namespace, program);
      if (letGo == null) {
        compilations.remove(source.digest());
        return false; // The leader refuses it.
      }
      beside.execute(() -> compile(source, letGo, fresh));
      return true;
    }

    /** Lets go of everything, also for a leader that met a bug half-way. */
    void close() {
      List.copyOf(holds).forEach(this::letGo);
    }

    private Runnable take(Hold hold) {
      holds.add(hold);
      count(hold.namespace, hold.definitions, 1);
      return () -> letGo(hold);
    }

    private void letGo(Hold hold) {
      if (holds.remove(hold)) {
        count(hold.namespace, hold.definitions, -1);
      }
    }
  }

  Account open() {
    return new Account();
  }

  private void compile(Json source, Runnable letGo, CompletableFuture<Void> ended) {
    try {
      Runbook.of(source);
      compilations.remove(source.digest());
    } catch (RuntimeException | StackOverflowError bug) {
      LOG.debug("The leader will meet this too, and report it", bug);
    } finally {
      letGo.run();
      ended.complete(null);
    }
  }

  /** The last fifth is for namespaces that hold nothing yet. */
  private synchronized boolean fits(String namespace, List<Definition> definitions) {
    long more =
        definitions.stream()
            .filter(definition -> !holdsOfDefinition.containsKey(definition))
            .mapToLong(Definition::bytes)
            .sum();
    long reserved = holdsOfNamespace.containsKey(namespace) ? memory.limitBytes() / 5 : 0;
    return more == 0 || more <= memory.freeBytes() - reserved;
  }

  private synchronized void count(String namespace, List<Definition> definitions, int change) {
    add(holdsOfNamespace, namespace, change);
    for (Definition definition : definitions) {
      if (add(holdsOfDefinition, definition, change)) {
        memory.add(change * definition.bytes());
      }
    }
  }

  /** Returns whether that was the key's first hold, or its last. */
  private static <K> boolean add(Map<K, Integer> holds, K key, int change) {
    Integer now =
        holds.merge(key, change, (before, more) -> before + more == 0 ? null : before + more);
    return now == null || now == change;
  }

  private List<Definition> largeIn(Program program) {
    if (largeByProgram.size() > MAX_WEIGHED) {
      largeByProgram.clear();
    }
    return largeByProgram.computeIfAbsent(program.digest(), _ -> findLargeIn(program));
  }

  private List<Definition> findLargeIn(Program program) {
    return Stream.concat(Stream.of(program.runbook()), program.tools().values().stream())
        .map(this::weigh)
        .filter(definition -> definition.bytes() >= LARGE_BYTES)
        .toList();
  }

  private Definition weigh(Json source) {
    if (weighed.size() > MAX_WEIGHED) {
      weighed.clear();
    }
    return weighed.computeIfAbsent(
        source.digest(), digest -> new Definition(digest, TreeCost.ofCompiled(source)));
  }
}
