package dev.forkline.faults.cluster;

import static java.util.stream.Collectors.partitioningBy;

import dev.forkline.faults.clients.Api;
import dev.forkline.faults.clients.Stopwatch;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Takes a cluster from an older release to this one, node by node, with faults while they are
 * mixed. One coordinator is also rolled back on the way, as it may be until the format rises.
 */
public final class RollingUpgrade {
  private static final Duration LIMIT = Duration.ofMinutes(2);

  private static final int NEWEST_FORMAT = 6;

  /**
   * They move leaderships, logs and snapshots between the releases, and restart nodes as they are.
   */
  private static final Set<FaultKind> WHILE_MIXED =
      EnumSet.of(
          FaultKind.KILL_COORDINATOR,
          FaultKind.PAUSE_COORDINATOR,
          FaultKind.WIPE_DISK,
          FaultKind.KILL_WORKER);

  private final LocalCluster cluster;
  private final Api api;
  private final Recorder recorder;
  private final Consumer<String> log;

  public RollingUpgrade(LocalCluster cluster, Api api, Recorder recorder, Consumer<String> log) {
    this.cluster = cluster;
    this.api = api;
    this.recorder = recorder;
    this.log = log;
  }

  /** What the upgrade leaves of {@code duration} is spent on {@code kinds}. */
  public void run(
      String launcher, Set<FaultKind> kinds, long seed, Duration duration, Runnable onUpgraded) {
    long end = Clock.now() + Clock.micros(duration);
    var nemesis = new Nemesis(cluster, api, recorder, log);
    String older = cluster.launcher();
    int olderFormat = format();
    List<Node> coordinators = cluster.coordinators();
    Duration stage = duration.dividedBy(8L * coordinators.size());
    for (Node node : coordinators) {
      restart(node, launcher);
      nemesis.run(WHILE_MIXED, seed + coordinators.indexOf(node), stage);
    }
    restart(coordinators.getFirst(), older);
    restart(coordinators.getFirst(), launcher);
    var ofPool = cluster.workers().stream().collect(partitioningBy(Node::isOfPool));
    for (Node worker : ofPool.getOrDefault(false, List.of())) {
      check(format() == olderFormat, "the format stays while " + worker.id() + " is older");
      restart(worker, launcher);
    }
    check(
        Clock.await(LIMIT, () -> format() == NEWEST_FORMAT),
        "the format becomes the newest by itself");
    // A pool's workers are their owner's to upgrade, and do not hold the format back. So one of
    // the last release stays to the end.
    ofPool.getOrDefault(true, List.of()).stream()
        .skip(olderFormat == NEWEST_FORMAT - 1 ? 1 : 0)
        .forEach(worker -> restart(worker, launcher));
    cluster.launchWith(launcher);
    onUpgraded.run();
    if (cluster.setup().hasRegions()) {
      long began = Clock.now();
      api.insist("PUT", "/v1/cluster/placement", Json.object().put("replicas", 5));
      try (var _ = new Stopwatch(api, recorder)) {
        new RegionWatch(cluster, api, recorder).awaitSpread();
      }
      recorder.add(new Fault("FIVE_REPLICAS", "all", began, Clock.now(), false, true));
      log.accept(
          "Upgrade: five replicas over three regions took %.1f s"
              .formatted((Clock.now() - began) / 1e6));
    }
    nemesis.run(kinds, seed, Duration.ofNanos(1000 * (end - Clock.now())));
  }

  private void restart(Node node, String launcher) {
    long began = Clock.now();
    node.terminate();
    if (cluster.setup().hasRegions() && !node.isOfPool()) {
      cluster.nameRegion(node, !launcher.equals(cluster.launcher()));
    }
    node.launchWith(List.of(launcher, "node", cluster.config(node).toString()));
    node.start();
    check(Clock.await(LIMIT, () -> isUp(node)), node.id() + " is up with " + launcher);
    recorder.add(new Fault("UPGRADE", node.id(), began, Clock.now(), false, node.isCoordinator()));
  }

  private boolean isUp(Node node) {
    return node.isCoordinator()
        ? api.get(node.api(), "/readyz").status() == 200
        : api.get(api.anyNode(), "/v1/cluster")
            .json()
            .at(node.isOfPool() ? "/pools/0/workers" : "/workers")
            .valueStream()
            .anyMatch(
                w -> w.path("id").asText().equals(node.id()) && !w.path("draining").asBoolean());
  }

  /** It is 0 if no node answers. */
  private int format() {
    var format = new AtomicInteger();
    Clock.await(
        LIMIT,
        () -> {
          var answer = api.get(api.anyNode(), "/v1/cluster");
          format.set(answer.status() == 200 ? answer.json().path("format").asInt() : 0);
          return format.get() > 0;
        });
    return format.get();
  }

  private void check(boolean holds, String expectation) {
    recorder.probe(Rule.NODES_RECOVER, holds, expectation);
    log.accept((holds ? "Upgrade: " : "VIOLATION: it is not true that ") + expectation);
  }
}
