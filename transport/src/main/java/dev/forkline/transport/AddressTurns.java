package dev.forkline.transport;

import java.net.SocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Gives each address of a name its turn, in whatever order a resolver lists them each time. */
public final class AddressTurns {
  private final Set<SocketAddress> tried = new HashSet<>();

  public SocketAddress next(List<? extends SocketAddress> found) {
    tried.retainAll(found);
    if (tried.containsAll(found)) {
      tried.clear();
    }
    SocketAddress next = found.stream().filter(it -> !tried.contains(it)).findFirst().orElseThrow();
    tried.add(next);
    return next;
  }
}
