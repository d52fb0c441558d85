package dev.forkline.worker.http;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.forkline.transport.Address;
import dev.forkline.transport.ServerNames;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.time.Duration;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * TLS under one set of certificates. Each write shakes hands anew, which BoringSSL does several
 * times as fast as the JDK. But it lacks some ciphers, keys and renegotiation. So it gets only TLS
 * 1.3 with no client certificate, and a server with which it has failed gets the JDK's for a while.
 * The JDK checks the server's certificate in both. Thread-safe.
 */
public final class ToolTls {
  /** A post-quantum share would take the hello past one packet, which some firewalls drop. */
  private static final String[] GROUPS = {"x25519", "secp256r1", "secp384r1", "secp521r1"};

  private final SslContext general;
  private final @Nullable SslContext quick;
  private final Cache<Address, Boolean> needGeneral =
      CacheBuilder.newBuilder().maximumSize(4_096).expireAfterWrite(Duration.ofMinutes(10)).build();

  public ToolTls(SslContextBuilder client, boolean hasCertificate) throws SSLException {
    general = client.endpointIdentificationAlgorithm("HTTPS").sslProvider(SslProvider.JDK).build();
    quick =
        hasCertificate || !OpenSsl.isAvailable()
            ? null
            : client
                .sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3")
                .option(OpenSslContextOption.GROUPS, GROUPS)
                .build();
  }

  SslHandler newHandler(ByteBufAllocator allocator, Address to) {
    if (UnderscoredHosts.include(to.host())) {
      return UnderscoredHosts.handler(general, allocator);
    }
    return ServerNames.handler(quick == null || needsGeneral(to) ? general : quick, allocator, to);
  }

  static boolean isQuick(SslHandler handler) {
    return handler.engine() instanceof ReferenceCountedOpenSslEngine;
  }

  void handshakeFailed(SslHandler handler, Address to) {
    if (isQuick(handler)) {
      needGeneral.put(to, true);
    }
  }

  boolean needsGeneral(Address to) {
    return needGeneral.getIfPresent(to) != null;
  }
}
