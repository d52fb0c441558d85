package dev.forkline.bench.tools;

import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Serves simulations over HTTP/1.1 and HTTP/2, on several event loops. {@code GET /tls/HOST} opens
 * a second port with TLS, and answers with its {@link TlsPort}.
 */
public final class ToolServer implements AutoCloseable {
  /** A loop answers about 20,000 calls a second, and each costs less when it has more to do. */
  private static final int EVENT_LOOPS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 4);

  /**
   * A cold handshake takes milliseconds, and a caller whose time runs out in the queue adds one.
   */
  private static final int TLS_LOOPS = Runtime.getRuntime().availableProcessors();

  private static final String TLS_PATH = "/tls/";

  private final Vertx vertx = Vertx.vertx();
  private final ToolRoutes routes = new ToolRoutes(vertx);
  private final Map<String, Future<TlsPort>> tlsPorts = new ConcurrentHashMap<>();
  private final AtomicInteger freePorts = new AtomicInteger();
  private final String host;
  private final int port;

  /** Port 0 takes any free port. */
  public ToolServer(String host, int port) {
    this.host = host;
    this.port =
        listen(new HttpServerOptions(), port, EVENT_LOOPS).onFailure(_ -> vertx.close()).await();
  }

  private Future<Integer> listen(HttpServerOptions options, int wanted, int loops) {
    options
        .setAcceptBacklog(8192)
        .setMaxWebSocketMessageSize(RelayLink.MAX_MESSAGE_BYTES)
        .setInitialSettings(new Http2Settings().setMaxConcurrentStreams(10_000));
    // Vert.x gives all the listeners that name the same negative port one free port.
    int shared = wanted == 0 ? freePorts.decrementAndGet() : wanted;
    var actual = new AtomicInteger();
    Supplier<Deployable> listener =
        () ->
            _ ->
                vertx
                    .createHttpServer(options)
                    .requestHandler(this::handle)
                    // Callers hang up all the time; it is part of what is simulated.
                    .connectionHandler(connection -> connection.exceptionHandler(_ -> {}))
                    .listen(shared, host)
                    .onSuccess(server -> actual.set(server.actualPort()));
    return vertx
        .deployVerticle(listener, new DeploymentOptions().setInstances(loops))
        .map(_ -> actual.get());
  }

  private void handle(HttpServerRequest request) {
    if (request.uri().equals(RelayLink.PATH)) {
      request.toWebSocket().onSuccess(routes::serveRelay);
      return;
    }
    if (!request.uri().startsWith(TLS_PATH)) {
      routes.handle(request);
      return;
    }
    tlsPorts
        .computeIfAbsent(request.uri().substring(TLS_PATH.length()), this::listenWithTls)
        .onSuccess(opened -> ToolRoutes.send(request.response(), 200, opened))
        .onFailure(e -> ToolRoutes.refuse(request.response(), 500, e.toString()));
  }

  private Future<TlsPort> listenWithTls(String name) {
    return vertx
        .executeBlocking(() -> SelfSigned.make(name))
        .compose(
            own ->
                listen(
                        new HttpServerOptions()
                            .setSsl(true)
                            .setUseAlpn(true)
                            .setKeyCertOptions(own.key()),
                        0,
                        TLS_LOOPS)
                    .map(opened -> new TlsPort(opened, own.certificate())));
  }

  public String url() {
    return "http://" + host + ":" + port;
  }

  @Override
  public void close() {
    vertx.close().await();
  }
}
