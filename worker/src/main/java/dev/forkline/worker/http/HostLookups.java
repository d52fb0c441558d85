package dev.forkline.worker.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.transport.Address;
import io.netty.channel.EventLoop;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.FutureListener;
import io.netty.util.concurrent.Promise;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where names lead now. Every call asks, also one that could reuse a connection, so that reads and
 * writes move to a new address at the same moment. Call it on the loop.
 */
final class HostLookups {
  /** The system's resolver does not tell a name's lifetime. Few are shorter than five seconds. */
  static final long FRESH_MILLIS = 2_000;

  /** While a lookup hangs or fails, the last answer serves until it is this old. */
  static final long USABLE_MILLIS = 30_000;

  private static final long PATIENCE_MILLIS = 500;
  private static final int MANY_NAMES = 1_024;

  private final AddressResolver<?> resolver;
  private final EventLoop loop;
  private final LongSupplier clock;
  private final Map<Address, Name> names = new HashMap<>();

  HostLookups(AddressResolverGroup<?> resolvers, EventLoop loop, LongSupplier clock) {
    this.resolver = resolvers.getResolver(loop);
    this.loop = loop;
    this.clock = clock;
  }

  /** What {@link #find} would give at once, with no lookup due; or else null. */
  @Nullable List<InetSocketAddress> known(Address address) {
    Name name = names.get(address);
    return name != null
            && name.lookup.isDone()
            && clock.getAsLong() - name.askedAt < FRESH_MILLIS
            && name.isUsable()
        ? name.known
        : null;
  }

  /** Its addresses, best first. It is done by {@code timeoutAt}. */
  Future<List<InetSocketAddress>> find(Address address, long timeoutAt) {
    long now = clock.getAsLong();
    Name name = names.get(address);
    if (name == null) {
      if (names.size() >= MANY_NAMES) {
        names.values().removeIf(old -> old.lookup.isDone() && !old.isUsable());
      }
      name = new Name(address);
      names.put(address, name);
    } else if (name.lookup.isDone() && now - name.askedAt >= FRESH_MILLIS) {
      name.lookup = name.ask();
    }
    long until = name.isUsable() ? Math.min(name.askedAt + PATIENCE_MILLIS, timeoutAt) : timeoutAt;
    return name.within(until - now);
  }

  /** Puts first the address that has just answered, so that a dead one is not tried each time. */
  void prefer(Address address, SocketAddress answered) {
    Name name = names.get(address);
    if (name != null) {
      name.preferred = answered;
      name.known = name.inOrder(name.known);
    }
  }

  private final class Name {
    final Address address;
    Future<?> lookup;
    List<InetSocketAddress> known = List.of();
    @Nullable SocketAddress preferred;
    long askedAt;
    long answeredAt;

    Name(Address address) {
      this.address = address;
      this.lookup = ask();
    }

    /** What it returns is done only once the answer has been noted. */
    Future<?> ask() {
      askedAt = clock.getAsLong();
      Promise<Boolean> noted = loop.newPromise();
      var asked =
          resolver.resolveAll(InetSocketAddress.createUnresolved(address.host(), address.port()));
      asked.addListener(
          _ -> {
            if (asked.isSuccess()) {
              known = inOrder(asked.getNow().stream().map(InetSocketAddress.class::cast).toList());
              answeredAt = clock.getAsLong();
            }
            noted.setSuccess(true);
          });
      return noted;
    }

    boolean isUsable() {
      return !known.isEmpty() && clock.getAsLong() - answeredAt < USABLE_MILLIS;
    }

    Future<List<InetSocketAddress>> within(long millis) {
      Promise<List<InetSocketAddress>> found = loop.newPromise();
      if (lookup.isDone() || millis <= 0) {
        settle(found);
      } else {
        var timer = loop.schedule(() -> settle(found), millis, MILLISECONDS);
        FutureListener<Object> onAnswer =
            _ -> {
              timer.cancel(false);
              settle(found);
            };
        lookup.addListener(onAnswer);
      }
      return found;
    }

    private void settle(Promise<List<InetSocketAddress>> found) {
      if (isUsable()) {
        found.trySuccess(known);
      } else {
        String why = lookup.isDone() ? " is not a known host" : " could not be looked up in time";
        found.tryFailure(new UnknownHostException(address.host() + why));
      }
    }

    List<InetSocketAddress> inOrder(List<InetSocketAddress> addresses) {
      return addresses.stream()
          .sorted(Comparator.comparing(each -> !each.equals(preferred)))
          .toList();
    }
  }
}
