package dev.forkline.worker.http;

import dev.forkline.runbook.tool.HostPattern;
import io.netty.util.NetUtil;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Keeps calls from link-local addresses, where clouds serve a machine's credentials. It judges the
 * addresses that are about to be dialled, so no name can lead round it.
 *
 * @param allowed by the worker's owner
 */
public record LinkLocal(List<HostPattern> allowed) {
  public static final LinkLocal BARRED = new LinkLocal(List.of());

  /** Those of the first hop's addresses that may be dialled for this origin. */
  List<InetSocketAddress> permitted(Origin origin, List<InetSocketAddress> firstHop) {
    int port = origin.address().port();
    if (origin.proxy() != null) {
      // The proxy is its owner's choice, and looks names up for itself.
      return numbersOf(origin.address().host()).allMatch(each -> permits(each, port))
          ? firstHop
          : List.of();
    }
    return firstHop.size() == 1 && permits(firstHop.getFirst().getAddress(), port)
        ? firstHop
        : firstHop.stream().filter(each -> permits(each.getAddress(), port)).toList();
  }

  static String refusal(Origin origin) {
    return origin.address().host()
        + " is a link-local address, or leads to one, which this worker's config does not allow";
  }

  private boolean permits(InetAddress address, int port) {
    if (!HostPattern.isLinkLocal(address)) {
      return true;
    }
    String number = NetUtil.toAddressString(address);
    return allowed.stream().anyMatch(pattern -> pattern.matches(number, port));
  }

  /** Java reads each part of an address as decimal, and C also as octal or hex. */
  private static Stream<InetAddress> numbersOf(String host) {
    return Stream.concat(
        read(host.split("%", -1)[0], InetAddress::ofLiteral),
        read(host, Inet4Address::ofPosixLiteral));
  }

  private static Stream<InetAddress> read(String host, Function<String, InetAddress> reader) {
    try {
      return Stream.of(reader.apply(host));
    } catch (IllegalArgumentException aName) {
      return Stream.empty();
    }
  }
}
