package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import org.junit.jupiter.api.Test;

/** HTTP/1.0 has no chunks, so an answer ends at its length or with its connection. */
class OldProtocolTest {
  @Test
  void aLargeAnswerEndsWithItsConnection() throws IOException {
    Client team = Rig.shared().namespace();
    team.put("/runbooks/r", "steps: [{id: look, tool: echo}]").expect(201);
    String large = "x".repeat(100_000);
    team.put("/workflows/w", "{'runbook': 'r', 'input': {'text': '%s'}}".formatted(large))
        .expect(201);
    team.settled("w");

    String[] answer =
        untilClosed(URI.create(team.base() + "/workflows/w"), team).split("\r\n\r\n", 2);

    assertThat(answer[0]).contains(" 200 ").containsIgnoringCase("connection: close");
    assertThat(Json.parse(answer[1]).tree().at("/input/text").asText()).isEqualTo(large);
  }

  private static String untilClosed(URI uri, Client client) throws IOException {
    try (var socket = new Socket(uri.getHost(), uri.getPort())) {
      socket.setSoTimeout(60_000);
      String request =
          "GET %s HTTP/1.0\r\nConnection: keep-alive\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(uri.getPath(), client.token());
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
