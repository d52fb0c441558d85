package dev.forkline.faults.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.faults.clients.Api;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Does one fault, and undoes it. */
final class Injector {
  /** Seconds by which a clock is wrong. A certificate is valid from a day before it is made. */
  private static final List<Long> CLOCK_ERRORS =
      List.of(2L, -2L, 45L, -45L, 900L, -900L, 2_600_000L, -80_000L);

  /** What a full disk has left: nothing, or just over the least that a replica wants. */
  private static final List<Long> SPARE_BYTES = List.of(0L, 17L << 20);

  /** Longer than a lease, and than any stall may be, so that the cluster cannot just sit it out. */
  private static final long LASTING_MILLIS = 10_000;

  private static final Duration MOVE_LIMIT = Duration.ofMinutes(4);

  private final LocalCluster cluster;
  private final Api api;
  private final Firewall firewall;
  private final RegionFaults regionFaults;
  private final Random random;
  private final String spareId;
  private final Runnable awaitReady;

  Injector(LocalCluster cluster, Api api, Recorder recorder, Random random, Runnable awaitReady) {
    this.cluster = cluster;
    this.api = api;
    this.firewall = new Firewall(cluster);
    this.regionFaults = new RegionFaults(cluster, api, recorder, random);
    this.random = random;
    this.spareId = "c" + cluster.setup().coordinators();
    this.awaitReady = awaitReady;
  }

  /** Returns the node that it struck, with any details. */
  String inject(FaultKind kind) {
    if (!cluster.setup().growing()
        || kind.sparesReplicas()
        || kind.grows()
        || kind == FaultKind.OUTLAST_REGION) {
      return injectAlone(kind);
    }
    if (!kind.isPossibleWith(EnumSet.complementOf(EnumSet.of(FaultKind.Need.PARTITIONS)))) {
      cluster.coordinators().forEach(this::ensureInGroup); // It would outlast the growth.
    }
    String stage = anyStage();
    var struck = new StringBuilder();
    String outcome = new Doubling(api).run(stage, () -> struck.append(injectAlone(kind)));
    return struck + " at " + stage + ", " + outcome;
  }

  private String anyStage() {
    return anyOf(List.of("founding", "copying", "sealing", "sealing", "done"));
  }

  private String injectAlone(FaultKind kind) {
    Node node = victim(kind);
    List<Node> struck = kind.strikesAMinority() ? minorityFrom(node) : List.of(node);
    long millis = random.nextLong(500, 7000);
    switch (kind) {
      case KILL_WORKER -> restart(node, node::kill, millis);
      case KILL_COORDINATOR -> {
        struck.forEach(Node::kill);
        if (!Disks.hasCopy(node)) {
          keepCopy(node); // For a later roll-back, perhaps across snapshots and moves.
        }
        Clock.sleep(millis);
        struck.forEach(Node::start);
      }
      case STOP_COORDINATOR, STOP_WORKER -> restart(node, node::terminate, millis / 3);
      case PAUSE_COORDINATOR, PAUSE_WORKER -> pause(struck, millis);
      case WIPE_DISK -> struck.forEach(each -> withDisk(each, Disks::wipe));
      case ROLL_BACK_DISK -> {
        ensureCopy(node);
        withDisk(node, Disks::rollBack);
      }
      case CORRUPT_DISK -> {
        node.kill();
        String damage = Disks.corrupt(node, random);
        node.start();
        return node.id() + " " + damage;
      }
      case FORGETFUL_MAJORITY -> forget(struck);
      case SECOND_CRASH -> {
        return crashBeside(minorityFrom(node), millis);
      }
      case KILL_ALL -> {
        cluster.killAll();
        cluster.startAll();
        return "all";
      }
      case GROW_SHARDS -> {
        return new Doubling(api).run();
      }
      case KILL_WHILE_GROWING, PAUSE_WHILE_GROWING -> {
        String stage = anyStage();
        Runnable fault =
            kind == FaultKind.KILL_WHILE_GROWING
                ? () -> restart(node, node::kill, millis)
                : () -> pause(struck, millis);
        String outcome = new Doubling(api).run(stage, fault);
        return node.id() + " at " + stage + ", " + outcome;
      }
      case MOVE_SHARDS -> {
        return moveShards();
      }
      case ISOLATE_COORDINATOR, ISOLATE_WORKER -> cut(node, Firewall.Cut.BOTH, 2000 + millis);
      case ONE_WAY_PARTITION ->
          cut(
              node,
              random.nextBoolean() ? Firewall.Cut.DIALLED : Firewall.Cut.ACCEPTED,
              2000 + millis);
      case FLAPPING_PARTITION -> {
        for (int flap = 0; flap < 4; flap++) {
          cut(node, Firewall.Cut.BOTH, random.nextLong(800, 2500));
          Clock.sleep(random.nextLong(200, 1500));
        }
      }
      case GUESSING_OFF -> {
        api.insist("PUT", "/v1/cluster/guessing", Json.object().put("enabled", false));
        Clock.sleep(millis);
        api.insist("PUT", "/v1/cluster/guessing", Json.object().put("enabled", true));
        return "all";
      }
      case COORDINATOR_CLOCK, WORKER_CLOCK -> {
        return node.id() + " off by " + misleadClock(node, millis) + " s";
      }
      case FULL_DISK -> volumeOf(node).fill(anyOf(SPARE_BYTES), 3000 + millis);
      case SLOW_DISK -> {
        return node.id() + " " + slowDown(volumeOf(node), millis);
      }
      case STARVED_CPU -> node.starve(LASTING_MILLIS + millis);
      case CRAWLING_DISK -> volumeOf(node).crawl(LASTING_MILLIS + millis);
      case LINK_PARTITION -> {
        return cutLink(random.nextBoolean() ? metadataLeader() : node, millis);
      }
      case WORKER_LINK_PARTITION -> {
        // A pool's worker has only one link, which ISOLATE_WORKER cuts.
        List<Node> own = cluster.workers().stream().filter(it -> !it.isOfPool()).toList();
        return cutLink(node.isOfPool() ? anyOf(own) : node, millis);
      }
      case LOSE_REGION, ISOLATE_REGION, OUTLAST_REGION -> {
        return regionFaults.inject(kind, LASTING_MILLIS + millis);
      }
      case POWER_CUT -> {
        cutPower();
        return "all";
      }
    }
    return struck.stream().map(Node::id).collect(Collectors.joining(" "));
  }

