package dev.forkline.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.bench.http.Http;
import dev.forkline.bench.workload.Documents;
import dev.forkline.bench.workload.WorkloadFiles;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class JobRoutesTest {
  private final ToolServer server = new ToolServer("127.0.0.1", 0);
  private final Http http = new Http(null);
  private final RemoteTools tools = new RemoteTools(http, server.url(), "s");

  @AfterEach
  void stop() {
    http.close();
    server.close();
  }

  /** Returns the job's path. */
  private String submit(double holdSeconds) throws IOException {
    tools.start(new Setup(WorkloadFiles.load("searches"), 1, 0.01, Map.of(), holdSeconds, false));
    return "/jobs/" + ask(HttpMethod.POST, "").path("id").asText();
  }

  private JsonNode ask(HttpMethod method, String path) throws IOException {
    var args = path.isEmpty() ? Map.of("query", "failing-host") : null;
    var answer =
        http.send(method, tools.url("search") + path, Map.of("Forkline-Workflow", "w"), args);
    return Documents.JSON.readTree(answer.body());
  }

  @Test
  void aJobIsOneCallHoweverOftenItIsPolled() throws IOException {
    String job = submit(0);
    while (!ask(HttpMethod.GET, job).path("done").asBoolean()) {
      Micros.sleep(0.001);
    }

    JsonNode result = ask(HttpMethod.GET, job + "/result");

    assertThat(result.path("host").asText()).startsWith("host-");
    assertThat(tools.take("w", 0))
        .extracting(CallRecord::requestId)
        .containsExactly(result.path("request_id").asText());
  }

  @Test
  void aCancelledJobEndsAtOnceAndHasNoResult() throws IOException {
    String job = submit(1_000);
    assertThat(ask(HttpMethod.GET, job + "/result").has("error")).isTrue();

    ask(HttpMethod.DELETE, job);

    assertThat(ask(HttpMethod.GET, job + "/result").has("error")).isTrue();
    assertThat(tools.take("w", 0).getFirst().ended()).isLessThanOrEqualTo(Micros.now());
  }
}
