package dev.forkline.e2e.fuzz;

import static dev.forkline.e2e.rig.Terse.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Answer;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The HTTP API, which may refuse anything but must never fail. */
@Tag("long")
class ApiFuzzTest extends NodeFuzz {
  private record Sample(String method, String path, JsonNode body) {}

  private List<Sample> samples() {
    Tool echo = read();
    String runbook =
        runbook(
            """
            inputs: {service: 'string', n: {type: 'integer', default: 1}},
            steps: [{id: 'a', tool: '%s', args: {v: '${{ input.service }}/${{ input.n + 1 }}'}}]
            """,
            echo);
    api.put("/alert-routes", json("{routes: [{match: {}, runbook: '%s'}]}", runbook)).is(200, 201);
    // Tools are mutated in a namespace where nothing runs, so that no mutated URL is called.
    api.ask("PUT", "/v1/namespaces/idle", "{}").is(200, 201);
    String doubt = "default" + call(write().answers(Reply.status(500))).path();
    return List.of(
        sample(
            "PUT",
            "default/workflows/#",
            "{runbook: '%s', mode: 'serial', dry_run: false, input: {service: 'a', n: 1}}",
            runbook),
        sample(
            "POST",
            doubt + "/resolve",
            "{step: 'only', attempt: 1, outcome: 'not_applied', force: true}"),
        sample("POST", doubt + "/approve", "{step: 'only', comment: 'yes'}"),
        sample(
            "POST",
            "default/bulk/cancel",
            "{runbook: '%s', status: 'running', since: '2020-01-01T00:00:00Z'}",
            runbook),
        sample(
            "POST",
            "default/bulk/resolve",
            "{outcome: 'applied', workflows: [{id: 'a', step: 'b', attempt: 1}]}"),
        sample(
            "POST",
            "default/alertmanager",
            """
            {version: '4', status: 'firing', alerts: [
              {status: 'firing', fingerprint: 'c0ffee', startsAt: '2026-01-01T00:00:00.5Z',
               labels: {service: 'cart', n: '3'}, annotations: {summary: 's'}, generatorURL: ''}]}
            """),
        sample(
            "PUT",
            "default/runbooks/mutant",
            "{deadline: '1m', output: '${{ steps.a }}', steps: [{id: 'a', tool: '%s', if: 'input.n > 0', for_each: '[1, input.n]', args: {v: '${{ item }}'}}, {id: 'b', wait: '1ms'}]}",
            echo),
        sample("PUT", "default/workflows/#", "{runbook: 'mutant', input: {n: 1}}"),
        sample(
            "PUT",
            "idle/tools/t",
            "{effect: 'write', url: '%s', timeout: '1s', max_rate: 2, not_applied: [429], affects: [], headers: {A: 'b'}}",
            echo.url()),
        sample(
            "PUT",
            "idle/alert-routes",
            "{routes: [{match: {a: 'b'}, runbook: 'r', input: {s: 'labels.job'}}]}"),
        sample("PUT", "idle/guessing", "{enabled: true, budget: 0.5}"),
        sample("PUT", "idle/hold", "{reason: 'drill'}"),
        sample("POST", "idle/tokens", "{name: 'ci', role: 'read'}"));
  }

  private static Sample sample(String method, String path, String body, Object... values) {
    return new Sample(method, "/v1/namespaces/" + path, json(body, values));
  }

  private void assertNoServerError(Answer answer, String target, byte[] input) {
    assertThat(answer.status()).as(() -> mutator.blame(target, input)).isLessThan(500);
  }

  @Test
  void bodies() {
    List<Sample> samples = samples();
    for (int round = 0; round < Mutator.rounds(6_000); round++) {
      Sample sample = mutator.pick(samples);
      String path = sample.path().replace("#", "w" + round);
      byte[] body = mutator.either(sample.body(), tree -> tree.toString().getBytes(UTF_8));
      Answer answer =
          api.ask(
              path, request -> request.method(sample.method(), BodyPublishers.ofByteArray(body)));
      assertNoServerError(answer, path, body);
      if (answer.status() == 201 && path.contains("/workflows/")) {
        assertNoServerError(api.ask("GET", path + "/timeline", ""), path, body);
        api.ask("GET", path, "").is(200).json();
      }
    }
  }

  @Test
  void requestLinesAndHeaders() throws IOException {
    Workflow workflow = call(read());
    call(read()).ends("completed");
    workflow.ends("completed");
    String cursor = api.get("/workflows?limit=1").json().path("next").asText();
    List<String> heads =
        List.of(
            workflow.path() + "?wait=1ms&after=0&while=running HTTP/1.1",
            workflow.path() + "/events?statuses=true HTTP/1.1\r\nLast-Event-ID: 0",
            "/workflows?limit=1&cursor=" + cursor + " HTTP/1.1",
            "/workflows?status=failed&runbook=r&since=2020-01-01T00:00:00Z&until=2999-01-01T00:00:00Z HTTP/1.1",
            "/runbooks/r?version=1 HTTP/1.1\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue",
            "/audit?limit=1&before=9&cursor=9 HTTP/1.1\r\nContent-Length: 5\r\nUpgrade: h2c");
    for (int round = 0; round < Mutator.rounds(6_000); round++) {
      String head = "GET " + Api.DEFAULT + mutator.text(mutator.pick(heads));
      String request =
          head
              + "\r\nHost: a\r\nConnection: close\r\nAuthorization: Bearer "
              + cluster.token()
              + "\r\n\r\n0\r\n\r\n";
      try (Socket socket = connect(0)) {
        String answer = exchange(socket, request.getBytes(UTF_8), "HTTP/1.1 500 ".length());
        assertThat(answer)
            .as(() -> mutator.blame("GET", head.getBytes(UTF_8)))
            .doesNotEndWith(" 500 ");
      }
    }
  }
}
