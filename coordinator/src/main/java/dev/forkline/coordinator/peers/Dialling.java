package dev.forkline.coordinator.peers;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.placement.Contact;
import dev.forkline.transport.Address;
import dev.forkline.transport.Dialer;
import dev.forkline.transport.Link;
import dev.forkline.transport.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The addresses that this node keeps dialled, and who has answered at each. */
final class Dialling {
  private final Contact self;
  private final Network network;
  private final Link.Handler handler;
  private final Map<String, Dialer> dialers = new HashMap<>();
  private final Map<String, String> answering = new ConcurrentHashMap<>();

  Dialling(Contact self, Network network, Link.Handler handler) {
    this.self = self;
    this.network = network;
    this.handler = handler;
  }

  synchronized void keep(Set<String> addresses) {
    for (String address : Set.copyOf(dialers.keySet())) {
      if (!addresses.contains(address)) {
        requireNonNull(dialers.remove(address)).close();
        answering.remove(address);
      }
    }
    addresses.forEach(this::add);
  }

  /** Dials one more, until the next {@link #keep} that leaves it out. */
  synchronized void add(String address) {
    if (!address.equals(self.linkAddress())) {
      dialers.computeIfAbsent(address, _ -> network.dial(Address.parse(address), noting(address)));
    }
  }

  @Nullable String answeringAt(String address) {
    return address.equals(self.linkAddress()) ? self.id() : answering.get(address);
  }

  private Link.Handler noting(String address) {
    return new Link.Handler() {
      @Override
      public void opened(Link link) {
        answering.put(address, link.peer().id());
        handler.opened(link);
      }

      @Override
      public void received(Link link, byte[] message) {
        handler.received(link, message);
      }

      @Override
      public void closed(Link link) {
        handler.closed(link);
      }
    };
  }
}
