package dev.forkline.coordinator.preload;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Volumes;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Runbook;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Compiles runbooks as they reach this node. The first takes a second or more, as it loads the
 * expression library, and a leader that did so itself would stall all its workflows.
 */
public final class Preloader implements AutoCloseable {
  /** Enough to load every class. The rest take milliseconds each, at their first use. */
  private static final int MAX_RUNBOOKS = 32;

  private final ExecutorService thread = Threads.pool("preload", 1);
  private final AtomicReference<@Nullable CatalogState> next = new AtomicReference<>();
  private volatile boolean warm;
  private final Set<String> compiled = new HashSet<>();

  public void take(CatalogState catalog) {
    if (next.getAndSet(catalog) == null) {
      thread.execute(this::compile);
    }
  }

  /** Whether it has been through a catalog since the node started. */
  public boolean isWarm() {
    return warm;
  }

  @Override
  public void close() {
    thread.close();
  }

  private void compile() {
    try {
      Volumes all = requireNonNull(next.getAndSet(null)).volumes();
      if (compiled.size() >= MAX_RUNBOOKS) {
        return;
      }
      all.keySet().stream()
          .filter(name -> all.sizeOf(name).runbooks() > 0)
          .map(all::get)
          .flatMap(namespace -> namespace.runbooks().values().stream())
          .limit(MAX_RUNBOOKS)
          .forEach(runbook -> compile(runbook.current().source()));
    } finally {
      warm = true;
    }
  }

  private void compile(Json runbook) {
    Runbook.of(runbook);
    compiled.add(runbook.digest());
  }
}
