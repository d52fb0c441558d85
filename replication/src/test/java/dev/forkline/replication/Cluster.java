package dev.forkline.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.disk.GroupDir;
import dev.forkline.replication.disk.Marks;
import dev.forkline.replication.host.Hosts;
import dev.forkline.replication.host.LocalHost;
import dev.forkline.testkit.FreePorts;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.ProtoUtils;

/** One real group on loopback. Closing it fails the test if replicas ever disagreed. */
final class Cluster implements AutoCloseable {
  static final int GROUP = 0;
  static final long ELECTION_MILLIS = 150;
  private static final long PATIENCE_SECONDS = 60;

  final Wires wires = new Wires();
  final History history = new History();
  final List<String> acknowledged = new CopyOnWriteArrayList<>();
  final List<String> replaced = new CopyOnWriteArrayList<>();
  final Map<String, Path> disks = new ConcurrentHashMap<>();
  final List<String> placed = new CopyOnWriteArrayList<>();
  final List<String> unheard = new CopyOnWriteArrayList<>();
  volatile boolean disksAreVouchedFor;
  volatile int format = 2;
  volatile long snapshotEvery = 1_000_000;
  volatile boolean countsEntries = true;
  volatile long electionMillis = ELECTION_MILLIS;
  volatile String[] witnesses = {};
  volatile boolean isKnownToHaveGrown;

  private final Path root;
  private final Map<String, Integer> ports = new ConcurrentHashMap<>();
  private final Map<String, LocalHost> hosts = new ConcurrentSkipListMap<>();
  private final Map<String, Ledger> ledgers = new ConcurrentSkipListMap<>();

  volatile OptionalLong lastEra = OptionalLong.of(0);
  volatile List<String> unawareOfEras = List.of();
  volatile boolean holdsNothingYet;

  Cluster(Path root) {
    this.root = root;
  }

  /** Founds the group, and returns once the first node leads and all are ready. */
  void found(String... nodes) throws Exception {
    for (String node : nodes) {
      Hosts.found(dir(node), GROUP, members(nodes));
    }
    start(nodes);
    lead(nodes[0]);
    awaitReady(nodes);
  }

  List<Member> members(String... nodes) {
    return Arrays.stream(nodes).map(node -> new Member(node, "127.0.0.1:" + port(node))).toList();
  }

  void start(String... nodes) throws IOException {
    for (String node : nodes) {
      var config =
          new HostConfig(
              node,
              new InetSocketAddress(InetAddress.getLoopbackAddress(), port(node)),
              dir(node),
              "token of " + root,
              () -> "test",
              null,
              witnessesOf(node),
              () -> format,
              new HostConfig.Tuning(
                  electionMillis, countsEntries ? snapshotEvery : 1_000_000, snapshotEvery * 100));
      hosts.put(
          node,
          new LocalHost(
              config,
              format < 4 ? Marks.NONE : Marks.at(marks(node)),
              log -> ledgerFor(node, log),
              net -> wires.around(node, net)));
    }
  }

  private Witnesses witnessesOf(String node) {
    return new Witnesses() {
      @Override
      public Answer of(int group) {
        return isKnownToHaveGrown ? new Grown() : afterALoss(group);
      }

      @Override
      public Answer afterALoss(int group) {
        return new Ask(members(witnesses).stream().filter(m -> !m.id().equals(node)).toList());
      }

      @Override
      public boolean hasLeft(int group, String other) {
        return replaced.contains(other);
      }

      @Override
      public boolean vouchForDisk() {
        return disksAreVouchedFor;
      }

      @Override
      public boolean belongsHere(int group) {
        return placed.contains(node);
      }

      @Override
      public boolean holdsNothingYet(int group) {
        return holdsNothingYet;
      }

      @Override
      public OptionalLong lastEra(int group) {
        return lastEra;
      }

      @Override
      public List<String> unawareOfEras(List<String> replicas) {
        return unawareOfEras;
      }

      @Override
      public boolean hears(String other) {
        return hosts.containsKey(other) && !unheard.contains(other);
      }
    };
  }

  private Ledger ledgerFor(String node, Log log) {
    var ledger = new Ledger(node, log, history, dir(node).resolve("bulk"));
    ledgers.put(node, ledger);
    return ledger;
  }

