package dev.forkline.faults.cluster;

import dev.forkline.faults.clients.Api;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.PoolOutage;
import dev.forkline.faults.record.Recorder;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Records when a coordinator runs and the pool truly has no worker. It goes by the workers' own
 * processes, so a coordinator that refuses or forgets one gains no excuse.
 */
public final class PoolWatch implements AutoCloseable {
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final LocalCluster cluster;
  private final Api api;
  private final Recorder recorder;
  private long emptySince = -1;

  public PoolWatch(LocalCluster cluster, Api api, Recorder recorder) {
    this.cluster = cluster;
    this.api = api;
    this.recorder = recorder;
    if (cluster.setup().pool()) {
      var _ = thread.scheduleWithFixedDelay(this::look, 0, 200, TimeUnit.MILLISECONDS);
    }
  }

  private void look() {
    // A paused coordinator takes seconds not to answer, so it looks again after that.
    boolean empty =
        !hasWorker()
            && api.nodes().stream().anyMatch(node -> api.get(node, "/readyz").status() != 0)
            && !hasWorker();
    if (empty && emptySince < 0) {
      emptySince = Clock.now();
    } else if (!empty && emptySince >= 0) {
      recorder.add(new PoolOutage(emptySince, Clock.now()));
      emptySince = -1;
    }
  }

  private boolean hasWorker() {
    return cluster.workers().stream().filter(Node::isOfPool).anyMatch(Node::isDialling);
  }

  @Override
  public void close() {
    thread.close();
  }
}
