package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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

    String metrics = Rig.shared().root.get("/metrics").text();

    assertThat(metrics).doesNotContain("hunter2", "private-id");
    for (String file :
        List.of(
            "deploy/prometheus/forkline.rules.yml",
            "deploy/grafana/forkline.json",
            "docs/observability.md")) {
      assertThat(names(Files.readString(Path.of("..", file))))
          .as(file)
          .isNotEmpty()
          .isSubsetOf(names(metrics));
    }
  }

  private static Set<String> names(String text) {
    return METRIC.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
  }
}
