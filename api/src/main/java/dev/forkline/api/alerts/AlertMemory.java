package dev.forkline.api.alerts;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.CatalogLimits;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.core.state.WorkflowKey;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which alerts have had their workflow, for longer than a workflow's id is kept.
 *
 * <p>For a day the id itself stops a repeat. So this memory is written in the background, in
 * batches, and a storm of alerts never waits for the metadata group.
 */
public final class AlertMemory {
  private static final long FLUSH_MILLIS = 2_000;
  private static final long RENEW_MILLIS = Duration.ofDays(1).toMillis();

  private final Coordinator coordinator;
  private final Set<WorkflowKey> unsaved = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean flushDue = new AtomicBoolean();
  private volatile boolean closed;

  public AlertMemory(Coordinator coordinator) {
    this.coordinator = coordinator;
  }

  boolean knows(WorkflowKey workflow) {
    return heardAt(workflow) != null;
  }

  /** The workflow exists, or did, and its alert still fires. */
  void heard(WorkflowKey workflow) {
    Long heardAt = heardAt(workflow);
    boolean fresh = heardAt != null && coordinator.now() - heardAt < RENEW_MILLIS;
    if (!fresh && unsaved.size() < CatalogLimits.KEPT_ALERTS) {
      unsaved.add(workflow);
      flushSoon();
    }
  }

  /** Stops trying. What is not saved yet is made up for by the alert's next repeat. */
  public void close() {
    closed = true;
  }

  private @Nullable Long heardAt(WorkflowKey workflow) {
    return coordinator.catalog().state().alerts().get(workflow.toString());
  }

  private void flushSoon() {
    if (!closed && !unsaved.isEmpty() && flushDue.compareAndSet(false, true)) {
      CompletableFuture.delayedExecutor(FLUSH_MILLIS, TimeUnit.MILLISECONDS).execute(this::flush);
    }
  }

  private void flush() {
    List<WorkflowKey> batch = unsaved.stream().limit(CatalogLimits.KEPT_ALERTS / 10).toList();
    coordinator
        .change(Command.of("alertmanager", coordinator.now(), new Change.RememberAlerts(batch)))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                batch.forEach(unsaved::remove);
              }
              flushDue.set(false);
              flushSoon();
            });
  }
}
