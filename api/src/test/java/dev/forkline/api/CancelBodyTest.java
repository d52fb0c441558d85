package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancel's body counts only where there could be anything to undo. */
class CancelBodyTest {
  private final Client team = Rig.shared().namespace();

  @ParameterizedTest
  @ValueSource(strings = {"{\"reason\": \"drill\"}", "{\"undo\": true}", "{\"undo\": 1}", "stop"})
  void withNoUndoAnyBodyIsAPlainCancel(String body) {
    start("{id: wake, tool: page}");

    JsonNode state = team.send("POST", "/workflows/w/cancel", body).expect(200);

    assertThat(state.path("status").asText()).isEqualTo("cancelled");
    assertThat(state.has("undone")).isFalse();
    team.send("POST", "/workflows/w/cancel", body).expect(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"reason\": \"drill\"}", "{\"udno\": true}", "{\"undo\": 1}", "undo"})
  void withAnUndoNoMistakePassesForAPlainCancel(String body) {
    start("{id: wake, tool: page, undo: {tool: page}}");

    team.send("POST", "/workflows/w/cancel", body).expect(400);

    team.post("/workflows/w/cancel", "{'undo': true}").expect(200);
    Rig.until(() -> team.settled("w").path("status").asText().equals("cancelled"));
    assertThat(team.settled("w").path("undone")).hasSize(1);
  }

  private void start(String write) {
    team.put("/runbooks/r", "steps: [" + write + ", {id: go, approval: {message: Go}}]")
        .expect(201);
    team.put("/workflows/w", "{'runbook': 'r'}").expect(201);
    assertThat(team.settled("w").path("status").asText()).isEqualTo("waiting");
  }
}
