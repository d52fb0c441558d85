package dev.forkline.worker.http;

import dev.forkline.transport.Address;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * Where connections go. Calls share one only if they also share their certificates.
 *
 * @param authority the {@code Host} header
 * @param tls null for plain HTTP
 */
public record Origin(Address address, String authority, @Nullable SslContext tls) {
  public static Origin of(URI url, @Nullable SslContext tls) {
    int port = url.getPort() >= 0 ? url.getPort() : tls == null ? 80 : 443;
    String host = url.getHost();
    String bare = host.startsWith("[") ? host.substring(1, host.length() - 1) : host;
    return new Origin(new Address(bare, port), url.getPort() < 0 ? host : host + ":" + port, tls);
  }
}
