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
    team.send("POST", "/workflows/w/cancel", "dry_run: true").expect(400);
    team.send("POST", "/workflows/w/cancel", "dry_run=true").expect(400);
    team.post("/workflows/w/cancel", "{'dryRun': true}").expect(400);
    team.post("/workflows/w/resume", "{'dry_run': true}").expect(400);
    team.get("/workflows?state=failed").expect(400);
    team.post("/workflows/none/cancel", "{'reason': 'it was a dry-run'}").expect(404);
    assertThat(team.get("/workflows/w").expect(200).get("status").asText()).isEqualTo("waiting");
  }

  @Test
  void aRequestThatTakesNoFieldsRefusesThoseInItsBody() {
    team.put("/runbooks/nap", "steps: [{id: nap, wait: 1h}]").expect(201);
    team.put("/runbooks/nap/hold", "{'reason': 'frozen'}");

    String condition = "{\"if_held_at\": \"2020-01-01T00:00:00Z\"}";
    assertThat(team.send("DELETE", "/runbooks/nap/hold", condition).detail(400))
        .contains("if_held_at");
    team.send("DELETE", "/runbooks/nap", "{\"dry_run\": true}").expect(400);
    team.send("DELETE", "/runbooks/nap", "dry_run=true").expect(400);
    team.send("GET", "/workflows", "{\"status\": \"failed\"}").expect(400);

    assertThat(team.get("/controls").expect(200).toString()).contains("frozen");
    assertThat(team.send("DELETE", "/runbooks/nap/hold", "{}").status()).isIn(200, 204);
  }

  @Test
  void aNameThatIsGivenTwiceIsRefused() {
    team.put("/runbooks/nap", "steps: [{id: nap, wait: 1h}]").expect(201);

    assertThat(team.get("/workflows?status=failed&status=waiting").detail(400)).contains("twice");
    for (String fields :
        List.of("'dry_run': true, 'dry_run': false", "'input': {'to': 'a', 'to': 'b'}")) {
      String body = ("{'runbook': 'nap', " + fields + "}").replace('\'', '"');
      assertThat(team.send("PUT", "/workflows/w", body).detail(400)).contains("twice");
    }
    team.get("/workflows/w").expect(404);

    team.get("/workflows?status=failed&status=failed").expect(200);
    String passedOn = "{'runbook': 'nap', 'input': {'event': {'a': 1, 'a': 2}}}".replace('\'', '"');
    team.send("PUT", "/workflows/w", passedOn).expect(201);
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

  @Test
  void anEmptyNameLeadsToNoOtherRoute() {
    team.put("/runbooks/nap", "steps: [{id: nap, wait: 1h}]").expect(201);

    for (String id : List.of("", ".", "%2E")) {
      team.put("/workflows/" + id + "/preparation", "{'runbook': 'nap'}").expect(404);
    }
    team.put("/runbooks/../hold", "{}").expect(404);

    assertThat(team.get("/workflows").expect(200).get("workflows")).isEmpty();
  }
}
