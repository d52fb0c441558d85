package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class MetricsTest {
  private static final Pattern METRIC = Pattern.compile("(?:forkline|process)_[a-z_]+");

  @Test
  void theRulesTheDashboardAndTheDocsNameOnlyMetricsThatExist() throws IOException {
    Client team = Rig.shared().namespace();
    team.put("/runbooks/r", "steps: [{id: a, tool: echo, args: {word: hunter2}}]").expect(201);
    team.run("private-id", "r");
    team.put("/pools/site", "{}").expect(201);

    String metrics = Rig.shared().root.get("/metrics").text();

    assertThat(metrics).doesNotContain("hunter2", "private-id");
    for (String file :
        List.of(
            "deploy/prometheus/forkline.rules.yml",
            "deploy/grafana/forkline.json",
            "docs/reference/observability.md")) {
      assertThat(names(Files.readString(Path.of("..", file))))
          .as(file)
          .isNotEmpty()
          .isSubsetOf(names(metrics));
    }
  }

  @Test
  void aRunbookThatHasNeverRunHasEndedNoTimes() {
    Client team = Rig.shared().namespace();
    team.put("/runbooks/never-run", "steps: [{id: a, tool: echo}]").expect(201);

    assertThat(Rig.shared().root.get("/metrics").text())
        .containsPattern("forkline_runbook_failed_total.*never-run.* 0.0")
        .containsPattern("forkline_runbook_completed_total.*never-run.* 0.0");
  }

  @Test
  void statisticsShowTheCallsThatQueueForATool() throws IOException {
    Client team = Rig.shared().namespace();
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      team.put(
              "/tools/narrow",
              "effect: read\nmax_concurrency: 1\ntimeout: 10m\nurl: http://127.0.0.1:"
                  + silent.getLocalPort())
          .expect(201);
      team.put("/runbooks/r", "steps: [{id: a, tool: narrow}]").expect(201);
      team.put("/workflows/first", "{'runbook': 'r'}").expect(201);
      team.put("/workflows/second", "{'runbook': 'r'}").expect(201);

      Rig.until(
          () -> {
            JsonNode narrow = team.get("/statistics").expect(200).at("/tools/2");
            return narrow.get("open_calls").asInt() == 1 && narrow.get("queued_calls").asInt() == 1;
          });

      assertThat(Rig.shared().root.get("/metrics").text())
          .containsPattern("forkline_tool_queued_calls.*narrow.* 1.0");
      team.post("/workflows/second/cancel", "").expect(200);
      team.post("/workflows/first/cancel", "").expect(200);
    }
  }

  private static Set<String> names(String text) {
    return METRIC.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
  }
}
