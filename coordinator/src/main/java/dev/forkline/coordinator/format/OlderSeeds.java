package dev.forkline.coordinator.format;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.core.codec.Formats;
import dev.forkline.transport.Address;
import dev.forkline.transport.Dialer;
import dev.forkline.transport.Link;
import dev.forkline.transport.Network;
import dev.forkline.transport.Peer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stops a node-by-node upgrade from a release that cannot run beside this one, before the node
 * changes its disk. A seed that answers later is only refused a link.
 */
public final class OlderSeeds implements Link.Handler {
  private static final String ADVICE =
      "Stop every node and start them all on this release, or upgrade them all to 0.3 first.";

  private static final long PATIENCE_MILLIS = 3_000;

  private final CompletableFuture<@Nullable Peer> older = new CompletableFuture<>();

  private OlderSeeds() {}

  /** The network must still accept every format. */
  public static void requireNone(Network network, List<Address> seeds) throws IOException {
    var search = new OlderSeeds();
    List<Dialer> dialers = seeds.stream().map(seed -> network.dial(seed, search)).toList();
    Peer found = search.older.completeOnTimeout(null, PATIENCE_MILLIS, MILLISECONDS).join();
    dialers.forEach(Dialer::close);
    if (found != null) {
      throw new IOException(
          "%s runs an older release, of format %d, which cannot run beside this one. %s"
              .formatted(found.id(), found.format(), ADVICE));
    }
  }

  /** A leader of 0.3 keeps an older format for as long as it hears an older worker. */
  public static void requireUpgraded(Metadata copy) {
    if (copy.format() < Formats.OLDEST_LINKED) {
      throw new IllegalStateException("Its upgrade to 0.3 has not ended. " + ADVICE);
    }
  }

  @Override
  public void opened(Link link) {
    if (link.peer().format() < Formats.OLDEST_LINKED) {
      older.complete(link.peer());
    }
  }

  @Override
  public void received(Link link, byte[] message) {}

  @Override
  public void closed(Link link) {}
}
