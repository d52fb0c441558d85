package dev.forkline.worker.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.tool.Destination;
import dev.forkline.runbook.tool.HostPattern;
import dev.forkline.transport.Address;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which calls go through a proxy, by the variables that curl and Go read. Loopback never does. */
public final class Proxies {
  /** An HTTP proxy, and the {@code Proxy-Authorization} that it wants. */
  public record Proxy(Address address, @Nullable String authorization) {
    public void authorize(HttpHeaders headers) {
      if (authorization != null) {
        headers.set("Proxy-Authorization", authorization);
      }
    }

    @Override
    public String toString() {
      return address.toString();
    }
  }

  private static final String BASIC = "Basic ";

  private final String plain;
  private final String secure;
  private final List<HostPattern> exempt;

  public Proxies(Map<String, String> environment) {
    plain = variable(environment, "HTTP_PROXY");
    secure = variable(environment, "HTTPS_PROXY");
    exempt =
        Stream.of(variable(environment, "NO_PROXY").split("[,\\s]+"))
            .map(entry -> entry.replaceFirst("^\\*?\\.", ""))
            .flatMap(entry -> Stream.of(entry, "*." + entry))
            .map(HostPattern::parse)
            .filter(Objects::nonNull)
            .toList();
  }

  /**
   * The origin, with the proxy through which it is reached.
   *
   * @throws IOException if that proxy cannot be used. To go round it would be worse.
   */
  Origin route(Origin origin) throws IOException {
    Proxy proxy = proxyFor(origin.address(), origin.tls() != null);
    return proxy == null
        ? origin
        : new Origin(origin.address(), origin.authority(), origin.tls(), proxy);
  }

  /** Null if the address is dialled directly. It throws as {@link #route} does. */
  public @Nullable Proxy proxyFor(Address to, boolean tls) throws IOException {
    String url = tls ? secure : plain;
    boolean direct =
        url.isEmpty()
            || to.isLoopback()
            || exempt.stream().anyMatch(each -> each.matches(to.host(), to.port()));
    return direct ? null : proxy(url);
  }

  /** What the origin's proxy is told, and may echo: its login in Base64, and plainly. */
  List<String> secretsFor(Origin origin) throws IOException {
    Proxy proxy = route(origin).proxy();
    if (proxy == null || proxy.authorization() == null) {
      return List.of();
    }
    String login = proxy.authorization().substring(BASIC.length());
    return List.of(login, new String(Base64.getDecoder().decode(login), UTF_8));
  }

  /** The part of that login after its user's name, if there is one. */
  Optional<String> passwordFor(Origin origin) throws IOException {
    List<String> logins = secretsFor(origin);
    if (logins.isEmpty()) {
      return Optional.empty();
    }
    String[] parts = logins.getLast().split(":", 2);
    return parts.length < 2 || parts[1].isEmpty() ? Optional.empty() : Optional.of(parts[1]);
  }

  private static Proxy proxy(String text) throws IOException {
    // It is not quoted, since it may hold a password.
    String unusable = "the worker's HTTP_PROXY or HTTPS_PROXY is not an http:// address";
    try {
      var url = new URI(text.contains("://") ? text : "http://" + text);
      // The user is split off by hand, since URI finds none before a host with an underscore.
      String authority = Objects.toString(url.getAuthority(), "");
      int at = authority.lastIndexOf('@');
      Destination proxy =
          Destination.find(new URI(url.getScheme() + "://" + authority.substring(at + 1)));
      if (proxy == null || proxy.tls()) {
        throw new IOException(unusable);
      }
      return new Proxy(
          new Address(proxy.host(), proxy.port()),
          at < 0
              ? null
              : BASIC
                  + Base64.getEncoder().encodeToString(authority.substring(0, at).getBytes(UTF_8)));
    } catch (URISyntaxException e) {
      throw new IOException(unusable, e);
    }
  }

  private static String variable(Map<String, String> environment, String name) {
    String lower = environment.getOrDefault(name.toLowerCase(Locale.ROOT), "").strip();
    return lower.isEmpty() ? environment.getOrDefault(name, "").strip() : lower;
  }
}
