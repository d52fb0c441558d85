package dev.forkline.replication;

import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A seed draws the faults; threads and sockets still race freely. Only a minority is ever short of
 * data at once, so nothing acknowledged may be lost, and the group must go on once the faults end.
 */
class RandomFaultsTest extends ClusterStory {
  private static final List<String> NODES = List.of("a", "b", "c", "d", "e");

  private static final List<String> WITH_SPARES = List.of("a", "b", "c", "d", "e", "f", "g");

  private final Random random = new Random();
  private final Random manner = new Random();
  private final Set<String> running = new HashSet<>();
  private final Set<String> shortOfData = new HashSet<>();
  private final Map<String, Path> copies = new HashMap<>();
  private List<String> members = List.of();
  private int mostShort;
  private volatile boolean loading = true;

  @ParameterizedTest
  @ValueSource(longs = 1)
  void disksAndNetworkFail(long seed) throws Exception {
    run(seed, 10, this::anyFault);
  }

  @Tag("long")
  @ParameterizedTest
  @MethodSource("seeds")
  void disksAndNetworkFailForLonger(long seed) throws Exception {
    run(seed, 60, this::anyFault);
  }

  @Tag("long")
  @ParameterizedTest
  @MethodSource("seeds")
  void membersChangeWhileTheNetworkFails(long seed) throws Exception {
    run(seed, 60, this::faultOrMove);
  }

  @Tag("long")
  @ParameterizedTest
  @MethodSource("seeds")
  void membersChangeWhileDisksAndNetworkFail(long seed) throws Exception {
    found(seed, seed % 4 >= 2);
    try (var moves = new Moves(cluster, members)) {
      strike(60, () -> anyFaultOrMove(moves));
      cluster.wires.heal();
      startAll(WITH_SPARES);
      cluster.await("the last move to end", () -> !moves.isMoving());
      cluster.assertNothingLost(moves.members().toArray(String[]::new));
      System.out.printf(
          "seed %d: %d entries acknowledged, %d moves%n",
          seed, cluster.acknowledged.size(), moves.ended());
    }
  }

