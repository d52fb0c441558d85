package dev.forkline.replication.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.forkline.replication.GroupName;
import dev.forkline.replication.Host;
import dev.forkline.replication.HostConfig;
import dev.forkline.replication.Log;
import dev.forkline.replication.Machine;
import dev.forkline.replication.Member;
import dev.forkline.replication.disk.DiskSpace;
import dev.forkline.replication.disk.GroupDir;
import dev.forkline.replication.disk.GroupDir.Tombstone;
import dev.forkline.replication.disk.Mark;
import dev.forkline.replication.disk.Marks;
import dev.forkline.replication.disk.SyncTimer;
import dev.forkline.replication.recovery.Standing;
import dev.forkline.replication.wire.Listener;
import dev.forkline.replication.wire.Message;
import dev.forkline.replication.wire.ReplicaDialer;
import dev.forkline.replication.wire.ReplicaNetwork;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Decides which replicas this node holds, and routes each request to its replica. */
public final class LocalHost implements Host {
  private static final long HAND_OFF_SECONDS = 3;

  private final HostConfig config;
  private final Function<Log, Machine> machines;
  private final Map<Integer, Replica> replicas = new ConcurrentSkipListMap<>();
  private final Map<String, Member> moved = new ConcurrentHashMap<>();

  /** The latest that this process has heard of, by group. */
  private final Map<Integer, Integer> generations = new HashMap<>();

  private final Marks marks;
  private final FileChannel lock;
  private final Listener listener;
  private final ReplicaDialer dialer;
  private final ReplicaNetwork network;
  private final SyncTimer syncs;
  private final DiskSpace room;
  private boolean closed;

