package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.api.admin.ClusterRoutes;
import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.Gatekeeper;
import dev.forkline.api.http.Handler;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.Route;
import dev.forkline.api.http.RouteAccess;
import dev.forkline.api.http.Server;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.testkit.FreePorts;
import dev.forkline.transport.Address;
import dev.forkline.transport.certs.CertificateAuthority;
import dev.forkline.transport.certs.TlsFiles;
import dev.forkline.transport.config.NodeConfig;
import dev.forkline.worker.Worker;
import dev.forkline.worker.secret.Secrets;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServerTest {
  /** The preface, and empty settings. */
  private static final String HTTP2_START = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0";

  /** A whole frame, whose headers are the method, the scheme, the path and the authority. */
  private static final String HTTP2_REQUEST =
      "\0\0\30\1\5\0\0\0\1" + "\2\3GET\6\4http\4\10/healthz\1\1a";

  private final int port = FreePorts.one();
  private final CountDownLatch parked = new CountDownLatch(1);
  private final CompletableFuture<ApiAnswer> awaited = new CompletableFuture<>();
  private HttpClient client = Client.HTTP;
  private String scheme = "http";

  @Test
  void overTlsAClientThatTrustsTheClustersAuthorityGetsHttp2(@TempDir Path directory)
      throws IOException, GeneralSecurityException {
    try (Server _ = start(useTls(directory))) {
      HttpResponse<String> response = ask("/healthz").join();

      assertThat(response.statusCode()).isEqualTo(200);
      assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_2);
    }
  }

  @Test
  void everyNewConnectionGetsARenewedCertificate(@TempDir Path directory) throws Exception {
    TlsFiles tls = useTls(directory);
    try (Server _ = start(tls)) {
      SocketFactory sockets = trusting(tls.ca()).getSocketFactory();
      assertThat(presentedTo(sockets)).isEqualTo(certificateIn(tls.cert()));

      var _ = CertificateAuthority.in(directory).issue("c0", List.of());

      Certificate renewed = certificateIn(tls.cert());
      Instant end = Instant.now().plusSeconds(60);
      // In a row, since the server's loops take connections in turn.
      for (int inARow = 0; inARow < 20; ) {
        inARow = presentedTo(sockets).equals(renewed) ? inARow + 1 : 0;
        assertThat(Instant.now()).isBefore(end);
        Thread.sleep(inARow == 0 ? 200 : 0);
      }
    }
  }

  private Certificate presentedTo(SocketFactory sockets) throws IOException {
    try (var socket = (SSLSocket) sockets.createSocket("127.0.0.1", port)) {
      socket.getOutputStream().write("GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(UTF_8));
      assertThat(socket.getInputStream().read()).isEqualTo('H'); // It can now resume the session.
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  private static Certificate certificateIn(Path file) throws IOException, GeneralSecurityException {
    try (InputStream pem = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificate(pem);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void headersThatNeverEndCountAgainstTheirClients(boolean secure, @TempDir Path directory)
      throws Exception {
    TlsFiles tls = secure ? useTls(directory) : null;
    SocketFactory sockets =
        tls == null ? SocketFactory.getDefault() : trusting(tls.ca()).getSocketFactory();
    Duration never = Duration.ofHours(1);
    var patience = new ApiLimits.Patience(never, never, never, Duration.ofMillis(1));
    var open = new ArrayList<Socket>();
    try (Server _ = start(tls, patience, new ApiLimits.Memory(1 << 20, 1 << 20, 1 << 20))) {
      for (int i = 0; i < 5; i++) {
        open.add(sockets.createSocket("127.0.0.1", port));
        Sockets.offer(open.getLast(), "GET /healthz HTTP/1.1\r\n" + "a:b\r\n".repeat(3000));
      }

      Rig.until(() -> open.stream().anyMatch(Sockets::hasNews));
      for (Socket socket : open) {
        socket.close();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoFramesOfHttp2(boolean secure, @TempDir Path directory) throws Exception {
    String headersOf16128Bytes = "\0\77\0\1\0\0\0\0\1";

    someAreCutOff(secure, directory, HTTP2_START + headersOf16128Bytes + "\1".repeat(15_000));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesWhatArrivesWithARequest(boolean secure, @TempDir Path directory) throws Exception {
    String first12288BytesOfHeaders = "\0\60\0\1\0\0\0\0\3" + "\1".repeat(12_288);

    someAreCutOff(secure, directory, HTTP2_START + HTTP2_REQUEST + first12288BytesOfHeaders);
  }

  @Test
  void oneByteAfterARequestCountsForTheBufferThatItKeeps(@TempDir Path directory) throws Exception {
    String request = "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n";

    someAreCutOff(false, directory, request, request + "G");
    someAreCutOff(false, directory, HTTP2_START + HTTP2_REQUEST + "\0");
  }

  /** Ten clients send these parts and no more, to a node with 64 KiB for what is unfinished. */
  private void someAreCutOff(boolean secure, Path directory, String... parts) throws Exception {
    TlsFiles tls = secure ? useTls(directory) : null;
    SocketFactory sockets =
        tls == null ? SocketFactory.getDefault() : trusting(tls.ca()).getSocketFactory();
    Duration never = Duration.ofHours(1);
    var patience = new ApiLimits.Patience(never, never, never, Duration.ofMillis(1));
    var open = new ArrayList<Socket>();
    try (Server _ = start(tls, patience, new ApiLimits.Memory(1 << 16, 1 << 20, 1 << 20))) {
      for (int i = 0; i < 10; i++) {
        open.add(sockets.createSocket("127.0.0.1", port));
        if (open.getLast() instanceof SSLSocket encrypted) {
          SSLParameters http2 = encrypted.getSSLParameters();
          http2.setApplicationProtocols(new String[] {"h2"});
          encrypted.setSSLParameters(http2);
        }
        for (int part = 0; part < parts.length; part++) {
          if (part > 0) {
            Rig.until(() -> Sockets.hasNews(open.getLast()));
          }
          Sockets.offer(open.getLast(), parts[part]);
        }
      }

      Rig.until(() -> open.stream().anyMatch(Sockets::isCutOff));
      for (Socket socket : open) {
        socket.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 8", "true, 4"})
  void connectionsAreBoundedByTheHeapAndHalfAsManyFitWithTls(
      boolean secure, int most, @TempDir Path directory) throws Exception {
    TlsFiles tls = secure ? useTls(directory) : null;
    SocketFactory sockets =
        tls == null ? SocketFactory.getDefault() : trusting(tls.ca()).getSocketFactory();
    Duration never = Duration.ofHours(1);
    var patience = new ApiLimits.Patience(never, never, never, Duration.ofMillis(1));
    var open = new ArrayList<Socket>();
    try (Server _ =
        start(tls, patience, new ApiLimits.Memory(1 << 20, 1 << 20, 1 << 20, 44 << 10))) {
      for (int i = 0; i < most; i++) {
        assertThat(isServed(sockets, open)).isTrue();
      }
      assertThat(isServed(sockets, open)).isFalse();

      open.getFirst().close();
      Rig.until(() -> isServed(sockets, open));
      for (Socket socket : open) {
        socket.close();
      }
    }
  }

  /** Adds a connection, and tells whether the node answers on it. */
  private boolean isServed(SocketFactory sockets, List<Socket> open) {
    try {
      open.add(sockets.createSocket("127.0.0.1", port));
      Sockets.offer(open.getLast(), "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n");
      return open.getLast().getInputStream().read() == 'H';
    } catch (IOException turnedAway) {
      return false;
    }
  }

  /** As when a zone is lost, and all its clients come to the coordinators that are left. */
  @Test
  void everyAnswerArrivesWholeOverAConnectionThatFillsWhileRequestsCome(@TempDir Path directory)
      throws IOException, TimeoutException {
    TlsFiles tls = CertificateAuthority.in(directory).issue("c0", List.of("127.0.0.1"));
    Vertx vertx = Vertx.vertx();
    try (Server _ = start(tls)) {
      var http =
          vertx.createHttpClient(
              new HttpClientOptions()
                  .setProtocolVersion(HttpVersion.HTTP_2)
                  .setSsl(true)
                  .setUseAlpn(true)
                  .setHttp2MultiplexingLimit(1_000)
                  .setHttp2ConnectionWindowSize(16 << 20)
                  .setTrustOptions(new PemTrustOptions().addCertPath(tls.ca().toString())),
              new PoolOptions().setHttp2MaxSize(8));
      List<Integer> sizes = new Random(1).ints(3_000, 1_000, 150_000).boxed().toList();
      var received = new ArrayList<Future<Integer>>();
      for (int size : sizes) {
        received.add(
            vertx
                .timer(1 + size % 500)
                .compose(_ -> http.request(HttpMethod.GET, port, "127.0.0.1", "/bytes/" + size))
                .compose(request -> request.send().compose(HttpClientResponse::body))
                .map(Buffer::length));
      }

      assertThat(Future.all(received).await(1, TimeUnit.MINUTES).list()).isEqualTo(sizes);
    } finally {
      vertx.close().await();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatStopsTakesNoMoreRequestsAndLetsAnOpenPollEnd(
      boolean secure, @TempDir Path directory) throws Exception {
    TlsFiles tls = secure ? useTls(directory) : null;
    Server server = start(tls);
    CompletableFuture<HttpResponse<String>> waiting = ask("/wait");
    parked.await();

    var stopped = CompletableFuture.runAsync(server::close, Thread::startVirtualThread);
    Rig.until(() -> ask("/healthz").handle((_, failure) -> failure != null).join());
    awaited.complete(ApiAnswer.NO_CONTENT);

    assertThat(waiting.join().statusCode()).isEqualTo(204);
    stopped.join();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPollThatOutlastsTheStopIsSentElsewhere(boolean secure, @TempDir Path directory)
      throws Exception {
    TlsFiles tls = secure ? useTls(directory) : null;
    CompletableFuture<HttpResponse<String>> waiting;
    Duration minute = Duration.ofMinutes(1);
    try (Server _ =
        start(tls, new ApiLimits.Patience(minute, minute, minute, Duration.ofMillis(1)))) {
      waiting = ask("/wait");
      parked.await();
    }

    assertThat(waiting.join().statusCode()).isEqualTo(503);
    assertThat(waiting.join().headers().firstValue("retry-after")).isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDownloadThatFailsPartWayDoesNotLookComplete(boolean secure, @TempDir Path directory)
      throws Exception {
    TlsFiles tls = secure ? useTls(directory) : null;
    try (Server _ = start(tls)) {
      assertThatThrownBy(() -> ask("/download").join()).hasCauseInstanceOf(IOException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPollEndsWhenItsClientGivesUp(boolean secure, @TempDir Path directory) throws Exception {
    try (Server _ = start(secure ? useTls(directory) : null)) {
      CompletableFuture<HttpResponse<String>> waiting = ask("/wait");
      parked.await();

      waiting.cancel(true);

      Rig.until(awaited::isCancelled);
    }
  }

  @Test
  void aPortThatIsTakenIsNamed() throws IOException {
    try (Server _ = start(null)) {
      assertThatThrownBy(() -> start(null))
          .hasMessageContaining("cannot listen on 127.0.0.1:" + port);
    }
  }

  @Test
  void aPoolsWorkerLinksOverTls(@TempDir Path directory) throws IOException {
    TlsFiles tls = CertificateAuthority.in(directory).issue("c0", List.of("127.0.0.1"));
    Client team = Rig.shared().namespace();
    String config =
        "{role: worker, id: secure, connect: ['https://127.0.0.1:%d'], tls: {ca: '%s'}, token: %s}"
            .formatted(port, tls.ca(), team.put("/pools/site", "{}").expect(201).get("token"));
    Path file = Files.writeString(directory.resolve("w.yaml"), config);

    try (Server _ = start(tls);
        var _ = Worker.start("secure", NodeConfig.read(file), Secrets.ofPool(null))) {
      Rig.until(() -> team.get("/pools/site").text().contains("secure"));
    }
  }

  /** From now on {@link #ask} speaks HTTP/2 over TLS, for which the server has other code. */
  private TlsFiles useTls(Path directory) throws IOException, GeneralSecurityException {
    TlsFiles tls = CertificateAuthority.in(directory).issue("c0", List.of("127.0.0.1"));
    client = HttpClient.newBuilder().sslContext(trusting(tls.ca())).build();
    scheme = "https";
    return tls;
  }

  private CompletableFuture<HttpResponse<String>> ask(String path) {
    return client.sendAsync(
        new Client(scheme + "://127.0.0.1:" + port, null).request("GET", path, ""),
        HttpResponse.BodyHandlers.ofString());
  }

  private Server start(@Nullable TlsFiles tls) throws IOException {
    return start(tls, ApiLimits.Patience.DEFAULT);
  }

  private Server start(@Nullable TlsFiles tls, ApiLimits.Patience patience) throws IOException {
    return start(tls, patience, ApiLimits.Memory.DEFAULT);
  }

  private Server start(@Nullable TlsFiles tls, ApiLimits.Patience patience, ApiLimits.Memory memory)
      throws IOException {
    Coordinator coordinator = Rig.shared().coordinator();
    List<Route> routes =
        List.of(
            Route.of(HttpMethod.GET, "/healthz", RouteAccess.NONE, ClusterRoutes::health),
            Route.of(HttpMethod.GET, "/bytes/{size}", RouteAccess.NONE, ServerTest::bytes),
            Route.of(
                HttpMethod.GET,
                "/download",
                RouteAccess.NONE,
                Handler.blocking(ServerTest::failPartWay)),
            Route.of(
                HttpMethod.GET,
                "/wait",
                RouteAccess.NONE,
                apiRequest -> {
                  parked.countDown();
                  return apiRequest.park(() -> awaited);
                }));
    var settings = new Server.Settings(new Address("127.0.0.1", port), tls, patience, memory);
    return Server.start(
        settings,
        coordinator,
        new Gatekeeper(coordinator, Rig.ROOT_TOKEN, null),
        routes,
        (_, _) -> {});
  }

  /** Some at once, as submissions are answered, and some later, as long polls are. */
  private static CompletableFuture<ApiAnswer> bytes(ApiRequest apiRequest) {
    ApiAnswer answer =
        new ApiAnswer.Content("text/plain", new byte[Integer.parseInt(apiRequest.path("size"))]);
    long millis = ThreadLocalRandom.current().nextLong(-150, 300);
    return millis < 0
        ? CompletableFuture.completedFuture(answer)
        : new CompletableFuture<ApiAnswer>()
            .completeOnTimeout(answer, millis, TimeUnit.MILLISECONDS);
  }

  private static ApiAnswer failPartWay(ApiRequest apiRequest) {
    try {
      apiRequest.download("application/zip").write(new byte[1 << 20]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new ProblemException(503, "A node went away.");
  }

  private static SSLContext trusting(Path authority) throws IOException, GeneralSecurityException {
    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setCertificateEntry("ca", certificateIn(authority));
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    var context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
