package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.protocol.Request;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests that are under way when their token is revoked. */
class RevocationTest {
  private static final Rig RIG = Rig.shared();

  private final Client team = RIG.namespace();
  private final String name = team.base().replaceAll(".*/", "") + "-admin";
  private final Client doomed = team.as(name, "admin");

  @AfterEach
  void restoreTheLeader() {
    RIG.leader = _ -> null;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          POST | /tokens       | {"name": "spare-admin", "role": "admin"}
          PUT  | /workflows/w  | {"runbook": "wake"}
          POST | /alertmanager | {"alerts": [{"status": "firing", "fingerprint": "a1", "startsAt": "2024-01-01T09:00:00Z"}]}
          """)
  void aBodyThatFollowsTheRevocationDoesNothing(String method, String path, String body)
      throws IOException {
    team.put("/runbooks/wake", "steps: [{id: wake, tool: page}]").expect(201);
    team.put("/alert-routes", "{'routes': [{'runbook': 'wake'}]}").expect(200);
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), RIG.port)) {
      socket.setSoTimeout(60_000);
      String head =
          "%s %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
              .formatted(
                  method, URI.create(team.base() + path).getPath(), doomed.token(), body.length());
      socket.getOutputStream().write(head.getBytes(UTF_8));
      var answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertThat(answer.readLine()).contains(" 100 ");
      assertThat(answer.readLine()).isEmpty();

      team.delete("/tokens/" + name).expect(204);
      socket.getOutputStream().write(body.getBytes(UTF_8));

      assertThat(answer.readLine()).contains(" 401 ");
    }
    assertThat(team.get("/tokens").expect(200).get("tokens")).isEmpty();
    assertThat(team.get("/workflows").expect(200).get("workflows")).isEmpty();
  }

  @Test
  void aSubmissionThatWaitsIsShownAsItBegan() {
    team.put("/tools/slow", "effect: read\nurl: %s".formatted(RIG.tools.url("/slow"))).expect(201);
    team.put("/runbooks/r", "steps: [{id: a, tool: slow}]").expect(201);
    var revoked = new AtomicBoolean();
    RIG.leader =
        request -> {
          if (request instanceof Request.Get && !revoked.getAndSet(true)) {
            team.delete("/tokens/" + name).expect(204);
          }
          return null;
        };

    JsonNode state =
        doomed.put("/workflows/w", "{'runbook': 'r'}", "Prefer", "wait=60").expect(201);

    assertThat(revoked).isTrue();
    assertThat(state.get("status").asText()).isEqualTo("running");
    assertThat(state.get("steps")).isEmpty();
  }

  @Test
  void aBulkRequestGoesNoFurther() {
    team.put("/runbooks/nap", "steps: [{id: nap, wait: 1h}]").expect(201);
    team.run("last", "nap");
    var revoked = new AtomicBoolean();
    RIG.leader =
        request -> {
          synchronized (revoked) {
            if (request instanceof Request.Cancel && !revoked.getAndSet(true)) {
              team.delete("/tokens/" + name).expect(204);
            }
          }
          return null;
        };

    String items = "{'id': 'other'},".repeat(200) + "{'id': 'last'}";
    doomed.post("/bulk/cancel", "{'workflows': [%s]}".formatted(items)).expect(200);

    assertThat(team.get("/workflows/last").expect(200).get("status").asText()).isEqualTo("waiting");
  }
}
