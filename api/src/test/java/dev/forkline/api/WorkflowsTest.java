package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WorkflowsTest {
  private static final Rig RIG = Rig.shared();
  private static final String GATED =
      "steps: [{id: look, tool: echo, args: {n: 1}}, {id: ask, approval: {message: Sure}}, {id: wake, tool: page, args: {n: 2}}]";

  private final Client team = RIG.namespace();

  @AfterEach
  void restoreTheLeader() {
    RIG.leader = _ -> null;
  }

  @Test
  void aWorkflowShowsItsCommittedStepsWithExactValues() {
    team.put(
            "/runbooks/r",
            """
        steps:
          - {id: look, tool: echo, args: {all: "${{ input }}"}}
          - {id: never, tool: echo, if: "false"}
        output: {n: "${{ steps.look.all.n }}"}
        """)
        .expect(201);
    String input = "{'n': 9007199254740993, 'text': 'é\\n😀" + "x".repeat(100_000) + "'}";

    team.put("/workflows/inc:1.a", "{'runbook': 'r', 'input': %s}".formatted(input)).expect(201);

    JsonNode state = team.settled("inc:1.a");
    assertThat(state.at("/steps/0/output/all"))
        .isEqualTo(Json.parse(input.replace('\'', '"')).tree());
    assertThat(state.at("/steps/1")).hasToString("{\"id\":\"never\",\"status\":\"skipped\"}");
    assertThat(state.get("output")).hasToString("{\"n\":9007199254740993}");
    assertThat(state.get("started_by").asText()).isEqualTo("root");
  }

  @Test
  void anIdIsTakenByItsFirstRequest() {
    team.put("/runbooks/r", "steps: [{id: a, tool: echo}]").expect(201);
    team.put("/workflows/w", "{'runbook': 'r', 'input': {'a': 1, 'b': 2}}").expect(201);

    team.put("/workflows/w", "\uFEFF{'input': {'b': 2, 'a': 1},\r\n'runbook': 'r'}").expect(200);
    team.put("/workflows/w", "{'runbook': 'r', 'input': {'a': '1', 'b': 2}}").expect(409);
    team.get("/workflows/other").expect(404);
  }

  @Test
  void aWrongRequestIsToldWhatIsWrong() {
    assertThat(team.put("/workflows/w", "{'runbook': 'nope'}").detail(400)).contains("nope");
    assertThat(team.put("/workflows/w", "{'runbook': 'r', 'dryrun': true}").detail(400))
        .contains("dryrun", "dry_run");
    assertThat(team.put("/workflows/w", "{'runbook': 'r', 'mode': 'fast'}").detail(400))
        .contains("serial");
    assertThat(team.put("/workflows/w", "{'runbook': ").detail(400)).contains("not JSON");
    assertThat(team.put("/workflows/w", "[".repeat(100_000)).detail(400)).contains("deep");
    assertThat(team.put("/workflows/-w", "{'runbook': 'r'}").detail(400)).contains("id");
    assertThat(team.get("/workflows/w?wait=30").detail(400)).contains("30s");
    assertThat(team.get("/workflows/w?after=-1").detail(400)).contains("after");
    team.put(
            "/workflows/w",
            "{'runbook': 'r', 'input': '%s'}".formatted("x".repeat(Limits.MAX_INPUT_BYTES)))
        .expect(413);
    RIG.root.get("/v1/namespaces/unmade/workflows/w").expect(404);
  }

  @Test
  void aSubmissionCanWaitForItsEnd() {
    team.put("/tools/slow", "effect: read\nurl: %s".formatted(RIG.tools.url("/slow"))).expect(201);
    team.put("/runbooks/r", "steps: [{id: a, tool: slow}]").expect(201);

    for (int status : List.of(201, 200)) {
      JsonNode state =
          team.put("/workflows/w", "{'runbook': 'r'}", "Prefer", "return=minimal, wait=60")
              .expect(status);
      assertThat(state.get("status").asText()).isEqualTo("completed");
      assertThat(state.get("steps")).hasSize(1);
    }
  }

  @Test
  void aRefusedWaitHidesNoSubmission() {
    team.put("/tools/slow", "effect: read\nurl: %s".formatted(RIG.tools.url("/slow"))).expect(201);
    team.put("/runbooks/s", "steps: [{id: a, tool: slow}]").expect(201);
    RIG.leader =
        request ->
            request instanceof Request.Get
                ? new Reply.Refused(Reply.Cause.OVERLOADED, "Too many.")
                : null;

    JsonNode state = team.put("/workflows/w", "{'runbook': 's'}", "Prefer", "wait=60").expect(201);

    assertThat(state.get("status").asText()).isEqualTo("running");
  }

  @Test
  void aDroppedHistoryIsGoneAndOverloadAsksForPatience() {
    RIG.leader = _ -> new Reply.Expired(Status.COMPLETED);
    assertThat(team.get("/workflows/w").expect(410).get("workflow_status").asText())
        .isEqualTo("completed");
    team.get("/workflows/w/events").expect(410);

    RIG.leader = _ -> new Reply.Refused(Reply.Cause.OVERLOADED, "Too many.");
    Client.Response busy = team.put("/workflows/w", "{'runbook': 'r'}");
    assertThat(busy.detail(429)).isEqualTo("Too many.");
    assertThat(busy.headers().firstValue("retry-after")).isPresent();
  }

  @Test
  void theStateSaysWhoApprovedRefusedAndCancelled() {
    team.put("/runbooks/r", GATED).expect(201);
    Client ana = team.as("ana", "approve");
    for (String id : List.of("yes", "no", "stop")) {
      assertThat(team.run(id, "r").at("/waiting/for").asText()).isEqualTo("approval");
    }

    ana.post("/workflows/yes/approve", "{'step': 'look'}").expect(409);
    ana.post("/workflows/yes/approve", "{'step': 'ask', 'comment': 'go'}").expect(200);
    ana.post("/workflows/no/refuse", "{'step': 'ask'}").expect(200);
    ana.post("/workflows/stop/cancel", "").expect(200);

    assertThat(team.settled("yes").at("/steps/1/output/by").asText()).isEqualTo("ana");
    assertThat(team.settled("no").at("/steps/1/error").asText()).contains("ana");
    assertThat(team.settled("stop").at("/cancelled/by").asText()).isEqualTo("ana");
    assertThat(ana.post("/workflows/no/resume", "").expect(201).get("resumed_from").asText())
        .isEqualTo("no");
    ana.post("/workflows/no/resume", "").expect(200);
    ana.post("/workflows/yes/resume", "").expect(409);
  }

  @Test
  void aPersonSettlesADoubtByItsAttempt() {
    team.put("/runbooks/r", "steps: [{id: wake, tool: flaky, args: {n: \"${{ 1 + 1 }}\"}}]")
        .expect(201);
    JsonNode doubt = team.run("w", "r").path("in_doubt");
    int attempt = doubt.path("attempt").asInt();
    assertThat(doubt.path("args")).hasToString("{\"n\":2}");
    assertThat(team.get("/workflows").text()).contains("sender_stopped").doesNotContain("args");
    assertThat(RIG.root.get("/metrics").text())
        .containsPattern("forkline_workflows_in_doubt\\{namespace=\"team\\d+\"} 1.0");
    String resolve =
        "{'step': 'wake', 'attempt': %d, 'outcome': 'applied', 'output': {'ok': true}}";

    team.post("/workflows/w/resolve", resolve.formatted(attempt + 1)).expect(409);
    team.post("/workflows/w/resolve", resolve.formatted(attempt)).expect(200);

    JsonNode step = team.settled("w").at("/steps/0");
    assertThat(step.at("/output/ok").asBoolean()).isTrue();
    assertThat(step.at("/resolved/by").asText()).isEqualTo("root");
  }

  @Test
  void aDryRunShowsItsFirstWriteAndSendsNone() {
    team.put("/runbooks/r", GATED).expect(201);

    team.put("/workflows/dry", "{'runbook': 'r', 'dry_run': true}").expect(201);

    JsonNode state = team.settled("dry");
    assertThat(state.at("/would_write/tool").asText()).isEqualTo("page");
    assertThat(state.has("output")).isFalse();
    assertThat(RIG.tools.callsOf("dry")).map(FakeTools.Call::path).containsExactly("/echo");
  }

  @Test
  void eventsFollowAWorkflowAndResumeWhereTheyLeftOff() {
    team.put("/runbooks/r", GATED).expect(201);
    team.run("w", "r");
    Stream<String> live =
        Client.HTTP
            .sendAsync(
                team.request("GET", "/workflows/w/events?statuses=true", ""),
                HttpResponse.BodyHandlers.ofLines())
            .join()
            .body();

    team.post("/workflows/w/approve", "{'step': 'ask'}").expect(200);

    List<String> lines = live.toList();
    assertThat(lines)
        .filteredOn(line -> line.startsWith("id: "))
        .containsExactly("id: 1", "id: 2", "id: 3");
    assertThat(lines)
        .containsSubsequence(
            "event: step", "event: status", "event: step", "event: step", "event: end");
    JsonNode state = team.settled("w");
    assertThat(Json.parse(lines.get(lines.size() - 2).substring("data: ".length())).tree())
        .isEqualTo(state);
    assertThat(team.get("/workflows/w/events", "Last-Event-ID", "2").text())
        .isEqualTo(
            "event: step\nid: 3\ndata: %s\n\nevent: end\ndata: %s\n\n"
                .formatted(state.at("/steps/2"), state));
  }

  @Test
  void aClientThatLeavesOrLosesItsTokenStopsWaiting() throws IOException {
    team.put("/runbooks/r", GATED).expect(201);
    team.run("w", "r");
    String path = "/workflows/w?wait=10m&while=waiting";
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), RIG.port)) {
      socket
          .getOutputStream()
          .write(
              "GET %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n"
                  .formatted(URI.create(team.base()).getPath() + path, Rig.ROOT_TOKEN)
                  .getBytes(UTF_8));
      Rig.until(() -> watchers() == 1);
    }
    Client reader = team.as("leaver", "read");
    Rig.until(() -> watchers() == 0);

    var parked = CompletableFuture.supplyAsync(() -> reader.get(path), Thread::startVirtualThread);
    Rig.until(() -> watchers() == 1);
    team.delete("/tokens/leaver").expect(204);
    team.post("/workflows/w/cancel", "").expect(200);

    parked.join().expect(401);
  }

  @Test
  void theTimelineSetsEachStepBesideItsPlaceInASerialRun() {
    team.put("/tools/slow", "effect: read\nurl: %s".formatted(RIG.tools.url("/slow"))).expect(201);
    team.put(
            "/runbooks/r",
            "steps: [{id: a, tool: slow}, {id: b, tool: slow, args: {secret: hunter2}}]")
        .expect(201);
    team.run("w", "r");

    JsonNode timeline = team.get("/workflows/w/timeline").expect(200);

    JsonNode second = timeline.at("/steps/1");
    assertThat(second.get("sent_at_ms").asLong()).isLessThan(second.get("turn_at_ms").asLong());
    assertThat(second.get("serial_end_at_ms").asLong() - second.get("serial_start_at_ms").asLong())
        .isGreaterThanOrEqualTo(second.get("tool_ms").asLong());
    assertThat(timeline.get("serial_ms").asLong()).isGreaterThan(timeline.get("wait_ms").asLong());
    assertThat(timeline.get("steps")).allMatch(step -> step.path("commit_ms").asLong(-1) >= 0);
    assertThat(timeline.toString()).contains("discarded").doesNotContain("hunter2");
    Rig.until(() -> team.get("/statistics").expect(200).at("/runbooks/0/completed").asInt() == 1);
    assertThat(team.get("/statistics").expect(200).at("/runbooks/0/saved_ms").asLong())
        .isEqualTo(timeline.get("serial_ms").asLong() - timeline.get("wait_ms").asLong());
  }

  private static int watchers() {
    return RIG.coordinator().nodeStatus().replicas().stream()
        .mapToInt(replica -> requireNonNull(replica.work()).watchers())
        .sum();
  }
}
