package dev.forkline.transport.certs;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a node's {@link TlsFiles}. Each has contexts of its own, so that no peer gets past
 * a new authority by resuming a session.
 */
public final class NodeTls {
  private static final Map<TlsFiles, Reloading<NodeTls>> IN_USE =
      new MapMaker().weakValues().makeMap();

  private enum Use {
    CLIENT,
    SERVER
  }

  private final TlsFiles files;
  private final Authorities authorities;
  private final X509Certificate[] chain;
  private final KeyManagerFactory keys;
  private final SslContext dialling;
  private final SslContext listening;

  /** Why its own authorities would not accept it. */
  private final Map<Use, String> objections;

  private NodeTls(TlsFiles files, Map<Path, String> texts)
      throws IOException, GeneralSecurityException {
    this.files = files;
    authorities = Authorities.parse(files.ca(), requireNonNull(texts.get(files.ca())));
    chain =
        Pem.certificates(files.cert(), requireNonNull(texts.get(files.cert())))
            .toArray(X509Certificate[]::new);
    PrivateKey key = Pem.key(files.key(), requireNonNull(texts.get(files.key())));
    if (!isKeyOf(chain[0], key)) {
      throw new IOException(
          "%s is not the key of the first certificate in %s".formatted(files.key(), files.cert()));
    }
    keys = managersOf(key, chain);
    dialling =
        build(
            SslContextBuilder.forClient()
                .keyManager(keys)
                .endpointIdentificationAlgorithm("HTTPS"));
    listening = build(SslContextBuilder.forServer(keys).clientAuth(ClientAuth.REQUIRE));
    objections = objectionsOf(authorities);
  }

  /**
   * The files' contents, now and after each change. All parts of a process share one, so that they
   * change together.
   *
   * @throws java.io.UncheckedIOException if they are broken
   */
  public static Reloading<NodeTls> following(TlsFiles files) {
    Reloading<NodeTls> shared =
        IN_USE.computeIfAbsent(
            files,
            _ ->
                new Reloading<>(
                    List.of(files.ca(), files.cert(), files.key()),
                    (texts, inUse) -> load(files, texts, inUse)));
    shared.look();
    return shared;
  }

  /** For links that this node dials. It checks the other end's name. */
  public SslContext dialling() {
    return dialling;
  }

  /** For links that it accepts. The other end needs a certificate. */
  public SslContext listening() {
    return listening;
  }

  /** For plain sockets, at either end. */
  public SSLContext sockets() {
    return ((JdkSslContext) listening).context();
  }

  public KeyManagerFactory keys() {
    return keys;
  }

  /** When its certificate, or the last of its authorities, runs out. */
  public Instant expiry() {
    Stream<Instant> lastAuthority =
        authorities.all().stream().map(NodeTls::end).max(Comparator.naturalOrder()).stream();
    return Stream.concat(Stream.of(chain).map(NodeTls::end), lastAuthority)
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** A start has nothing else to use, and its clock may be what is wrong. So it asks for less. */
  private static NodeTls load(TlsFiles files, Map<Path, String> texts, @Nullable NodeTls inUse)
      throws IOException {
    try {
      var next = new NodeTls(files, texts);
      if (inUse != null) {
        next.requireFitToReplace(inUse);
      }
      return next;
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "%s and %s give: %s".formatted(files.cert(), files.key(), e.getMessage()), e);
    }
  }

  /** A worker's certificate never suits a server, and may be from an authority for clients. */
  private void requireFitToReplace(NodeTls inUse) throws IOException, GeneralSecurityException {
    X509Certificate own = chain[0];
    if (!Authorities.isValid(own)) {
      throw new IOException(
          "%s has expired or is not valid yet: it is for %s to %s"
              .formatted(files.cert(), own.getNotBefore().toInstant(), end(own)));
    }
    for (var objection : objectionsOf(authorities.valid()).entrySet()) {
      if (!inUse.objections.containsKey(objection.getKey())) {
        throw new IOException(
            "%s does not accept %s: %s".formatted(files.ca(), files.cert(), objection.getValue()));
      }
    }
  }

  private Map<Use, String> objectionsOf(Authorities judges)
      throws IOException, GeneralSecurityException {
    X509TrustManager trust = judges.trust();
    var found = new EnumMap<Use, String>(Use.class);
    for (Use use : Use.values()) {
      try {
        switch (use) {
          case CLIENT -> trust.checkClientTrusted(chain, "UNKNOWN"); // As TLS 1.3 asks.
          case SERVER -> trust.checkServerTrusted(chain, "UNKNOWN");
        }
      } catch (CertificateException e) {
        found.put(use, String.valueOf(e.getMessage()));
      }
    }
    return found;
  }

  private SslContext build(SslContextBuilder builder) throws IOException {
    return builder
        .trustManager(authorities.all())
        .sslProvider(SslProvider.JDK)
        .protocols("TLSv1.3")
        .build();
  }

  private static boolean isKeyOf(X509Certificate certificate, PrivateKey key) {
    try {
      var signature =
          Signature.getInstance(
              switch (key.getAlgorithm()) {
                case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
                case "EC" -> "SHA256withECDSA";
                default -> key.getAlgorithm();
              });
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException ofAnotherKind) {
      return false;
    }
  }

  private static KeyManagerFactory managersOf(PrivateKey key, X509Certificate[] chain)
      throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    store.setKeyEntry("own", key, new char[0], chain);
    var factory = KeyManagerFactory.getInstance("SunX509"); // It opens the key only once.
    factory.init(store, new char[0]);
    return factory;
  }

  private static Instant end(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }
}