  void kill(String... nodes) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String node : nodes) {
        threads.execute(requireNonNull(hosts.remove(node))::halt);
        ledgers.remove(node);
      }
    }
  }

  /** As on SIGTERM. */
  void stop(String node) {
    requireNonNull(hosts.remove(node)).close();
    ledgers.remove(node);
  }

  void restart(String... nodes) throws IOException {
    kill(nodes);
    start(nodes);
  }

  LocalHost host(String node) {
    return requireNonNull(hosts.get(node));
  }

  Ledger ledger(String node) throws Exception {
    await(node + " to hold a replica", () -> ledgers.containsKey(node));
    return requireNonNull(ledgers.get(node));
  }

  List<Ledger> ledgers() {
    return List.copyOf(ledgers.values());
  }

  boolean isReady(String node) {
    Ledger ledger = ledgers.get(node);
    return ledger != null && ledger.log.status().ready();
  }

  /** Whether a replica knows what it may have forgotten. */
  boolean isPastSuspicion(String node) throws Exception {
    GroupStatus status = status(node);
    return switch (status.role()) {
      case LEADER, FOLLOWER, CANDIDATE -> true;
      case RECOVERING -> String.valueOf(status.waitingFor()).startsWith("entries");
      case STOPPED -> false;
    };
  }

  GroupStatus status(String node) throws Exception {
    return ledger(node).log.status();
  }

  /** A private part of a running replica, found by the names of the fields that lead to it. */
  Object inside(String node, String... fields) throws ReflectiveOperationException {
    return partOf(requireNonNull(host(node).log(GROUP)), fields);
  }

  static Object partOf(Object whole, String... fields) throws ReflectiveOperationException {
    Object part = whole;
    for (String name : fields) {
      var field = part.getClass().getDeclaredField(name);
      field.setAccessible(true);
      part = field.get(part);
    }
    return part;
  }

  RaftGroupIdProto.Builder raftGroup() {
    return ProtoUtils.toRaftGroupIdProtoBuilder(
        RaftGroupId.valueOf(new GroupDir(root, GROUP).uuid()));
  }

  /** It stands for the machine's memory. Peers hear of marks only from the fourth format on. */
  Path marks(String node) throws IOException {
    return Files.createDirectories(root).resolve("marks-" + node);
  }

  Path dir(String node) {
    return disks.getOrDefault(node, root).resolve(node);
  }

  /** The files of a node's replica whose paths match. */
  List<Path> files(String node, String pattern) throws IOException {
    try (var paths = Files.walk(dir(node))) {
      return paths.filter(path -> path.toString().matches(".*/" + pattern)).sorted().toList();
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof NoSuchFileException) {
        return files(node, pattern); // A running node deleted it during the walk.
      }
      throw e;
    }
  }

  long logBytes(String node) {
    var log = dir(node).resolve("group-0/log/" + new GroupDir(root, GROUP).uuid() + "/current");
    return Arrays.stream(log.toFile().listFiles()).mapToLong(File::length).sum();
  }

  /** Copies the disk of a node that is stopped. */
  Path copyDisk(String node) throws IOException {
    Path copy = Files.createTempDirectory(root, "copy").resolve(node);
    copyTree(dir(node), copy);
    return copy;
  }

  void rollBack(String node, Path copy) throws IOException {
    wipe(node);
    copyTree(copy, dir(node));
  }

  void wipe(String node) throws IOException {
    FileUtils.deleteFully(dir(node));
  }

  private static void copyTree(Path from, Path to) throws IOException {
    try (var paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  /** The replicas that believe they lead. */
  List<String> leaders() {
    return ledgers.entrySet().stream()
        .filter(e -> e.getValue().term >= 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  Optional<Ledger> latestLeader() {
    return ledgers.values().stream()
        .filter(l -> l.term >= 0)
        .reduce((a, b) -> a.term > b.term ? a : b);
  }

  void lead(String node) throws Exception {
    await(
        node + " to lead",
        () -> {
          var leader = latestLeader();
          return ledger(node).term >= 0
              || (leader.isPresent()
                  && succeeds(leader.get().log.transferLeadership(node))
                  && ledger(node).term >= 0);
        });
  }

  CompletableFuture<Long> append(Ledger leader, String entry) {
    return leader
        .log
        .append(leader.term, entry.getBytes(ISO_8859_1))
        .thenApply(
            index -> {
              history.check(leader.entries().contains(entry), "acknowledged before it was applied");
              acknowledged.add(entry);
              return index;
            });
  }

  /** Appends through whoever leads until it is acknowledged, so it may be applied twice. */
  void commit(String entry) throws Exception {
    await(
        "an entry to commit",
        () -> {
          var leader = latestLeader();
          return leader.isPresent() && succeeds(append(leader.get(), entry));
        });
  }

  void commitMany(String prefix, int count) throws Exception {
    for (int i = 0; i < count; i++) {
      commit(prefix + i);
    }
  }

  void changeMembers(String... nodes) throws Exception {
    await(
        "the members to change",
        () -> {
          var leader = latestLeader();
          return leader.isPresent() && succeeds(leader.get().log.changeMembers(members(nodes)));
        });
  }

  /** Returns once every follower holds all of this leader's log. */
  void awaitNoLag(String leader) throws Exception {
    await(
        "no lag behind " + leader,
        () -> {
          lead(leader);
          return Set.copyOf(status(leader).lag().values()).equals(Set.of(0L));
        });
  }

  /** Asks again if it is refused, as it is when a busy machine's answers come late. */
  CompletableFuture<Void> beginChange(String leader, List<Member> members, Callable<Boolean> begun)
      throws Exception {
    var change = new AtomicReference<>(ledger(leader).log.changeMembers(members));
    await(
        "the change to begin",
        () -> {
          if (begun.call()) {
            return true;
          }
          if (change.get().isDone()) {
            change.set(ledger(leader).log.changeMembers(members));
          }
          return false;
        });
    return change.get();
  }

  /** Has a log the first step towards these members. It must be kept from b, which has no lag. */
  void logJointEntry(String... nodes) throws Exception {
    beginChange("a", members(nodes), () -> status("a").lag().getOrDefault("b", 0L) > 0);
  }

  static boolean succeeds(CompletableFuture<?> future) throws Exception {
    try {
      future.get(PATIENCE_SECONDS, SECONDS);
      return true;
    } catch (ExecutionException e) {
      return false;
    }
  }

  void awaitReady(String... nodes) throws Exception {
    for (String node : nodes) {
      await(node + " to be ready", () -> status(node).ready());
    }
  }

  /** Waits until these empty replicas ask for an operator's consent, and gives it. */
  void consent(String... empty) throws Exception {
    for (String node : empty) {
      awaitWaiting(node, GroupStatus.CONSENT);
    }
    await("the order", () -> succeeds(ledger(empty[0]).log.forceResume()));
  }

  void awaitWaiting(String node, String reason) throws Exception {
    await(node + " to wait for " + reason, () -> reason.equals(status(node).waitingFor()));
  }

  /** Commits one more entry, and checks that these nodes hold everything ever acknowledged. */
  void assertNothingLost(String... nodes) throws Exception {
    String last = "last-" + acknowledged.size();
    commit(last);
    for (String node : nodes) {
      await(node + " to catch up", () -> ledger(node).entries().contains(last));
      assertThat(ledger(node).entries()).as(node).containsSubsequence(acknowledged);
    }
    awaitReady(nodes);
  }

  /** Watches for several election time-outs. A slow machine can only make this pass wrongly. */
  void assertStays(String what, Callable<Boolean> condition) throws Exception {
    long end = System.nanoTime() + MILLISECONDS.toNanos(8 * ELECTION_MILLIS);
    while (end - System.nanoTime() > 0) {
      assertThat(condition.call()).as(what).isTrue();
      Thread.sleep(5);
    }
  }

  void await(String what, Callable<Boolean> condition) throws Exception {
    long end = System.nanoTime() + SECONDS.toNanos(PATIENCE_SECONDS);
    while (!condition.call()) {
      if (end - System.nanoTime() < 0) {
        var statuses = new ArrayList<String>();
        ledgers.forEach((node, ledger) -> statuses.add(node + " " + ledger.log.status()));
        throw new AssertionError(
            "gave up waiting for " + what + "\n" + String.join("\n", statuses));
      }
      Thread.sleep(5);
    }
  }

  private int port(String node) {
    return ports.computeIfAbsent(node, _ -> FreePorts.one());
  }

  @Override
  public void close() {
    wires.heal();
    kill(hosts.keySet().toArray(String[]::new));
    assertThat(history.violations()).isEmpty();
  }
}
