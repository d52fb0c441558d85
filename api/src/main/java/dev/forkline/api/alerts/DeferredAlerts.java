package dev.forkline.api.alerts;

import dev.forkline.api.http.CatalogAccess;
import dev.forkline.api.observe.Tracing;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.coordinator.shard.Observer;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.route.Route;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Starts the workflows that this node's leaders had put off. They ask again after any failure. */
public final class DeferredAlerts implements Observer, AutoCloseable {
  private static final int AT_ONCE = 16;

  private final CatalogAlerts catalogAlerts = new CatalogAlerts();
  private final ExecutorService threads = Threads.pool("deferred-alerts", AT_ONCE);
  private final Set<WorkflowKey> inHand = ConcurrentHashMap.newKeySet();
  private final Tracing tracing;
  private volatile @Nullable Coordinator coordinator;

  public DeferredAlerts(Tracing tracing) {
    this.tracing = tracing;
  }

  public void startOn(Coordinator started) {
    coordinator = started;
  }

  @Override
  public void observe(Submission workflow, Effect.Observation what) {}

  @Override
  public void firingDue(Firing firing) {
    Coordinator node = coordinator;
    if (node != null && inHand.add(firing.alert())) {
      threads.execute(() -> start(node, firing));
    }
  }

  private void start(Coordinator node, Firing firing) {
    String namespace = firing.alert().namespace();
    try {
      AlertIntake.takeDeferred(node, catalogAlerts, tracing, () -> routes(node, namespace), firing);
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(DeferredAlerts.class)
          .warn("Deferred alert {} must wait: {}", firing.alert(), e.toString());
    } finally {
      inHand.remove(firing.alert());
    }
  }

  private static List<Route> routes(Coordinator node, String namespace) {
    return CatalogAccess.current(node).volumes().routesOf(namespace);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