  private List<Node> minorityFrom(Node first) {
    var ring = new ArrayList<>(cluster.coordinators());
    Collections.rotate(ring, -ring.indexOf(first));
    return ring.subList(0, cluster.setup().minority());
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Node victim(FaultKind kind) {
    List<Node> nodes = kind.sparesReplicas() ? cluster.workers() : cluster.coordinators();
    if (kind == FaultKind.FULL_DISK
        || kind == FaultKind.SLOW_DISK
        || kind == FaultKind.CRAWLING_DISK) {
      return anyOf(nodes.stream().filter(cluster.volumes()::containsKey).toList());
    }
    // Damage can lie unread for long. On several nodes, it could add up to a majority.
    return kind == FaultKind.CORRUPT_DISK ? nodes.get(1) : anyOf(nodes);
  }

  private static void pause(List<Node> nodes, long millis) {
    nodes.forEach(Node::pause);
    Clock.sleep(millis);
    nodes.forEach(Node::resume);
  }

  private static void restart(Node node, Runnable end, long downMillis) {
    end.run();
    Clock.sleep(downMillis);
    node.start();
  }

  private static void withDisk(Node node, Consumer<Node> change) {
    node.kill();
    change.accept(node);
    node.start();
  }

  private void keepCopy(Node node) {
    Disks.keepCopy(node);
    // Or one power cut could damage the copies of a majority, which no cluster need survive.
    Optional.ofNullable(cluster.volumes().get(node)).ifPresent(Volume::sync);
  }

  private void ensureCopy(Node node) {
    if (!Disks.hasCopy(node)) {
      withDisk(node, this::keepCopy);
      awaitReady.run();
      Clock.sleep(2000);
    }
  }

  private void forget(List<Node> forgetful) {
    forgetful.forEach(this::ensureCopy);
    var others = new ArrayList<>(cluster.coordinators());
    others.removeAll(forgetful);
    Collections.shuffle(others, random);
    List<Node> lagging = others.subList(0, forgetful.size());
    Node knowing = others.get(forgetful.size());
    lagging.forEach(Node::pause);
    Clock.sleep(4000);
    knowing.pause();
    forgetful.forEach(node -> withDisk(node, Disks::rollBack));
    lagging.forEach(Node::resume);
    Clock.sleep(8000);
    knowing.resume();
  }

  private String crashBeside(List<Node> dead, long millis) {
    Node second = anyOf(cluster.coordinators().stream().filter(it -> !dead.contains(it)).toList());
    boolean hasMarks = api.get(second.api(), "/v1/cluster").json().path("format").asInt() >= 4;
    dead.forEach(Node::kill);
    try {
      Clock.sleep(2000 + millis);
      restart(second, second::kill, 0);
      long started = Clock.now();
      if (hasMarks
          && !Clock.await(
              Duration.ofSeconds(60), () -> api.get(second.api(), "/readyz").status() == 200)) {
        throw new IllegalStateException(
            second.id() + " waits: " + api.get(second.api(), "/readyz").text());
      }
      return "%s, which took %.1f s".formatted(second.id(), (Clock.now() - started) / 1e6);
    } finally {
      dead.forEach(Node::start);
    }
  }

  /** Returns how wrong the clock was at the start, and after the jump. */
  private List<Long> misleadClock(Node node, long millis) {
    if (node.isCoordinator()) {
      // Only a minority of wrong clocks can be outvoted after a restart of all.
      cluster.coordinators().forEach(other -> other.clock().mend());
    }
    List<Long> errors = List.of(anyOf(CLOCK_ERRORS), anyOf(CLOCK_ERRORS));
    node.terminate();
    node.clock().setOffBy(errors.getFirst());
    node.start();
    awaitReady.run();
    Clock.sleep(4000);
    if (!node.obeysItsClock()) {
      throw new IllegalStateException(node.id() + " runs without libfaketime. Is it installed?");
    }
    node.clock().setOffBy(errors.getLast());
    Clock.sleep(1000 + millis);
    return errors;
  }

  private Volume volumeOf(Node node) {
    return Objects.requireNonNull(cluster.volumes().get(node));
  }

  private String slowDown(Volume volume, long millis) {
    if (random.nextBoolean()) {
      volume.stall(3 * millis); // Either side of the time after which a leader gives up.
      return "hung";
    }
    for (long left = millis; left > 0; left -= 300) {
      volume.stall(random.nextLong(100, 700));
    }
    return "stuttered";
  }

  private void cutPower() {
    List<Node> coordinators = cluster.coordinators();
    coordinators.forEach(Node::strike);
    cluster.volumes().values().forEach(Volume::cutPower);
    coordinators.forEach(Node::kill);
    coordinators.forEach(Disks::clearMemory);
    cluster.volumes().values().forEach(Volume::restorePower);
    coordinators.forEach(Node::start);
  }

  private void cut(Node node, Firewall.Cut cut, long millis) {
    ensureInGroup(node);
    firewall.cut(node, cut, millis);
  }

  private String cutLink(Node one, long millis) {
    Node other = anyOf(cluster.coordinators().stream().filter(node -> !node.equals(one)).toList());
    var ports =
        one.isCoordinator() ? anyOf(List.of(Firewall.Ports.values())) : Firewall.Ports.LINKS;
    if (one.isCoordinator()) {
      ensureInGroup(other);
    }
    ensureInGroup(one);
    firewall.cutLink(one, other, ports, LASTING_MILLIS + millis);
    return one.id() + " " + other.id() + " " + ports;
  }

  /** Or any coordinator, during an election. */
  private Node metadataLeader() {
    JsonNode status = api.get(api.nodes().getFirst(), "/v1/cluster").json();
    return cluster
        .find(status.path("metadata").path("leader").asText())
        .orElse(cluster.coordinators().getFirst());
  }

  private void ensureInGroup(Node node) {
    if (!node.isInGroup()) {
      restart(node, node::terminate, 0);
      awaitReady.run();
      Clock.sleep(4000); // Time to be given shards to lead, or calls to make.
    }
  }

  private String moveShards() {
    Optional<Node> spare = cluster.find(spareId);
    String path = "/v1/cluster/coordinators/" + spareId;
    if (spare.isPresent() && cluster.members().contains(spare.get())) {
      api.insist("DELETE", path, NullNode.instance);
      awaitMoves(false);
      cluster.retire(spare.get());
      return spareId + " removed";
    }
    if (spare.isPresent()) {
      api.insist("PUT", path, NullNode.instance);
      cluster.recall(spare.get());
    } else {
      cluster.up("--coordinators=" + (cluster.setup().coordinators() + 1));
    }
    awaitMoves(true);
    return spareId + " added";
  }

  private void awaitMoves(boolean spareHasReplicas) {
    boolean settled =
        Clock.await(
            MOVE_LIMIT,
            () -> {
              JsonNode status = api.get(api.nodes().getFirst(), "/v1/cluster").json();
              return status.has("shards")
                  && status.findValues("moving").stream().noneMatch(JsonNode::asBoolean)
                  && spareHasReplicas
                      == status.findValues("replicas").stream()
                          .flatMap(JsonNode::valueStream)
                          .anyMatch(id -> id.asText().equals(spareId));
            });
    if (!settled) {
      throw new IllegalStateException("Shards were still moving after " + MOVE_LIMIT);
    }
  }
}
