package dev.forkline.api.http;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.transport.Address;
import dev.forkline.transport.PoolSocket;
import dev.forkline.transport.certs.NodeTls;
import dev.forkline.transport.certs.Reloading;
import dev.forkline.transport.certs.TlsFiles;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.ServerSSLOptions;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens for HTTP/1.1 and HTTP/2, with or without TLS. */
public final class Server implements AutoCloseable {
  /**
   * However few the cores. A full machine shares them out by the thread, and one loop among the
   * threads of every Raft group gets too little even to refuse a storm.
   */
  private static final int LOOPS = Math.max(4, Runtime.getRuntime().availableProcessors() / 2);

  private static final Duration GRACE = Duration.ofMillis(Coordinator.PATIENCE_MILLIS + 1_000);

  private static final Logger LOG = LoggerFactory.getLogger(Server.class);

  /** Told of each answer, for metrics. */
  public interface Listener {
    void answered(Route route, int status);
  }

  /** Where and how to listen. */
  public record Settings(
      Address address,
      @Nullable TlsFiles tls,
      ApiLimits.Patience patience,
      ApiLimits.Memory memory) {}

  private final Vertx vertx;
  private final Duration drain;
  private final @Nullable Reloading<NodeTls> tls;
  private final LoopLag lag = new LoopLag();
  private final WaitingRequests parking = new WaitingRequests();
  private final List<HttpServer> servers = new CopyOnWriteArrayList<>();

  private Server(Settings settings) {
    drain = settings.patience().drain();
    TlsFiles files = settings.tls();
    tls = files == null ? null : NodeTls.following(files);
    var options =
        new VertxOptions()
            .setEventLoopPoolSize(LOOPS)
            // Otherwise Vert.x makes a cache directory, which a killed node leaves behind.
            .setFileSystemOptions(
                new FileSystemOptions()
                    .setClassPathResolvingEnabled(false)
                    .setFileCachingEnabled(false));
    var transport =
        new WatchedTransport(settings.patience(), settings.memory(), settings.tls() != null);
    vertx = Vertx.builder().with(options).withTransport(transport).build();
  }

  /** Returns once it listens. Routes are tried in order. */
  public static Server start(
      Settings settings,
      Coordinator coordinator,
      Gatekeeper gatekeeper,
      List<Route> routes,
      Listener listener)
      throws IOException {
    var server = new Server(settings);
    var dispatcher = new Dispatcher(coordinator, gatekeeper, settings, server.parking, listener);
    Router router = server.router(routes, dispatcher);
    router
        .get(PoolSocket.PATH)
        .handler(new PoolLinkUpgrade(coordinator.pools(), dispatcher)::handle);
    Supplier<Deployable> onEachLoop = () -> _ -> server.listen(settings, router);
    try {
      server
          .vertx
          .deployVerticle(onEachLoop, new DeploymentOptions().setInstances(LOOPS))
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    } catch (CompletionException e) {
      server.close();
      throw new IOException(
          "The API cannot listen on %s: %s".formatted(settings.address(), e.getCause()), e);
    }
    if (server.tls != null) {
      server.tls.follow(next -> server.present(settings, next));
    }
    coordinator.watchQueue(server.lag::millis);
    return server;
  }

  private Router router(List<Route> routes, Dispatcher dispatcher) {
    Router router = Router.router(vertx);
    for (Route route : routes) {
      router
          .route(route.method(), route.path().replaceAll("\\{(\\w+)}", ":$1"))
          .handler(dispatcher.handlerOf(route));
    }
    Map.of(
            400, "The URL or the Host header is malformed.",
            404, "There is no such route. GET /openapi.yaml lists them.",
            405, "This path takes other methods. GET /openapi.yaml lists them.")
        .forEach(
            (status, detail) ->
                router.errorHandler(
                    status,
                    routing -> dispatcher.refuse(routing, new ProblemException(status, detail))));
    return router;
  }

  private Future<HttpServer> listen(Settings settings, Router router) {
    lag.watch(vertx);
    return vertx
        .createHttpServer(options(settings, tls == null ? null : tls.get()))
        .requestHandler(router)
        .invalidRequestHandler(Server::refuseGarbage)
        .exceptionHandler(_ -> {}) // A client that hangs up or speaks no TLS is no news.
        .listen()
        .onSuccess(servers::add);
  }

  private static HttpServerOptions options(Settings settings, @Nullable NodeTls tls) {
    var options =
        new HttpServerOptions()
            .setHost(settings.address().host())
            .setPort(settings.address().port())
            .setMaxHeaderSize(ApiLimits.MAX_HEADER_BYTES)
            .setMaxInitialLineLength(ApiLimits.MAX_URL_BYTES)
            .setInitialSettings(
                new Http2Settings()
                    .setMaxConcurrentStreams(ApiLimits.MAX_STREAMS_PER_CONNECTION)
                    .setMaxHeaderListSize(ApiLimits.MAX_HEADER_BYTES))
            // A client that gives up its long polls resets all their streams at once.
            .setHttp2RstFloodMaxRstFramePerWindow(ApiLimits.MAX_STREAMS_PER_CONNECTION);
    return tls == null
        ? options
        : options
            .setSsl(true)
            .setUseAlpn(true)
            // Under TLS, a connection can fill and empty before the default one is told of either.
            // It then never sends the bodies of the answers that it held back meanwhile.
            .setHttp2MultiplexImplementation(true)
            .setKeyCertOptions(KeyCertOptions.wrap(tls.keys()));
  }

  private void present(Settings settings, NodeTls tls) {
    ServerSSLOptions next = options(settings, tls).getSslOptions();
    for (HttpServer server : servers) {
      server
          .updateSSLOptions(next, true)
          .onFailure(e -> LOG.warn("The API keeps its old certificate", e));
    }
  }

  private static void refuseGarbage(HttpServerRequest request) {
    ProblemException problem =
        switch (request.decoderResult().cause()) {
          case TooLongHttpLineException _ ->
              new ProblemException(
                  414, "A URL may have at most " + ApiLimits.MAX_URL_BYTES + " bytes.");
          case TooLongHttpHeaderException _ ->
              new ProblemException(
                  431, "Headers may have at most " + ApiLimits.MAX_HEADER_BYTES + " bytes.");
          default -> ProblemException.invalid("This is not an HTTP request.");
        };
    Responder.refuse(request, problem);
    request.connection().close();
  }

  /**
   * Takes no more requests, and stops once the open ones have ended. Long polls that outlast its
   * patience are told to ask another node.
   */
  @Override
  public void close() {
    parking.endStreams();
    vertx.setTimer(drain.toMillis(), _ -> parking.endAll());
    Future.join(servers.stream().map(server -> server.shutdown(drain.plus(GRACE))).toList())
        .await();
    servers.clear();
    vertx.close().await();
  }
}
