package dev.forkline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * Runs typical commands against a stand-in server, so that bin/forkline can archive its classes.
 */
final class Rehearsal {
  private static final String RUNBOOK =
      """
      {kind: tool, name: t, effect: read, url: "http://localhost/"}
      ---
      {kind: runbook, name: r, steps: [{id: a, tool: t, if: "input.n > 1", args: {x: "${{ input.x }}"}}]}
      """;

  private Rehearsal() {}

  public static void main(String[] args) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write("{}".getBytes(UTF_8));
          }
        });
    server.start();
    System.setIn(new ByteArrayInputStream(RUNBOOK.getBytes(UTF_8)));
    String address = "127.0.0.1:" + server.getAddress().getPort();
    for (String command : List.of("apply -", "run r x=y --detach", "get w", "list", "status")) {
      String[] words = (command + " --token none --address " + address).split(" ", -1);
      Forkline.commandLine(words).execute(words);
    }
    Forkline.main(new String[] {"--help"});
  }
}