  /** A replica that is killed keeps its mark, whatever becomes of its disk. */
  @Tag("long")
  @ParameterizedTest
  @MethodSource("seeds")
  void disksAndNetworkFailWithMarks(long seed) throws Exception {
    cluster.format = 4;
    if (seed % 8 < 4) {
      disksAndNetworkFailForLonger(seed);
    } else {
      membersChangeWhileDisksAndNetworkFail(seed);
    }
  }

  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 100);
    return LongStream.range(first, first + Long.getLong("seeds", 8));
  }

  private interface Fault {
    void strike() throws Exception;
  }

  private void run(long seed, int faults, Fault fault) throws Exception {
    found(seed, false);
    strike(faults, fault);
    cluster.wires.heal();
    startAll(members);
    cluster.changeMembers(members.toArray(String[]::new));
    cluster.assertNothingLost(members.toArray(String[]::new));
    System.out.printf("seed %d: %d entries acknowledged%n", seed, cluster.acknowledged.size());
  }

  /**
   * A group that {@code grows} from one node, as a real one does, has entries that omit the others.
   */
  private void found(long seed, boolean grows) throws Exception {
    random.setSeed(seed);
    manner.setSeed(~seed);
    members = NODES.subList(0, seed % 2 == 0 ? 5 : 3);
    mostShort = members.size() / 2;
    cluster.snapshotEvery = 20;
    cluster.wires.watcher =
        call -> {
          if (call.request() instanceof Message.Append append) {
            cluster.history.sentEntries(call.from(), append.raft().getLeaderTerm());
          }
        };
    String[] all = members.toArray(String[]::new);
    String[] founders = grows ? new String[] {all[0]} : all;
    cluster.found(founders);
    running.addAll(List.of(founders));
    if (grows) {
      startAll(members);
      cluster.changeMembers(all);
      cluster.awaitReady(all);
    }
  }

  private void strike(int faults, Fault fault) throws Exception {
    Thread load = Thread.ofPlatform().start(this::load);
    try {
      for (int i = 0; i < faults; i++) {
        fault.strike();
        Thread.sleep(random.nextLong(3 * Cluster.ELECTION_MILLIS));
      }
    } finally {
      loading = false;
      load.join();
    }
  }

  /** Appends at every replica that believes it leads, deposed ones too. */
  private void load() {
    Map<Ledger, CompletableFuture<Long>> inFlight = new HashMap<>();
    for (int n = 0; loading; LockSupport.parkNanos(5_000_000)) {
      for (Ledger ledger : cluster.ledgers()) {
        var last = inFlight.get(ledger);
        if (ledger.term >= 0 && (last == null || last.isDone())) {
          inFlight.put(ledger, cluster.append(ledger, "entry-" + n++));
        }
      }
    }
    inFlight.values().forEach(append -> append.exceptionally(_ -> -1L).join());
  }

  private void anyFault() throws Exception {
    String node = pick(members);
    switch (random.nextInt(12)) {
      case 0 -> stop(node);
      case 1, 2 -> restartWithLess(node);
      case 3 -> {
        stop(node);
        if (Files.exists(cluster.dir(node))) {
          copies.put(node, cluster.copyDisk(node));
        }
        startAll(List.of(node));
      }
      case 4 -> {
        cluster.kill(running.toArray(String[]::new));
        running.clear();
        restartWithLess(node);
        startAll(members);
      }
      case 5, 6 -> startAll(members);
      default -> networkFault();
    }
  }

  private void faultOrMove() throws Exception {
    startAll(NODES);
    if (random.nextInt(3) > 0) {
      networkFault();
      return;
    }
    var shuffled = new ArrayList<>(NODES);
    Collections.shuffle(shuffled, random);
    members = shuffled.subList(0, 3);
    var wanted = cluster.members(members.toArray(String[]::new));
    cluster.latestLeader().ifPresent(leader -> leader.log.changeMembers(wanted));
  }

  /**
   * A move is nearly always open. Those that have left keep their replicas for a while, or for
   * good.
   */
  private void anyFaultOrMove(Moves moves) throws Exception {
    boolean free = !moves.isMoving();
    members = moves.holders();
    String spare = pick(WITH_SPARES.stream().filter(node -> !members.contains(node)).toList());
    String out = pick(members);
    shortOfData.removeIf(node -> members.contains(node) && cluster.isReady(node));
    if (random.nextInt(4) == 0 && running.contains(spare) && free) {
      cluster.host(spare).remove(Cluster.GROUP, cluster.members(members.toArray(String[]::new)));
    }
    if (free && (!shortOfData.contains(spare) || hasRoomForOneShort())) {
      startAll(List.of(spare));
      moves.begin(out, spare);
      members = moves.holders();
      Thread.sleep(random.nextLong(Cluster.ELECTION_MILLIS));
    }
    if (random.nextInt(3) == 0) {
      cluster.wires.heal(); // Or the group would seldom get as far as a move's later steps.
      startAll(members);
      Thread.sleep(4 * Cluster.ELECTION_MILLIS);
    } else {
      anyFault();
    }
  }

  private void networkFault() {
    String node = pick(members);
    String other = pick(members);
    switch (random.nextInt(9)) {
      case 0 -> cluster.wires.isolate(node);
      case 1 -> cluster.wires.drop(call -> call.from().equals(node) && call.to().equals(other));
      case 2 -> cluster.wires.drop(call -> call.to().equals(node) && call.carriesEntries());
      case 3 -> cluster.wires.add(unreliable(new Random(random.nextLong())));
      case 4 -> cluster.latestLeader().ifPresent(leader -> leader.log.transferLeadership(node));
      default -> cluster.wires.heal();
    }
  }

  /** Loses requests and replies, and delivers some requests a second time, much later. */
  private static Wires.Rule unreliable(Random random) {
    return (_, delivery) -> {
      int fate = random.nextInt(100);
      if (fate < 5) {
        CompletableFuture.runAsync(
            () -> deliverUnheard(delivery),
            CompletableFuture.delayedExecutor(
                random.nextInt(1_000), TimeUnit.MILLISECONDS, Thread::startVirtualThread));
      } else if (fate < 7) {
        deliverUnheard(delivery);
      }
      if (fate >= 4 && fate < 9) {
        throw new IOException("lost");
      }
      return delivery.deliver();
    };
  }

  private static boolean deliverUnheard(Wires.Delivery delivery) {
    try {
      delivery.deliver();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private void restartWithLess(String node) throws Exception {
    int damage = random.nextInt(3);
    shortOfData.removeIf(cluster::isReady);
    stop(node);
    if (shortOfData.contains(node) || hasRoomForOneShort()) {
      shortOfData.add(node);
      Path copy = copies.get(node);
      if (damage == 0 || copy == null) {
        cluster.wipe(node);
      } else {
        cluster.rollBack(node, copy);
      }
    }
    startAll(List.of(node));
  }

  private boolean hasRoomForOneShort() {
    return members.stream().filter(shortOfData::contains).count() < mostShort;
  }

  private void stop(String node) {
    if (running.remove(node)) {
      if (manner.nextBoolean()) {
        cluster.stop(node);
      } else {
        cluster.kill(node);
      }
    }
  }

  private void startAll(List<String> nodes) throws IOException {
    for (String node : nodes) {
      if (running.add(node)) {
        cluster.start(node);
      }
    }
  }

  private String pick(List<String> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }
}
