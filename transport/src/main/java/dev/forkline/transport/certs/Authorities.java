package dev.forkline.transport.certs;

import static java.util.Objects.requireNonNull;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** The certificates in a {@code ca} file. */
public record Authorities(Path file, List<X509Certificate> all) {
  /** For a node with no certificate of its own. It follows the file's changes. */
  public static Reloading<SslContext> dialBy(Path file) {
    return new Reloading<>(
        List.of(file),
        (texts, inUse) -> {
          var next = parse(file, requireNonNull(texts.get(file)));
          if (inUse != null) {
            var _ = next.valid();
          }
          return client().trustManager(next.all()).build();
        });
  }

  public static SslContext dialByTheSystems() {
    try {
      return client().build();
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot use TLS: " + e.getMessage(), e);
    }
  }

  private static SslContextBuilder client() {
    return SslContextBuilder.forClient()
        .sslProvider(SslProvider.JDK)
        .endpointIdentificationAlgorithm("HTTPS");
  }

  static Authorities parse(Path file, String text) throws IOException {
    return new Authorities(file, Pem.certificates(file, text));
  }

  /** Those that are valid now. Java trusts an expired authority, but other clients do not. */
  Authorities valid() throws IOException {
    List<X509Certificate> valid = all.stream().filter(Authorities::isValid).toList();
    if (valid.isEmpty()) {
      throw new IOException(file + " has no certificate that is valid now");
    }
    return new Authorities(file, valid);
  }

  X509TrustManager trust() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (X509Certificate authority : all) {
      store.setCertificateEntry("ca" + store.size(), authority);
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }

  static boolean isValid(X509Certificate certificate) {
    try {
      certificate.checkValidity();
      return true;
    } catch (CertificateException outsideItsTime) {
      return false;
    }
  }
}
