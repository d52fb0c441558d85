package dev.forkline.cli.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Runbook;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordingTest {
  @Test
  void aPreparedWorkflowIsReplayedFromTheTimeThatItsRunbookSaw() {
    Json runbook = Json.parse("{\"name\": \"r\", \"steps\": [{\"id\": \"a\", \"wait\": \"1s\"}]}");
    Json state =
        Json.parse(
            """
            {"id": "w", "runbook": "r", "status": "completed", "output": null, "input": {},
             "prepared_at": "2024-01-01T09:00:00Z", "started_at": "2024-01-01T09:00:30Z",
             "steps": [{"id": "a", "status": "completed"}]}
            """);

    assertThat(Recording.of(state.tree(), state.tree(), Runbook.of(runbook), List.of()))
        .containsPattern("started_at: .?2024-01-01T09:00:00Z");
  }
}
