package dev.forkline.worker.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * TLS for a host name with an underscore, which the JDK will neither send nor look for in a
 * certificate. It still checks the chain, and the name is checked here before any request is sent.
 */
final class UnderscoredHosts {
  private static final int DNS_NAME = 2;

  private UnderscoredHosts() {}

  static boolean include(String host) {
    return host.contains("_");
  }

  static SslHandler handler(SslContext context, ByteBufAllocator allocator) {
    SslHandler handler = context.newHandler(allocator);
    SSLParameters parameters = handler.engine().getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("");
    handler.engine().setSSLParameters(parameters);
    return handler;
  }

  static boolean isCertified(String host, SSLSession session) {
    String wildcard = host.replaceFirst("^[^.]+(?=\\..+\\.)", "*");
    try {
      var names = ((X509Certificate) session.getPeerCertificates()[0]).getSubjectAlternativeNames();
      return names != null
          && names.stream()
              .filter(name -> name.getFirst().equals(DNS_NAME))
              .map(List::getLast)
              .map(String::valueOf)
              .anyMatch(name -> name.equalsIgnoreCase(host) || name.equalsIgnoreCase(wildcard));
    } catch (SSLPeerUnverifiedException | CertificateParsingException e) {
      return false;
    }
  }
}
