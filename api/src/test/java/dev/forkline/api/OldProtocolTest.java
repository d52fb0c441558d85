package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.KnownBug;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** HTTP/1.0 has no chunks, so an answer ends at its length or with its connection. */
class OldProtocolTest {
  @Test
  @KnownBug("F7")
  void aLargeAnswerHasALengthOrDoesNotKeepItsConnection() throws IOException {
    Client team = Rig.shared().namespace();
    team.put("/runbooks/r", "steps: [{id: look, tool: echo}]").expect(201);
    String large = "x".repeat(100_000);
    team.put("/workflows/w", "{'runbook': 'r', 'input': {'text': '%s'}}".formatted(large))
        .expect(201);
    team.settled("w");

    List<String> head = headOf(URI.create(team.base() + "/workflows/w"), team);

    assertThat(head.getFirst()).contains(" 200 ");
    if (head.contains("connection: keep-alive")) {
      assertThat(head).anyMatch(line -> line.startsWith("content-length:"));
    }
  }

  private static List<String> headOf(URI uri, Client client) throws IOException {
    try (var socket = new Socket(uri.getHost(), uri.getPort())) {
      socket.setSoTimeout(60_000);
      String request =
          "GET %s HTTP/1.0\r\nConnection: keep-alive\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(uri.getPath(), client.token());
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
          .lines()
          .takeWhile(line -> !line.isEmpty())
          .map(line -> line.toLowerCase(Locale.ROOT))
          .toList();
    }
  }
}
