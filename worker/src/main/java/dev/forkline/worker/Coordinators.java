package dev.forkline.worker;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.LinkPlan;
import dev.forkline.core.worker.ShardSet;
import dev.forkline.core.worker.Uplink;
import dev.forkline.transport.Address;
import dev.forkline.transport.Dialer;
import dev.forkline.transport.Link;
import dev.forkline.transport.Network;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A worker's links: at first to the coordinators in its config, then to those that they name. In a
 * large cluster, its {@link LinkPlan} chooses among them.
 */
final class Coordinators {
  private static final long LOST_MILLIS = 5_000;

  private final Network network;
  private final Link.Handler handler;
  private final List<Address> seeds;
  private final Supplier<LinkPlan> itineraries;
  private final Set<Address> named = new HashSet<>();
  private final Map<Address, Dialer> dialers = new HashMap<>();
  private final Map<String, Link> links = new HashMap<>();
  private final Map<Link, Uplink.Ties> told = new HashMap<>();

  /** The ids of those to choose among; empty if all are to be dialled. */
  private Map<Address, List<String>> berths = Map.of();

  private LinkPlan linkPlan;
  private boolean dialsAll;
  private long revision = Long.MIN_VALUE;
  private long linkedAt;
  private int asked;
  private @Nullable String cluster;

  Coordinators(
      Network network, List<Address> seeds, Link.Handler handler, Supplier<LinkPlan> itineraries) {
    this.network = network;
    this.seeds = seeds;
    this.handler = handler;
    this.itineraries = itineraries;
    linkPlan = itineraries.get();
  }

  void opened(Link link) {
    links.put(link.peer().id(), link);
    tellTies(link);
  }

  void closed(Link link) {
    told.remove(link);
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
      linkPlan = itineraries.get();
    }
    return changed;
  }

  void follow(Downlink.Coordinators list) {
    List<Address> addresses = list.addresses().stream().map(Address::parse).toList();
    // Even those of a list that seems older: a metadata group that has lost entries counts again.
    named.addAll(addresses);
    if (list.revision() >= revision && !addresses.isEmpty()) {
      revision = list.revision();
      named.retainAll(addresses);
      if (berths.isEmpty()) {
        links.keySet().forEach(linkPlan::visit); // Any of them may have given it calls.
      }
      List<Downlink.Berth> choice = list.berths() == null ? List.of() : list.berths();
      berths =
          choice.stream()
              .collect(
                  Collectors.groupingBy(
                      it -> Address.parse(it.address()),
                      Collectors.mapping(Downlink.Berth::id, Collectors.toList())));
      linkPlan.chooseAmong(choice);
    }
    relink();
  }

  void follow(String coordinator, Downlink.Directions directions) {
    linkPlan.heard(coordinator, directions);
    relink();
  }

  /** For a drain, which needs a word from the leader of every shard. */
  void dialAll() {
    dialsAll = true;
  }

  /** Goes back to the seeds when every link is lost: the list may be out of date. */
  void timePassed(long now) {
    linkPlan.beat();
    if (!links.isEmpty()) {
      linkedAt = now;
    } else if (dialers.isEmpty() || now - linkedAt > LOST_MILLIS) {
      revision = Long.MIN_VALUE;
      named.addAll(seeds);
    }
    relink();
  }

  void tell(String coordinator, Uplink message) {
    Link link = links.get(coordinator);
    if (link != null) {
      link.send(link.encode(message.inFormat(link.format())));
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

  private void relink() {
    for (Address dialled : List.copyOf(dialers.keySet())) {
      if (!isWanted(dialled) && !isKept(dialled)) {
        dialers.remove(dialled).close();
      }
    }
    for (Address address : named) {
      if (isWanted(address)) {
        dialers.computeIfAbsent(address, _ -> network.dial(address, handler));
      }
    }
    links.values().forEach(this::tellTies);
  }

  private boolean isWanted(Address address) {
    List<String> ids = berths.get(address);
    return named.contains(address)
        && (ids == null || dialsAll || !Collections.disjoint(linkPlan.wanted(), ids));
  }

  /** Even one whose handshake has not ended, or a slow coordinator's work on it would be wasted. */
  private boolean isKept(Address address) {
    return requireNonNull(dialers.get(address)).isConnected()
        && berths.getOrDefault(address, List.of()).stream().anyMatch(linkPlan::keeps);
  }

  private void tellTies(Link link) {
    if (link.format() >= Formats.SIXTH && (!berths.isEmpty() || told.containsKey(link))) {
      var ties =
          berths.isEmpty() ? new Uplink.Ties(true, ShardSet.NONE) : linkPlan.ties(link.peer().id());
      if (!ties.equals(told.put(link, ties))) {
        link.send(link.encode(ties));
      }
    }
  }
}
