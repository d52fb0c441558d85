package dev.forkline.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;

/**
 * Announces a host's name in TLS (SNI), by which a router picks its site. Left alone, neither the
 * JDK nor Netty announces one that ends in a dot, or has none.
 */
public final class ServerNames {
  private static final Pattern ONE_LABEL =
      Pattern.compile("\\p{Alpha}(?:[\\p{Alnum}-]{0,61}\\p{Alnum})?");

  private ServerNames() {}

  /** The name as certificates have it. */
  public static String of(Address server) {
    String host = server.host();
    return host.endsWith(".") ? host.substring(0, host.length() - 1) : host;
  }

  public static SslHandler handler(SslContext client, ByteBufAllocator allocator, Address server) {
    String name = of(server);
    SslHandler handler = client.newHandler(allocator, name, server.port());
    if (ONE_LABEL.matcher(name).matches()) {
      SSLParameters parameters = handler.engine().getSSLParameters();
      parameters.setServerNames(List.of(new SNIHostName(name)));
      handler.engine().setSSLParameters(parameters);
    }
    return handler;
  }
}
