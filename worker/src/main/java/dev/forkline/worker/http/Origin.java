package dev.forkline.worker.http;

import dev.forkline.runbook.tool.Destination;
import dev.forkline.transport.Address;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * Where connections go. Calls share one only if they also share their certificates.
 *
 * @param authority the {@code Host} header
 * @param tls null for plain HTTP
 * @param proxy null for none. The HTTP client fills it in.
 */
public record Origin(
    Address address, String authority, @Nullable ToolTls tls, Proxies.@Nullable Proxy proxy) {
  public static Origin of(URI url, @Nullable ToolTls tls) {
    Destination to = Destination.of(url);
    String authority = url.getRawAuthority();
    return new Origin(
        new Address(to.host(), to.port()),
        authority.substring(authority.indexOf('@') + 1),
        tls,
        null);
  }

  public Destination destination() {
    return new Destination(tls != null, address.host(), address.port());
  }

  /** What is looked up and dialled. */
  Address firstHop() {
    return proxy == null ? address : proxy.address();
  }
}
