package dev.forkline.coordinator.peers;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.core.codec.Codec;
import dev.forkline.transport.Link;
import dev.forkline.transport.Network;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The mesh of coordinator a, which hears the beats that a test makes up. */
public final class Listener implements AutoCloseable {
  private final Network unused = new Network(peer("a", "1"), "a-token-for-tests", null, 1);
  public final Mesh mesh = new Mesh(contact("a", "a"), unused, new ClusterClock(0, () -> 0));
  private final Map<String, Link> links = new HashMap<>();
  private long beats;

  public Listener() throws IOException {}

  public static Contact contact(String id, String host) {
    return new Contact(id, "z", host + ":1", host + ":2");
  }

  /** From the one process on {@code host}, whose disk names {@code cluster}. */
  public void hears(String id, String host, @Nullable String cluster, boolean agreed) {
    Link link = links.computeIfAbsent(host, _ -> open(peer(id, host)));
    var reading = new ClusterClock.Reading(0, agreed, null, null);
    mesh.received(
        link,
        Codec.encode(
            new Frame.Beat(contact(id, host), cluster, ++beats, reading, Map.of(), null, true)));
  }

  public void loses(String host) {
    mesh.closed(requireNonNull(links.remove(host)));
  }

  /** The cluster that its own beats name. */
  public @Nullable String names() {
    var sent = new ArrayList<byte[]>();
    mesh.opened(new Trio.Wire(peer("z", "z"), sent::add));
    return ((Frame.Beat) Codec.decode(sent.getFirst(), Frame.class)).cluster();
  }

  @Override
  public void close() {
    unused.close();
  }

  private Link open(Peer peer) {
    var link = new Trio.Wire(peer, _ -> {});
    mesh.opened(link);
    return link;
  }

  private static Peer peer(String id, String incarnation) {
    return new Peer(id, NodeRole.COORDINATOR, "z", incarnation);
  }
}