  /**
   * Starts the host.
   *
   * @param marks the host closes them
   * @param interference wraps the network; only tests interfere
   */
  public LocalHost(
      HostConfig config,
      Marks marks,
      Function<Log, Machine> machines,
      UnaryOperator<ReplicaNetwork> interference)
      throws IOException {
    this.config = config;
    this.marks = marks;
    this.machines = machines;
    List<Integer> groups = GroupDir.groupsIn(config.dataDir());
    lock = FileChannel.open(config.dataDir().resolve("lock"), CREATE, WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new IOException("another node is using " + config.dataDir());
      }
      listener = new Listener(config);
    } catch (IOException | RuntimeException e) {
      IOUtils.cleanup(null, lock, marks);
      throw e;
    }
    dialer = new ReplicaDialer(config);
    room = DiskSpace.of(config.dataDir());
    syncs = SyncTimer.start(config.dataDir().resolve("sync-timer"));
    network =
        interference.apply(
            (to, group, request, timeout) ->
                dialer.call(moved.getOrDefault(to.id(), to), group, request, timeout));
    for (int group : groups) {
      open(dirOf(GroupName.of(group)));
    }
    listener.start(this::handle);
  }

  private GroupDir dirOf(GroupName name) {
    return new GroupDir(config.dataDir(), name.number(), room);
  }

  private void open(GroupDir dir) throws IOException {
    var replica = new Replica(config, dir, new Mark(marks, dir.group()), syncs, network, machines);
    replicas.put(dir.group(), replica);
    replica.start();
  }

  private Message.Reply handle(int number, Message.Request request) throws IOException {
    var name = GroupName.of(number);
    Replica replica = replicas.get(name.group());
    return replica != null && replica.generation() == name.generation()
        ? replica.handle(request)
        : handleAbsent(dirOf(name), request);
  }

  /**
   * A node that left the group must not come back empty for a replica that has not heard of that:
   * enough of them would answer its poll, and a second group would start from an old disk.
   */
  private synchronized Message.Reply handleAbsent(GroupDir dir, Message.Request request)
      throws IOException {
    Optional<Tombstone> left = dir.tombstone();
    if (request instanceof Message.Probe(Standing asker, boolean invite)
        && (invite || asker.introduces(config.nodeId()))
        && (left.isEmpty() || isWantedBack(dir.group(), left.get(), asker, invite))
        && makesWayFor(dir.name())) {
      dir.join(asker);
      open(dir);
    }
    return new Message.Absent(left.map(Tombstone::members).orElse(List.of()));
  }

  /** A quiet group's log may end just where this node's did. */
  private boolean isWantedBack(int group, Tombstone left, Standing asker, boolean invite) {
    return !left.last().reaches(asker.last())
        || (invite && asker.last().equals(left.last()))
        || config.witnesses().belongsHere(group);
  }

  @Override
  public synchronized void found(GroupName name, List<Member> members) throws IOException {
    if (!names(members)) {
      throw new IllegalArgumentException(config.nodeId() + " is not one of " + members);
    }
    GroupDir dir = dirOf(name);
    if (makesWayFor(name) && dir.tombstone().isEmpty()) {
      dir.found(members, null);
      open(dir);
    }
  }

  private boolean makesWayFor(GroupName name) throws IOException {
    supersede(name);
    return !closed
        && !replicas.containsKey(name.group())
        && generations.getOrDefault(name.group(), 0) == name.generation();
  }

  @Override
  public synchronized void supersede(GroupName name) throws IOException {
    generations.merge(name.group(), name.generation(), Math::max);
    Replica held = replicas.get(name.group());
    if (held != null && held.generation() < name.generation()) {
      delete(held, List.of());
    }
  }

  @Override
  public @Nullable Log log(int group) {
    return replicas.get(group);
  }

  @Override
  public List<Log> logs() {
    return List.copyOf(replicas.values());
  }

  @Override
  public boolean removeIf(int group, Supplier<List<Member>> proof) throws IOException {
    Replica replica = replicas.get(group);
    if (replica == null) {
      return false;
    }
    replica.supervisor().suspend();
    try {
      List<Member> members = proof.get();
      if (names(members)) {
        throw new IllegalArgumentException(config.nodeId() + " is still one of " + members);
      }
      return !members.isEmpty() && delete(replica, members);
    } finally {
      replica.supervisor().resume();
    }
  }

  private synchronized boolean delete(Replica replica, List<Member> members) throws IOException {
    if (!replicas.remove(replica.group(), replica)) {
      return false;
    }
    replica.supervisor().stop();
    replica.close(true);
    dirOf(new GroupName(replica.group(), replica.generation()))
        .remove(new Tombstone(members, replica.supervisor().lastHeld()));
    return true;
  }

  private boolean names(List<Member> members) {
    return members.stream().anyMatch(member -> member.id().equals(config.nodeId()));
  }

  @Override
  public void setAddress(Member member) {
    moved.put(member.id(), member);
  }

  @Override
  public long syncMillis() {
    return syncs.millis();
  }

  @Override
  public void handOff() {
    var handOffs = replicas.values().stream().map(Replica::handOff);
    CompletableFuture.allOf(handOffs.toArray(CompletableFuture[]::new))
        .orTimeout(HAND_OFF_SECONDS, SECONDS)
        .exceptionally(_ -> null) // The group then elects a leader in the usual way.
        .join();
  }

  @Override
  public void close() {
    handOff();
    try {
      marks.delete(); // Each of the two proofs opens a way back that the other's witnesses miss.
      stop(Supervisor::depart);
    } catch (IOException markStays) {
      stop(Supervisor::stop);
    }
  }

  /** Stops as a crash would, with no hand-off and no farewell. */
  public void halt() {
    listener.close();
    stop(Supervisor::stop);
  }

  private synchronized void stop(Consumer<Supervisor> how) {
    closed = true;
    replicas.values().forEach(replica -> how.accept(replica.supervisor()));
    replicas.values().forEach(replica -> replica.close(false));
    replicas.clear();
    listener.close(); // Only now, since a replica that departs sees a change of members through.
    dialer.close();
    syncs.close();
    IOUtils.cleanup(null, marks, lock);
  }
}
