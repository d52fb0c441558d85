package dev.forkline.cli.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationResponse;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.ParseException;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The address on this machine to which the issuer sends the browser back. */
final class LoopbackRedirect implements AutoCloseable {
  private static final String HOST = "127.0.0.1";

  private final HttpServer server;
  private final BlockingQueue<AuthorizationResponse> answers = new ArrayBlockingQueue<>(1);

  LoopbackRedirect(int port) throws IOException {
    server = HttpServer.create(new InetSocketAddress(HOST, port), 0);
    server.start();
  }

  URI uri() {
    return URI.create("http://" + HOST + ":" + server.getAddress().getPort() + "/");
  }

  /** From now on it takes the answer that has this state. Any page can send the browser here. */
  void expect(String state) {
    server.createContext("/", exchange -> take(exchange, state));
  }

  private void take(HttpExchange exchange, String state) throws IOException {
    AuthorizationResponse answer = parse(exchange.getRequestURI());
    boolean ours =
        answer != null && answer.getState() != null && answer.getState().getValue().equals(state);
    byte[] page =
        (ours
                ? "You can close this tab, and go back to the terminal."
                : "This is not the sign-in that is awaited.")
            .getBytes(UTF_8);
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      exchange.sendResponseHeaders(ours ? 200 : 400, page.length);
      exchange.getResponseBody().write(page);
    }
    if (ours) {
      var _ = answers.offer(answer);
    }
  }

  private @Nullable AuthorizationResponse parse(URI asked) {
    try {
      return AuthorizationResponse.parse(uri().resolve(asked));
    } catch (ParseException | IllegalArgumentException notAnAnswer) {
      return null;
    }
  }

  String awaitCode(Duration patience) throws IOException, InterruptedException {
    AuthorizationResponse answer = answers.poll(patience.toMillis(), TimeUnit.MILLISECONDS);
    if (answer == null) {
      throw new IOException("Nobody signed in within " + patience.toMinutes() + " minutes.");
    }
    if (!answer.indicatesSuccess()) {
      ErrorObject error = answer.toErrorResponse().getErrorObject();
      throw new IOException(
          "The issuer has refused the sign-in: "
              + requireNonNullElse(error.getDescription(), error.getCode()));
    }
    AuthorizationCode code = answer.toSuccessResponse().getAuthorizationCode();
    if (code == null) {
      throw new IOException("The issuer has sent no code.");
    }
    return code.getValue();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
