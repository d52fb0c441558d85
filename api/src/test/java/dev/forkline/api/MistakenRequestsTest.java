package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Requests that would do something else than they say, and so are refused. */
class MistakenRequestsTest {
  private static final Rig RIG = Rig.shared();

  private final Client team = RIG.namespace();

  @Test
  void aFieldInTheWrongPlaceChangesNothing() {
    team.put("/runbooks/nap", "steps: [{id: nap, wait: 1h}]").expect(201);

    assertThat(team.put("/workflows/w?dry_run=true", "{'runbook': 'nap'}").detail(400))
        .contains("dry_run");
    team.get("/workflows/w").expect(404);

    team.run("w", "nap");
    team.post("/workflows/w/cancel", "{'dry_run': true}").expect(400);
    team.post("/workflows/w/resume", "{'dry_run': true}").expect(400);
    team.get("/workflows?state=failed").expect(400);
    assertThat(team.get("/workflows/w").expect(200).get("status").asText()).isEqualTo("waiting");
  }

  @Test
  void aBrokenEscapeInAQueryIsTheClientsMistake() throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), RIG.port)) {
      String request =
          "GET /v1/workflows?runbook=100% HTTP/1.1\r\nHost: x\r\nConnection: close\r\nAuthorization: Bearer ";
      socket.getOutputStream().write((request + Rig.ROOT_TOKEN + "\r\n\r\n").getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 400");
    }
  }

  @Test
  void aRunbookAndItsToolsMustFitTogetherWhicheverComesLast() {
    String large =
        "{'effect': 'read', 'url': 'http://a.test/', 'description': '%s'}"
            .formatted("x".repeat(4_000_000));
    for (String tool : List.of("a", "b", "c", "d", "e")) {
      team.put("/tools/" + tool, large).expect(201);
    }
    String calls =
        "steps: [{id: a, tool: a}, {id: b, tool: b}, {id: c, tool: c}, {id: d, tool: d}, {id: e, tool: %s}]";

    assertThat(team.put("/runbooks/r", calls.formatted("e")).detail(400)).contains("16 MiB");
    team.put("/runbooks/r", calls.formatted("echo")).expect(201);
    assertThat(team.put("/tools/echo", large).detail(409)).contains("16 MiB");
  }
}
