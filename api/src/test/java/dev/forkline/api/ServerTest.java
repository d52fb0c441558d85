package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.api.admin.Cluster;
import dev.forkline.api.http.Access;
import dev.forkline.api.http.Answer;
import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.Gatekeeper;
import dev.forkline.api.http.Handler;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.Route;
import dev.forkline.api.http.Server;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.testkit.FreePorts;
import dev.forkline.transport.Address;
import dev.forkline.transport.TlsFiles;
import dev.forkline.transport.certs.Authority;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerTest {
  private final int port = FreePorts.one();
  private final CountDownLatch parked = new CountDownLatch(1);

  @Test
  void overTlsAClientThatTrustsTheClustersAuthorityGetsHttp2(@TempDir Path directory)
      throws IOException, GeneralSecurityException {
    TlsFiles tls = Authority.in(directory).issue("c0", List.of("127.0.0.1"));

    try (Server _ = start(tls);
        HttpClient http = HttpClient.newBuilder().sslContext(trusting(tls.ca())).build()) {
      var request = new Client("https://127.0.0.1:" + port, null).request("GET", "/healthz", "");
      HttpResponse<String> response =
          http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();

      assertThat(response.statusCode()).isEqualTo(200);
      assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_2);
    }
  }

  @Test
  void aNodeThatStopsSendsItsWaitingClientsElsewhere() throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<String>> waiting;
    try (Server _ = start(null)) {
      waiting = ask("/wait");
      parked.await();
    }

    assertThat(waiting.join().statusCode()).isEqualTo(503);
    assertThat(waiting.join().headers().firstValue("retry-after")).isPresent();
  }

  @Test
  void aDownloadThatFailsPartWayDoesNotLookComplete() throws IOException {
    try (Server _ = start(null)) {
      assertThatThrownBy(() -> ask("/download").join()).hasCauseInstanceOf(IOException.class);
    }
  }

  @Test
  void aPortThatIsTakenIsNamed() throws IOException {
    try (Server _ = start(null)) {
      assertThatThrownBy(() -> start(null))
          .hasMessageContaining("cannot listen on 127.0.0.1:" + port);
    }
  }

  private CompletableFuture<HttpResponse<String>> ask(String path) {
    return Client.HTTP.sendAsync(
        new Client("http://127.0.0.1:" + port, null).request("GET", path, ""),
        HttpResponse.BodyHandlers.ofString());
  }

  private Server start(@Nullable TlsFiles tls) throws IOException {
    Coordinator coordinator = Rig.shared().coordinator();
    List<Route> routes =
        List.of(
            Route.of(HttpMethod.GET, "/healthz", Access.NONE, Cluster::health),
            Route.of(
                HttpMethod.GET,
                "/download",
                Access.NONE,
                Handler.blocking(ServerTest::failPartWay)),
            Route.of(
                HttpMethod.GET,
                "/wait",
                Access.NONE,
                exchange -> {
                  parked.countDown();
                  return exchange.park(new CompletableFuture<>());
                }));
    var settings =
        new Server.Settings(new Address("127.0.0.1", port), tls, ApiLimits.Patience.DEFAULT);
    return Server.start(
        settings, coordinator, new Gatekeeper(coordinator, Rig.ROOT_TOKEN), routes, (_, _) -> {});
  }

  private static Answer failPartWay(Exchange exchange) {
    try {
      exchange.download("application/zip").write(new byte[1 << 20]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new ProblemException(503, "A node went away.");
  }

  private static SSLContext trusting(Path authority) throws IOException, GeneralSecurityException {
    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    try (InputStream pem = Files.newInputStream(authority)) {
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    var context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
