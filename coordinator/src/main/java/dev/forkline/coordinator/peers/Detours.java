package dev.forkline.coordinator.peers;

import dev.forkline.transport.Link;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a way round a broken link, through one coordinator that hears both of its ends. The way is
 * a link like any other, so leases, requests and shared keys know nothing of it.
 */
final class Detours {
  private static final Logger LOG = LoggerFactory.getLogger(Detours.class);

  private record Way(Peer to, String through) {}

  private final Function<String, @Nullable Conversation> direct;
  private final Link.Handler mesh;
  private final Map<Way, Detour> ways = new ConcurrentHashMap<>();
  private final AtomicInteger turn = new AtomicInteger();

  /** {@code direct} gives this node's own link to a coordinator, if that is heard. */
  Detours(Function<String, @Nullable Conversation> direct, Link.Handler mesh) {
    this.direct = direct;
    this.mesh = mesh;
  }

  /** Sends a beat towards each coordinator that is not heard, through another one each time. */
  void search(Collection<String> others, Supplier<byte[]> beat) {
    List<String> heard = others.stream().filter(id -> !isNeeded(id)).toList();
    int first = turn.getAndIncrement();
    for (String id : others) {
      if (!heard.isEmpty() && !heard.contains(id) && !leadsTo(id)) {
        send(heard.get(Math.floorMod(first++, heard.size())), id, beat.get());
      }
    }
  }

  void passOn(Peer from, Frame.PassOn request) {
    tell(
        request.to(),
        new Frame.PassedOn(
            from.id(), from.zone(), from.incarnation(), request.needed(), request.frame()));
  }

  void receive(String through, Frame.PassedOn passed) {
    var peer = new Peer(passed.from(), NodeRole.COORDINATOR, passed.zone(), passed.incarnation());
    var way = new Way(peer, through);
    boolean needed = passed.needed() || isNeeded(peer.id());
    Detour detour = needed ? open(way) : ways.get(way);
    if (detour != null) {
      detour.heard(needed);
      mesh.received(detour, passed.frame());
    }
  }

  /** Called at every pulse. */
  void closeThoseOver() {
    ways.forEach(
        (way, detour) -> {
          if (detour.isOver()) {
            close(way, detour);
          } else if (detour.hasLasted()) {
            LOG.warn("The link to {} is broken, so messages go through {}", way.to, way.through);
          }
        });
  }

  private synchronized Detour open(Way way) {
    Detour detour = ways.get(way);
    if (detour == null) {
      detour = new Detour(way.to, frame -> send(way.through, way.to.id(), frame));
      mesh.opened(detour);
      ways.put(way, detour);
    }
    return detour;
  }

  private void close(Way way, Detour detour) {
    ways.remove(way);
    detour.close();
    mesh.closed(detour);
  }

  private boolean leadsTo(String id) {
    return ways.keySet().stream().anyMatch(way -> way.to.id().equals(id));
  }

  private boolean isNeeded(String id) {
    return direct.apply(id) == null;
  }

  private void send(String through, String to, byte[] frame) {
    tell(through, new Frame.PassOn(to, isNeeded(to), frame));
  }

  private void tell(String coordinator, Frame frame) {
    Conversation conversation = direct.apply(coordinator);
    if (conversation != null) {
      conversation.send(frame);
    }
  }
}
