package dev.forkline.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.regex.Pattern;

/** A host, by name or number, and a port. */
public record Address(String host, int port) {
  private static final Pattern TEXT =
      Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([A-Za-z0-9._-]*)):([0-9]{1,5})");

  /** Reads {@code host:port} or {@code [v6]:port}. Without a host, it is on loopback. */
  public static Address parse(String text) {
    var parts = TEXT.matcher(text.contains(":") ? text : ":" + text);
    if (!parts.matches() || Integer.parseInt(parts.group(3)) > 65_535) {
      throw new IllegalArgumentException(
          "\"%s\" is not an address. Write host:port, as in 10.0.0.1:7400".formatted(text));
    }
    String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
    return new Address(host.isEmpty() ? "127.0.0.1" : host, Integer.parseInt(parts.group(3)));
  }

  /** Judged without a lookup, so the only name that counts is {@code localhost}. */
  public boolean isLoopback() {
    InetAddress number = NetUtil.createInetAddressFromIpAddressString(host);
    return number == null ? host.equalsIgnoreCase("localhost") : number.isLoopbackAddress();
  }

  /** Whether it means every interface, which can be listened on but not dialled. */
  public boolean isWildcard() {
    InetAddress number = NetUtil.createInetAddressFromIpAddressString(host);
    return number != null && number.isAnyLocalAddress();
  }

  /** Looks the host up, which may block. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
