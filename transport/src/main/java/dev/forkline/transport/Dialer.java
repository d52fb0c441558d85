package dev.forkline.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one address dialled until it is closed. */
public final class Dialer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Dialer.class);
  private static final long FIRST_PAUSE_MILLIS = 50;
  private static final long LONGEST_PAUSE_MILLIS = 1_000;

  private final Bootstrap bootstrap;
  private final EventLoop loop;
  private final Address address;
  private final AddressTurns turns = new AddressTurns();
  private final BooleanSupplier networkClosed;
  private long pauseMillis = FIRST_PAUSE_MILLIS;
  private String lastTrouble = "";
  private volatile @Nullable Channel channel;
  private volatile boolean closed;

  Dialer(Bootstrap bootstrap, EventLoop loop, Address address, BooleanSupplier networkClosed) {
    this.bootstrap = bootstrap;
    this.loop = loop;
    this.address = address;
    this.networkClosed = networkClosed;
  }

  /** Stops dialling, and closes the link if there is one. */
  @Override
  public void close() {
    closed = true;
    Channel current = channel;
    if (current != null && current.isOpen()) {
      current.close();
    }
  }

  /** Whether it has a connection, which may still be in its handshake. */
  public boolean isConnected() {
    Channel current = channel;
    return current != null && current.isActive();
  }

  void connect() {
    var name = InetSocketAddress.createUnresolved(address.host(), address.port());
    var found = bootstrap.config().resolver().getResolver(loop).resolveAll(name);
    found.addListener(
        _ -> {
          if (found.isSuccess()) {
            dial(turns.next(found.getNow()));
          } else {
            redial(String.valueOf(found.cause().getMessage()));
          }
        });
  }

  private void dial(SocketAddress to) {
    if (closed) {
      return;
    }
    var connecting = bootstrap.connect(to);
    Channel next = connecting.channel();
    channel = next;
    connecting.addListener(
        _ -> {
          if (!connecting.isSuccess()) {
            redial(String.valueOf(connecting.cause().getMessage()));
          } else if (closed) {
            next.close();
          } else {
            next.closeFuture().addListener(_ -> ended(next));
          }
        });
  }

  private void ended(Channel ended) {
    String trouble = ended.attr(Handshake.TROUBLE).get();
    if (trouble == null) {
      pauseMillis = FIRST_PAUSE_MILLIS;
    }
    redial(trouble == null ? "the link closed" : trouble);
  }

  private void redial(String trouble) {
    if (closed || networkClosed.getAsBoolean()) {
      return;
    }
    if (!trouble.equals(lastTrouble)) {
      LOG.info("No link to {}: {}. Dialling again.", address, trouble);
      lastTrouble = trouble;
    }
    // Spread out, so that a restarted coordinator is not met by every worker at one instant.
    long wait = ThreadLocalRandom.current().nextLong(pauseMillis / 2, pauseMillis + 1);
    pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
    loop.schedule(this::connect, wait, TimeUnit.MILLISECONDS);
  }
}
