package dev.forkline.coordinator.preload;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Volumes;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Runbook;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the code that leaders need, by a {@link LeadRehearsal} and by compiling runbooks as they
 * reach this node. That takes two seconds of a core, and a leader that did so itself would stall
 * all its workflows.
 */
public final class Preloader implements AutoCloseable {
  /** Enough to load every class. The rest take milliseconds each, at their first use. */
  private static final int MAX_RUNBOOKS = 32;

  private static final Logger LOG = LoggerFactory.getLogger(Preloader.class);

  private final ExecutorService thread = Threads.pool("preload", 1);
  private final AtomicReference<@Nullable CatalogState> next = new AtomicReference<>();
  private volatile boolean warm;
  private final Set<String> compiled = new HashSet<>();

  public Preloader() {
    thread.execute(this::rehearse);
  }

  public void take(CatalogState catalog) {
    if (next.getAndSet(catalog) == null) {
      thread.execute(this::compile);
    }
  }

  /** Whether it has rehearsed, and been through a catalog, since the node started. */
  public boolean isWarm() {
    return warm;
  }

  @Override
  public void close() {
    thread.close();
  }

  private void rehearse() {
    try {
      LeadRehearsal.run();
    } catch (RuntimeException e) {
      LOG.warn("The rehearsal failed, so this node's first leaders will be slow", e);
    }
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
