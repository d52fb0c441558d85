package dev.forkline.bench.tools;

import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpServerOptions;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Serves simulations over HTTP/1.1 and cleartext HTTP/2, on several event loops. */
public final class ToolServer implements AutoCloseable {
  /** A loop answers about 20,000 calls a second, and each costs less when it has more to do. */
  private static final int EVENT_LOOPS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 4);

  private final Vertx vertx = Vertx.vertx();
  private final AtomicInteger actualPort = new AtomicInteger();
  private final String host;

  /** Port 0 takes any free port. */
  public ToolServer(String host, int port) {
    this.host = host;
    var routes = new ToolRoutes(vertx);
    var options =
        new HttpServerOptions()
            .setAcceptBacklog(8192)
            .setInitialSettings(new Http2Settings().setMaxConcurrentStreams(10_000));
    Supplier<Deployable> listener =
        () ->
            _ ->
                vertx
                    .createHttpServer(options)
                    .requestHandler(routes::handle)
                    // Callers hang up all the time; it is part of what is simulated.
                    .connectionHandler(connection -> connection.exceptionHandler(_ -> {}))
                    // With a negative port, Vert.x gives all the listeners one free port.
                    .listen(port == 0 ? -1 : port, host)
                    .onSuccess(server -> actualPort.set(server.actualPort()));
    vertx
        .deployVerticle(listener, new DeploymentOptions().setInstances(EVENT_LOOPS))
        .onFailure(_ -> vertx.close())
        .await();
  }

  public String url() {
    return "http://" + host + ":" + actualPort.get();
  }

  @Override
  public void close() {
    vertx.close().await();
  }
}
