package dev.forkline.runbook.tool;

import java.math.BigInteger;
import java.net.InetAddress;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Some hosts: {@code *}, a name, {@code *.domain}, an address or a CIDR block, with or without a
 * port. A host is matched as its URL spells it, and is never looked up.
 */
public final class HostPattern {
  private static final Pattern WITH_PORT =
      Pattern.compile("(?:\\[(.+)]|([^:]+))(?::([0-9]{1,5}))?");
  private static final Pattern NAME = Pattern.compile("(\\*\\.)?[a-z0-9_-]++(\\.[a-z0-9_-]++)*+");
  private static final Pattern BLOCK = Pattern.compile("([^/]+)(?:/([0-9]{1,3}))?");

  private static final InetAddress AWS_METADATA = InetAddress.ofLiteral("fd00:ec2::254");

  private final String host;
  private final Predicate<String> hosts;

  /** 0 for any. */
  private final int port;

  private HostPattern(String host, Predicate<String> hosts, int port) {
    this.host = host;
    this.hosts = hosts;
    this.port = port;
  }

  /** Null if the text is no such pattern. */
  public static @Nullable HostPattern parse(String text) {
    String host = text;
    int port = 0;
    var parts = WITH_PORT.matcher(text);
    if (parts.matches()) {
      host = parts.group(1) != null ? parts.group(1) : parts.group(2);
      port = parts.group(3) == null ? 0 : Integer.parseInt(parts.group(3));
      if (parts.group(3) != null && (port == 0 || port > Destination.MAX_PORT)) {
        return null;
      }
    }
    Predicate<String> hosts = host.equals("*") ? _ -> true : hosts(plain(host));
    return hosts == null ? null : new HostPattern(host, hosts, port);
  }

  /** Whether an address is one of those where clouds serve a machine's credentials. */
  public static boolean isLinkLocal(InetAddress address) {
    return address.isLinkLocalAddress() || address.equals(AWS_METADATA);
  }

  /** Whether it spells out such an address or block, where {@code *} would only include it. */
  public boolean namesLinkLocal() {
    String base = host.split("/", -1)[0];
    return address(base) != null && isLinkLocal(InetAddress.ofLiteral(base));
  }

  public boolean matches(String host, int hostPort) {
    return (port == 0 || port == hostPort) && hosts.test(plain(host));
  }

  private static @Nullable Predicate<String> hosts(String pattern) {
    var block = BLOCK.matcher(pattern);
    byte[] base = block.matches() ? address(block.group(1)) : null;
    if (base != null) {
      int free = block.group(2) == null ? 0 : base.length * 8 - Integer.parseInt(block.group(2));
      return free < 0 ? null : host -> inBlock(address(host), base, free);
    }
    if (!NAME.matcher(pattern).matches()) {
      return null;
    }
    return pattern.startsWith("*")
        ? host -> host.endsWith(pattern.substring(1)) && address(host) == null
        : pattern::equals;
  }

  private static boolean inBlock(byte @Nullable [] address, byte[] base, int freeBits) {
    return address != null
        && address.length == base.length
        && new BigInteger(1, address).xor(new BigInteger(1, base)).bitLength() <= freeBits;
  }

  private static byte @Nullable [] address(String host) {
    try {
      return InetAddress.ofLiteral(host).getAddress();
    } catch (IllegalArgumentException aName) {
      return null;
    }
  }

  private static String plain(String host) {
    return host.toLowerCase(Locale.ROOT).replaceFirst("\\.$", "");
  }
}
