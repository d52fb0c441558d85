package dev.forkline.faults.cluster;

import dev.forkline.faults.clients.Api;
import dev.forkline.faults.clients.Stopwatch;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Deals seeded faults from two shuffled decks at once. Faults of replicas come one at a time, each
 * after every coordinator is ready again. Faults of workers fall across them.
 */
public final class Nemesis {
  private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(2);

  /** How long the cluster may take to notice that a worker was lost. */
  private static final Duration AFTERMATH = Duration.ofSeconds(2);

  private final LocalCluster cluster;
  private final Api api;
  private final Recorder recorder;
  private final Consumer<String> log;
  private final ReentrantLock workers = new ReentrantLock(true);

  public Nemesis(LocalCluster cluster, Api api, Recorder recorder, Consumer<String> log) {
    this.cluster = cluster;
    this.api = api;
    this.recorder = recorder;
    this.log = log;
  }

  /** Returns once the time is over and the last fault has healed. */
  public void run(Set<FaultKind> kinds, long seed, Duration duration) {
    long end = Clock.now() + Clock.micros(duration);
    var byLane =
        kinds.stream().sorted().collect(Collectors.partitioningBy(FaultKind::sparesReplicas));
    try (var _ = new Stopwatch(api, recorder);
        var lanes = Executors.newFixedThreadPool(2)) {
      lanes.execute(
          () ->
              reportFailure(
                  () -> deal(byLane.getOrDefault(false, List.of()), new Random(seed), 3000, end)));
      lanes.execute(
          () ->
              reportFailure(
                  () ->
                      deal(byLane.getOrDefault(true, List.of()), new Random(~seed), 10_000, end)));
    }
    reviveTheDead(cluster.members(), "the last fault");
  }

  /** A run whose faults stopped early must not pass. */
  private void reportFailure(Runnable lane) {
    try {
      lane.run();
    } catch (RuntimeException e) {
      report(Rule.NODES_RECOVER, "No more faults could be dealt: " + e);
    }
  }

  private void deal(List<FaultKind> kinds, Random random, long meanGapMillis, long end) {
    var injector =
        new Injector(
            cluster, api, recorder, random, () -> Clock.await(RECOVERY_LIMIT, this::allReady));
    var deck = new ArrayList<FaultKind>();
    while (!kinds.isEmpty()) {
      Clock.sleep(random.nextLong(meanGapMillis / 2, meanGapMillis * 3 / 2));
      if (Clock.now() > end) {
        return;
      }
      if (deck.isEmpty()) {
        deck.addAll(kinds);
        Collections.shuffle(deck, random);
      }
      FaultKind kind = deck.removeLast();
      if (kind.sparesReplicas() || kind.runsUp() || kind.strikesARegion()) {
        workers.lock();
        try {
          play(kind, injector);
        } finally {
          workers.unlock();
        }
      } else {
        play(kind, injector);
      }
    }
  }

  private void play(FaultKind kind, Injector injector) {
    reviveTheDead(
        kind.sparesReplicas() ? cluster.workers() : cluster.coordinators(),
        "the fault before " + kind);
    long began = Clock.now();
    String node = "?";
    try {
      node = injector.inject(kind);
    } catch (RuntimeException e) {
      report(Rule.NODES_RECOVER, kind + ": " + e.getMessage());
    }
    long undone = Clock.now();
    if (!kind.sparesReplicas()) {
      recover(kind + " " + node);
    }
    long ended = Clock.now() + (kind.losesWorkers() ? Clock.micros(AFTERMATH) : 0);
    recorder.add(
        new Fault(kind.name(), node, began, ended, kind.losesWorkers(), !kind.sparesReplicas()));
    log.accept(
        "%s %s: from %.1f s for %.1f s, ready %.1f s later"
            .formatted(
                kind, node, began / 1e6, (undone - began) / 1e6, (Clock.now() - undone) / 1e6));
  }

  private void recover(String fault) {
    Clock.await(
        RECOVERY_LIMIT,
        () -> allReady() || !cluster.coordinators().stream().allMatch(Node::isRunning));
    if (allReady()) {
      recorder.probe(Rule.NODES_RECOVER, true, fault);
      return;
    }
    reviveTheDead(cluster.coordinators(), fault);
    if (!Clock.await(Duration.ofSeconds(30), this::allReady)) {
      report(
          Rule.NODES_RECOVER,
          "After "
              + fault
              + ": "
              + api.nodes().stream()
                  .map(node -> node + " " + api.get(node, "/readyz").text())
                  .toList());
      mendCorruption(fault);
    }
  }

  /**
   * The run has failed already. With an empty disk the node may return, and the rest be checked.
   */
  private void mendCorruption(String fault) {
    for (Node node : cluster.coordinators()) {
      if (fault.startsWith(FaultKind.CORRUPT_DISK + " " + node.id())) {
        node.kill();
        Disks.wipe(node);
        node.start();
      }
    }
    Clock.await(RECOVERY_LIMIT, this::allReady);
  }

  private void reviveTheDead(List<Node> nodes, String fault) {
    for (Node node : nodes) {
      if (node.isRunning()) {
        recorder.probe(Rule.NODES_STAY_UP, true, node.id());
      } else {
        report(
            Rule.NODES_STAY_UP,
            node.id() + " exited by itself, with status " + node.exitStatus() + ", after " + fault);
        node.start();
      }
    }
  }

  private boolean allReady() {
    return api.nodes().stream().allMatch(node -> api.get(node, "/readyz").status() == 200);
  }

  private void report(Rule rule, String detail) {
    recorder.probe(rule, false, detail);
    log.accept("VIOLATION " + rule + ": " + detail);
  }
}
