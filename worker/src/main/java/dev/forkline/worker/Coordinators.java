package dev.forkline.worker;

import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import dev.forkline.transport.Address;
import dev.forkline.transport.Dialer;
import dev.forkline.transport.Link;
import dev.forkline.transport.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A worker's links: at first to the coordinators in its config, then to all that they name. */
final class Coordinators {
  private static final long LOST_MILLIS = 5_000;

  private final Network network;
  private final Link.Handler handler;
  private final List<Address> seeds;
  private final Map<Address, Dialer> dialers = new HashMap<>();
  private final Map<String, Link> links = new HashMap<>();
  private long revision = Long.MIN_VALUE;
  private long linkedAt;
  private int asked;
  private @Nullable String cluster;

  Coordinators(Network network, List<Address> seeds, Link.Handler handler) {
    this.network = network;
    this.seeds = seeds;
    this.handler = handler;
  }

  void opened(Link link) {
    links.put(link.peer().id(), link);
  }

  void closed(Link link) {
    links.computeIfPresent(link.peer().id(), (_, latest) -> latest.isOpen() ? latest : null);
  }

  @Nullable Link link(String coordinator) {
    return links.get(coordinator);
  }

  /** The ids of those with an open link. */
  Set<String> linked() {
    return links.keySet();
  }

  long unlinkedForMillis(long now) {
    return links.isEmpty() ? now - linkedAt : 0;
  }

  /** Whether the list is of another cluster than the last one that was named. */
  boolean changesCluster(Downlink.Coordinators list) {
    String before = cluster;
    cluster = list.cluster() == null ? before : list.cluster();
    boolean changed = before != null && !before.equals(cluster);
    if (changed) {
      revision = Long.MIN_VALUE;
    }
    return changed;
  }

  void follow(Downlink.Coordinators list) {
    List<Address> addresses = list.addresses().stream().map(Address::parse).toList();
    // Even those of a list that seems older: a metadata group that has lost entries counts again.
    addresses.forEach(this::dial);
    if (list.revision() < revision || addresses.isEmpty()) {
      return;
    }
    revision = list.revision();
    for (Address dialled : List.copyOf(dialers.keySet())) {
      if (!addresses.contains(dialled)) {
        dialers.remove(dialled).close();
      }
    }
  }

  /** Goes back to the seeds when every link is lost: the list may be out of date. */
  void timePassed(long now) {
    if (!links.isEmpty()) {
      linkedAt = now;
    } else if (dialers.isEmpty() || now - linkedAt > LOST_MILLIS) {
      revision = Long.MIN_VALUE;
      seeds.forEach(this::dial);
    }
  }

  void tell(String coordinator, Uplink message) {
    Link link = links.get(coordinator);
    if (link != null) {
      link.send(link.encode(message));
    }
  }

  /** Each time to the next, since any one of them may be cut off. */
  void askOne(List<? extends Uplink> questions) {
    List<Link> able = List.copyOf(links.values());
    if (!able.isEmpty()) {
      Link link = able.get(Math.floorMod(asked++, able.size()));
      questions.forEach(question -> link.send(link.encode(question)));
    }
  }

  void tellAll(Uplink message) {
    links.values().forEach(link -> link.send(link.encode(message)));
  }

  private void dial(Address address) {
    dialers.computeIfAbsent(address, _ -> network.dial(address, handler));
  }
}
