package dev.forkline.faults.cluster;

import dev.forkline.faults.clients.Api;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** Takes a whole region away, and brings it back. */
final class RegionFaults {
  /** Every link has sent something by then, so the firewall knows it, and drops its last words. */
  private static final long HEARTBEAT_MILLIS = 600;

  private static final List<Region> DECK =
      List.of(Region.EAST, Region.EAST, Region.WEST, Region.WEST, Region.WITNESS);

  private static final Duration REBOOT_LIMIT = Duration.ofSeconds(60);

  private final LocalCluster cluster;
  private final Api api;
  private final Recorder recorder;
  private final RegionWatch watch;
  private final Random random;

  RegionFaults(LocalCluster cluster, Api api, Recorder recorder, Random random) {
    this.cluster = cluster;
    this.api = api;
    this.recorder = recorder;
    this.watch = new RegionWatch(cluster, api, recorder);
    this.random = random;
  }

  /** Returns the region and its nodes. */
  String inject(FaultKind kind, long millis) {
    watch.awaitSpread();
    Region region = DECK.get(random.nextInt(DECK.size()));
    List<Node> nodes = region.among(cluster.members());
    boolean outlasts = kind == FaultKind.OUTLAST_REGION;
    boolean dies = outlasts ? random.nextBoolean() : kind == FaultKind.LOSE_REGION;
    try {
      new Firewall(cluster)
          .cutOff(
              nodes,
              () -> {
                long until = Clock.now() / 1000 + millis;
                Clock.sleep(HEARTBEAT_MILLIS);
                if (dies) {
                  cutPower(nodes);
                }
                watch.expectLoss(region);
                if (outlasts && watch.awaitRebuild(region)) {
                  rebootOneBeside(nodes);
                }
                Clock.sleep(Math.max(0, until - Clock.now() / 1000));
              });
    } finally {
      nodes.stream().filter(node -> dies && !node.isRunning()).forEach(Node::start);
    }
    if (outlasts) {
      watch.awaitSpread();
    }
    return region.word()
        + nodes.stream()
            .map(Node::id)
            .collect(Collectors.joining(" ", dies ? " lost: " : " cut off: ", ""));
  }

  private void rebootOneBeside(List<Node> lost) {
    var left = new ArrayList<>(cluster.coordinators());
    left.removeAll(lost);
    Node node = left.get(random.nextInt(left.size()));
    cutPower(List.of(node));
    Clock.sleep(random.nextLong(6000, 9000)); // Longer than a stall may be.
    node.start();
    boolean ready = Clock.await(REBOOT_LIMIT, () -> api.get(node.api(), "/readyz").status() == 200);
    recorder.probe(
        Rule.REGION_IS_REBUILT,
        ready,
        node.id() + " has rebooted: " + api.get(node.api(), "/readyz").text());
  }

  private static void cutPower(List<Node> nodes) {
    nodes.forEach(Node::strike);
    nodes.forEach(Node::kill);
    nodes.stream().filter(Node::isCoordinator).forEach(Disks::clearMemory);
  }
}
