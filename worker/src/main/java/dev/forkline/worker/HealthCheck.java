package dev.forkline.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.forkline.transport.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Answers {@code /healthz} while the workers' threads run, and {@code /readyz} while they serve.
 */
record HealthCheck(List<Worker> workers) {
  private static final long PATIENCE_MILLIS = 2_000;

  /** It serves until the process ends, or it is stopped. */
  HttpServer serve(Address address) {
    try {
      HttpServer server = HttpServer.create(address.resolve(), 0);
      server.setExecutor(Thread::startVirtualThread);
      server.createContext("/healthz", exchange -> answer(exchange, false));
      server.createContext("/readyz", exchange -> answer(exchange, true));
      server.start();
      return server;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot answer health checks on " + address + ": " + e, e);
    }
  }

  private void answer(HttpExchange exchange, boolean needsLink) throws IOException {
    try (exchange) {
      boolean well =
          workers.stream()
              .allMatch(
                  worker ->
                      worker
                          .isReady()
                          .thenApply(ready -> ready || !needsLink)
                          .completeOnTimeout(false, PATIENCE_MILLIS, MILLISECONDS)
                          .join());
      exchange.sendResponseHeaders(well ? 200 : 503, -1);
    }
  }
}
