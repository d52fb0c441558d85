package dev.forkline.api.alerts;

import dev.forkline.api.alerts.PendingSources.Source;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.process.Threads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Runs this node's share of the watches that alert routes ask for. While coordinators disagree on
 * who is alive, two may run the same one, and a shard takes the second preparation for a repeat.
 */
public final class PendingWatches implements AutoCloseable {
  private static final long TICK_MILLIS = 250;

  private final Coordinator coordinator;
  private final ScheduledExecutorService thread = Threads.pool("pending-alerts", 1);
  private final PendingSources sources = new PendingSources();
  private Map<Source, PendingWatch> watches = Map.of();

  public PendingWatches(Coordinator coordinator) {
    this.coordinator = coordinator;
    thread.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void tick() {
    try {
      CatalogState catalog = coordinator.catalog().state();
      var running = new HashMap<Source, PendingWatch>();
      for (Source source : sources.in(catalog).stream().filter(this::isOurs).toList()) {
        PendingWatch watch = watches.get(source);
        if (watch == null) {
          watch = new PendingWatch(coordinator, source.namespace(), source.tool());
        }
        running.put(source, watch);
        watch.tick(catalog.volumes().routesOf(source.namespace()));
      }
      watches = running;
    } catch (RuntimeException e) { // It would end the schedule, unseen.
      LoggerFactory.getLogger(PendingWatches.class).warn("Watching for pending alerts failed", e);
    }
  }

  private boolean isOurs(Source source) {
    List<String> live = coordinator.peers().live();
    int place = Math.floorMod((source.namespace() + source.tool()).hashCode(), live.size());
    return live.get(place).equals(coordinator.id());
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
