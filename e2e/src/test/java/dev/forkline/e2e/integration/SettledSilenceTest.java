package dev.forkline.e2e.integration;

import static dev.forkline.e2e.integration.Site.assertStatus;
import static dev.forkline.e2e.integration.Site.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped {@code silence} and its check, on a real Alertmanager, while every worker dies. */
@Tag("long")
class SettledSilenceTest {
  private static final int WORKFLOWS = 12;
  private static final String RUNBOOK =
      """
      kind: runbook
      name: hush
      steps:
        - id: hush
          tool: silence
          args:
            labels: {service: 'cart "eu", \\west', alertname: Down}
            from: ${{ timestamp(workflow.started_at) }}
            until: ${{ timestamp(workflow.started_at) + duration('1h') }}
            comment: ${{ input.fate }}
      """;

  private final String alertmanager = "http://127.0.0.1:" + FreePorts.one();
  private final CountDownLatch allOpen = new CountDownLatch(WORKFLOWS);
  private final CountDownLatch workersDead = new CountDownLatch(1);

  @Test
  void onlyTheSilencesThatNeverArrivedWaitForAPerson(@TempDir Path directory) throws Exception {
    try (var machine = new Machine(directory)) {
      var site = new Site(machine);
      machine.write("alertmanager.yml", "{route: {receiver: nobody}, receivers: [{name: nobody}]}");
      Monitoring.startAlertmanager(machine, alertmanager);
      machine.until("Alertmanager is up", () -> silences().isArray());
      HttpClient http = machine.own(HttpClient.newHttpClient());
      site.tools("alertmanager", machine.own(new Stub(call -> relay(http, call))).url());
      site.edit("alertmanager", "for: 30s", "for: 8s");
      machine.write("definitions/hush.yaml", RUNBOOK);
      site.apply("default");

      for (int i = 0; i < WORKFLOWS; i++) {
        site.workflows.submit(
            "w" + i, "hush", json("{'fate': '%s'}".formatted(arrives(i) ? "arrives" : "astray")));
      }
      machine.until("every write is open", () -> allOpen.getCount() == 0);
      killWorkers(site);
      workersDead.countDown();
      site.forkline("up").exits(0);

      var found = new ArrayList<String>();
      for (int i = 0; i < WORKFLOWS; i++) {
        JsonNode state = site.workflows.await("w" + i);
        assertStatus(state, arrives(i) ? "completed" : "in_doubt");
        if (arrives(i)) {
          assertThat(state.at("/steps/0/settled_by").asText()).isEqualTo("find-silence");
          found.add(state.at("/steps/0/output/id").asText());
        }
      }
      assertThat(silences().findValuesAsText("id")).containsExactlyInAnyOrderElementsOf(found);
    }
  }

  private static boolean arrives(int workflow) {
    return workflow % 3 != 0;
  }

  /** No write is answered while its worker lives, and some never reach Alertmanager. */
  private Stub.Answer relay(HttpClient http, Stub.Call call)
      throws IOException, InterruptedException {
    var answer = new Stub.Answer(502, "");
    if (!call.body().contains("astray")) {
      var request =
          HttpRequest.newBuilder(URI.create(alertmanager + call.target()))
              .header("Content-Type", "application/json")
              .method(call.method(), HttpRequest.BodyPublishers.ofString(call.body()));
      var reply = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      answer = new Stub.Answer(reply.statusCode(), reply.body());
    }
    if (call.method().equals("POST")) {
      allOpen.countDown();
      workersDead.await();
    }
    return answer;
  }

  private static void killWorkers(Site site) throws Exception {
    JsonNode file = Json.parse(Files.readString(site.directory.resolve("cluster.json"))).tree();
    for (JsonNode node : file.path("nodes")) {
      if (node.path("role").asText().equals("worker")) {
        ProcessHandle worker = ProcessHandle.of(node.path("pid").asLong()).orElseThrow();
        worker.destroyForcibly();
        worker.onExit().get();
      }
    }
  }

  private JsonNode silences() throws IOException, InterruptedException {
    return Json.parse(Stub.get(alertmanager + "/api/v2/silences")).tree();
  }
}
