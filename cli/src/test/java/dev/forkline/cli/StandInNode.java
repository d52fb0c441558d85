package dev.forkline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.UnaryOperator;

/** Answers in a coordinator's place, for states that a real one takes long to reach. */
final class StandInNode implements AutoCloseable {
  /** A script gives this for a 409. */
  static final String REFUSAL = "{'detail': 'No.'}";

  /** A script gives this for a 429. */
  static final String BUSY = "{'detail': 'Later.'}";

  private final HttpServer server;

  /** {@code script} gives the body of a 200 for a request's method and URL. */
  StandInNode(UnaryOperator<String> script) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            String body =
                script.apply(exchange.getRequestMethod() + " " + exchange.getRequestURI());
            exchange.sendResponseHeaders(
                switch (body) {
                  case REFUSAL -> 409;
                  case BUSY -> 429;
                  default -> 200;
                },
                0);
            exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
          }
        });
    server.start();
  }

  String address() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
