package dev.forkline.transport;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The system's resolver, off the network threads: slow DNS must not hold up a heartbeat. */
final class Lookups extends AddressResolverGroup<InetSocketAddress> {
  /**
   * A thread for each lookup, so that names which hang delay no other. Callers ask once at a time.
   */
  private static final Executor BLOCKING =
      Executors.newCachedThreadPool(new DefaultThreadFactory("lookup", true));

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
    return new InetNameResolver(executor) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        lookUp(host, () -> InetAddress.getByName(host), promise);
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        lookUp(host, () -> List.of(InetAddress.getAllByName(host)), promise);
      }
    }.asAddressResolver();
  }

  private static <T> void lookUp(String host, Callable<T> lookup, Promise<T> promise) {
    boolean number = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    Executor where = number ? Runnable::run : BLOCKING;
    where.execute(
        () -> {
          try {
            promise.trySuccess(lookup.call());
          } catch (Exception e) {
            promise.tryFailure(new UnknownHostException(host + " is not a known host"));
          }
        });
  }
}
