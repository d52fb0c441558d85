package dev.forkline.coordinator.peers;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.transport.Link;
import dev.forkline.transport.Network;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** The meshes of coordinators a, b and c, over links in memory, with pulses that a test gives. */
public final class Trio implements AutoCloseable {
  private static final List<String> IDS = List.of("a", "b", "c");

  private final Network unused = new Network(peer("a"), "a-token-for-tests", null, 1);
  private final Map<String, Mesh> meshes = new TreeMap<>();
  private final Queue<Runnable> inFlight = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> keptBack = new ConcurrentLinkedQueue<>();
  private final Set<Set<String>> cuts = new HashSet<>();
  private int pulses;

  /** One end of a link, which never closes. */
  public record Wire(Peer peer, Consumer<byte[]> out) implements Link {
    @Override
    public void send(byte[] message) {
      out.accept(message);
    }

    @Override
    public void sendWithNext(byte[] message) {
      send(message);
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }

  public Trio() throws IOException {
    for (String id : IDS) {
      var mesh = new Mesh(contact(id), unused, new ClusterClock(0, () -> 0));
      mesh.countOn(Topology.found("test", 1, 3, IDS.stream().map(Trio::contact).toList()));
      meshes.put(id, mesh);
    }
    var ends = new TreeMap<String, Link>();
    for (String from : IDS) {
      for (String to : IDS) {
        if (!from.equals(to)) {
          Consumer<byte[]> out =
              frame -> {
                (cuts.contains(Set.of(from, to)) ? keptBack : inFlight)
                    .add(() -> mesh(to).received(requireNonNull(ends.get(to + from)), frame));
              };
          var end = new Wire(peer(to), out);
          ends.put(from + to, end);
          mesh(from).opened(end);
        }
      }
    }
    pulse(2);
  }

  public Mesh mesh(String id) {
    return requireNonNull(meshes.get(id));
  }

  /** From now on the link loses everything, in silence. */
  public void cut(String one, String other) {
    cuts.add(Set.of(one, other));
  }

  public void mendAll() {
    cuts.clear();
  }

  /** Mends the links as TCP does after a short cut: what they seemed to lose arrives after all. */
  public void mendAllAndCatchUp() {
    mendAll();
    inFlight.addAll(keptBack);
    keptBack.clear();
    deliver();
  }

  public void pulse(int count) {
    for (int i = 0; i < count; i++) {
      meshes.values().forEach(Mesh::findSilent);
      if (pulses++ % 2 == 0) {
        meshes.values().forEach(mesh -> mesh.beat(true));
        meshes.values().forEach(Mesh::findDetours);
      }
      deliver();
    }
  }

  /** Delivers until it has ended, since a retry is sent by a real timer. */
  public <T> CompletableFuture<T> await(CompletableFuture<T> answer) {
    while (!answer.isDone()) {
      deliver();
      LockSupport.parkNanos(1_000_000);
    }
    return answer;
  }

  public void deliver() {
    while (!inFlight.isEmpty()) {
      inFlight.remove().run();
    }
  }

  @Override
  public void close() {
    unused.close();
  }

  public static Contact contact(String id) {
    return new Contact(id, "z", id + ":1", id + ":2");
  }

  private static Peer peer(String id) {
    return new Peer(id, NodeRole.COORDINATOR, "z", "1");
  }
}
