package dev.forkline.faults.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.faults.clients.Api;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;

/** Does one fault, and undoes it. */
final class Injector {
  private static final String SPARE = "c" + LocalCluster.FOUNDERS;
  private static final Duration MOVE_LIMIT = Duration.ofMinutes(4);

  private final LocalCluster cluster;
  private final Api api;
  private final Firewall firewall;
  private final Random random;
  private final Runnable awaitReady;

  Injector(LocalCluster cluster, Api api, Random random, Runnable awaitReady) {
    this.cluster = cluster;
    this.api = api;
    this.firewall = new Firewall(cluster);
    this.random = random;
    this.awaitReady = awaitReady;
  }

  /** Returns the node that it struck, with any details. */
  String inject(FaultKind kind) {
    Node node = victim(kind);
    long millis = random.nextLong(500, 7000);
    switch (kind) {
      case KILL_WORKER -> restart(node, node::kill, millis);
      case KILL_COORDINATOR -> {
        node.kill();
        if (!Disks.hasCopy(node)) {
          Disks.keepCopy(node); // For a later roll-back, perhaps across snapshots and moves.
        }
        Clock.sleep(millis);
        node.start();
      }
      case STOP_COORDINATOR, STOP_WORKER -> restart(node, node::terminate, millis / 3);
      case PAUSE_COORDINATOR, PAUSE_WORKER -> {
        node.pause();
        Clock.sleep(millis);
        node.resume();
      }
      case WIPE_DISK -> withDisk(node, Disks::wipe);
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
      case FORGETFUL_MAJORITY -> forget(node);
      case KILL_ALL -> {
        cluster.killAll();
        cluster.up();
        return "all";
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
    }
    return node.id();
  }

  private Node victim(FaultKind kind) {
    List<Node> nodes = kind.sparesReplicas() ? cluster.workers() : cluster.coordinators();
    // Damage can lie unread for long. On several nodes, it could add up to a majority.
    return kind == FaultKind.CORRUPT_DISK ? nodes.get(1) : nodes.get(random.nextInt(nodes.size()));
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

  private void ensureCopy(Node node) {
    if (!Disks.hasCopy(node)) {
      withDisk(node, Disks::keepCopy);
      awaitReady.run();
      Clock.sleep(2000);
    }
  }

  private void forget(Node forgetful) {
    ensureCopy(forgetful);
    var others = new ArrayList<>(cluster.coordinators());
    others.remove(forgetful);
    Collections.shuffle(others, random);
    Node lagging = others.get(0);
    Node knowing = others.get(1);
    lagging.pause();
    Clock.sleep(4000);
    knowing.pause();
    withDisk(forgetful, Disks::rollBack);
    lagging.resume();
    Clock.sleep(8000);
    knowing.resume();
  }

  private void cut(Node node, Firewall.Cut cut, long millis) {
    if (!node.isInGroup()) {
      restart(node, node::terminate, 0);
      awaitReady.run();
      Clock.sleep(4000); // Time to be given shards to lead, or calls to make.
    }
    firewall.cut(node, cut, millis);
  }

  private String moveShards() {
    Optional<Node> spare = cluster.find(SPARE);
    String path = "/v1/cluster/coordinators/" + SPARE;
    if (spare.isPresent() && cluster.members().contains(spare.get())) {
      api.insist("DELETE", path, NullNode.instance);
      awaitMoves(false);
      cluster.retire(spare.get());
      return SPARE + " removed";
    }
    if (spare.isPresent()) {
      api.insist("PUT", path, NullNode.instance);
      cluster.recall(spare.get());
    } else {
      cluster.up("--coordinators=" + (LocalCluster.FOUNDERS + 1));
    }
    awaitMoves(true);
    return SPARE + " added";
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
                          .anyMatch(id -> id.asText().equals(SPARE));
            });
    if (!settled) {
      throw new IllegalStateException("Shards were still moving after " + MOVE_LIMIT);
    }
  }
}
