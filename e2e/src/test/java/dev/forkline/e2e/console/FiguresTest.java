package dev.forkline.e2e.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Request;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Patience;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.WebElement;

/** The times, counts and lists that the console shows are true. */
class FiguresTest extends Stage {
  private static final Reply OK = new Reply(200, "{}");
  private static final Reply UNKNOWN = new Reply(502, "{}");
  private static final long CALL_MILLIS = 1_000;

  private static Reply slowly(Reply reply) {
    Patience.pause(CALL_MILLIS);
    return reply;
  }

  private JsonNode timeline(String id) throws InterruptedException {
    return send(at("workflows", id, "timeline"));
  }

  private String cell(String step, String column) {
    return browser.find("tr[data-key=%s] [data-label=%s]".formatted(step, column)).getText();
  }

  @Test
  void aPollsEarlyFirstRoundCountsAsSaved() throws Exception {
    var rounds = new AtomicInteger();
    tool("find", "read", _ -> slowly(new Reply(200, "{\"pod\": \"cart\"}")));
    tool("probe", "read", _ -> slowly(new Reply(200, "{\"n\": " + rounds.incrementAndGet() + "}")));
    runbook(
        "r",
        "{'id': 'find', 'tool': 'find'}",
        "{'id': 'probe', 'tool': 'probe', 'args': {'pod': '${{ steps.find.pod }}'}, 'until': 'output.n > 1', 'every': '1s', 'for': '1m'}");
    var runs = new AtomicInteger();
    JsonNode row =
        Patience.await("a first round on a guess")
            .until(
                () -> {
                  rounds.set(0);
                  String id = "w" + runs.incrementAndGet();
                  run(id, "r", "{}");
                  return timeline(id).at("/steps/1");
                },
                it -> it.path("guessed").asBoolean() || runs.get() == 20);

    visit("workflows/w" + runs.get());

    sees("Calls on right guesses\n1", "on a guess, 2 calls", "× as fast");
    assertThat(row.path("sent_at_ms").asLong()).isLessThan(row.path("turn_at_ms").asLong());
    assertThat(row.path("tool_ms").asLong()).isGreaterThanOrEqualTo(2 * CALL_MILLIS);
    assertThat(row.path("idle_ms").asLong()).isGreaterThanOrEqualTo(1_000);
    assertThat(row.path("serial_end_at_ms").asLong() - row.path("serial_start_at_ms").asLong())
        .isEqualTo(row.path("tool_ms").asLong() + row.path("idle_ms").asLong());
  }

  @Test
  void aDoubtThatItsWorkflowHasLeftBehindNeedsAPersonAndIsListedOnce() throws Exception {
    tool("page", "write", _ -> UNKNOWN);
    runbook(
        "r",
        "{'id': 'wake', 'tool': 'page', 'idempotency_key': 'k', 'idempotency_window': '1h', 'on_doubt': 'continue'}",
        "{'id': 'nap', 'wait': '10m'}");

    workflows.submit("w", "r", json("{}"));

    sees("Needs a person (1)", "Did the write of “wake” take effect?");
    seesExactly("td.name", "w");
    cluster.forkline("cancel", "--all", "--runbook", "r", "--yes", "-n", namespace).exits(0);
    seesExactly("td.status", "Cancelled");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anApprovalThatIsCutShortHasItsRowAndIsNamed(boolean cancelled) throws Exception {
    tool("look", "read", _ -> OK);
    String steps =
        "[{'id': 'look', 'tool': 'look'}, {'id': 'ask', 'approval': {'message': 'Go?'}}]";
    send(
        at("runbooks", "r")
            .put(
                json(
                    "{'deadline': '%s', 'steps': %s}".formatted(cancelled ? "1h" : "10s", steps))));
    workflows.submit("w", "r", json("{}"));
    visit("workflows/w");
    if (cancelled) {
      sees("needs approval");
      send(at("workflows", "w", "cancel").post(json("{}")));
    }

    sees((cancelled ? "Cancelled by root" : "The workflow failed") + " at step “ask”");
    seesExactly("tbody th", "look", "ask\nstopped");
    JsonNode times = timeline("w");
    assertThat(times.at("/stopped/idle_ms").asLong())
        .isPositive()
        .isEqualTo(times.path("wait_ms").asLong() - times.at("/steps/0/confirmed_at_ms").asLong());
    assertThat(cell("ask", "Waiting")).containsPattern("[1-9]");
  }

  @Test
  void aCoordinatorThatIsDownLeavesNoLagAndWorkflowsGoOn() throws Exception {
    runbook("r", "{'id': 'nap', 'wait': '1ms'}");
    for (int i = 0; i < 100; i++) {
      run("w" + i, "r", "{}");
    }
    Node down = cluster.coordinators().getLast();
    Patience.await("it to lead")
        .until(
            () ->
                send(Request.to("cluster"))
                    .path("shards")
                    .findValuesAsText("leader")
                    .contains(down.id()));
    visit("cluster");

    down.kill();

    try {
      sees("does not answer", "so workflows go on");
      seesExactly("[data-label='Lag (entries)']", "0", "0", "0", "0");
    } finally {
      down.start();
      cluster.awaitReady();
    }
  }

  @Test
  void aWritesToolTimeOutlastsTheLeaderThatDoubtedIt() throws Exception {
    tool("page", "write", _ -> slowly(UNKNOWN));
    runbook("r", "{'id': 'wake', 'tool': 'page'}");
    Patience.await("the doubt").until(() -> run("w", "r", "{}").has("in_doubt"));
    cluster.coordinators().forEach(Node::kill);
    cluster.coordinators().forEach(Node::start);
    cluster.awaitReady();
    visit("workflows/w");

    browser.click("It took effect…");
    browser.fill("textarea", "{id: 7");
    browser.click("Record as applied");
    assertThat(browser.find("dialog .failure").getText()).startsWith("The output is not JSON.");
    browser.fill("textarea", "{}");
    browser.confirm("Record as applied");

    seesExactly(".heading .badge", "Completed");
    assertThat(timeline("w").at("/steps/0/tool_ms").asLong()).isGreaterThanOrEqualTo(CALL_MILLIS);
    assertThat(cell("wake", "Tool")).endsWith(" s");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "write"})
  void failedCallsAreTheToolsTimeAndNoWaiting(String effect) throws Exception {
    var calls = new AtomicInteger();
    tool("slow", effect, _ -> calls.incrementAndGet() <= 2 ? slowly(new Reply(429, "{}")) : OK);
    runbook("r", "{'id': 'call', 'tool': 'slow'}");
    workflows.submit("w", "r", json("{}"));
    visit("workflows/w");

    sees("in failed calls");
    JsonNode row = timeline("w").at("/steps/0");
    assertThat(row.path("failed_ms").asLong()).isGreaterThanOrEqualTo(2 * CALL_MILLIS);
    assertThat(
            row.path("idle_ms").asLong()
                + row.path("failed_ms").asLong()
                + row.path("tool_ms").asLong())
        .isEqualTo(row.path("confirmed_at_ms").asLong() - row.path("turn_at_ms").asLong());
    assertThat(cell("call", "Tool")).endsWith(" s");
  }

  @Test
  void aGroupsDoubtsAreCountedAndItsSkippedMemberWaitsForNothing() throws Exception {
    tool("page", "write", _ -> UNKNOWN);
    runbook(
        "r",
        "{'together': [{'id': 'a', 'tool': 'page'}, {'id': 'b', 'tool': 'page'}, {'id': 'c', 'tool': 'page', 'if': 'has(input.all)'}]}");
    workflows.submit("w", "r", json("{}"));
    sees("It is one of 2 in doubt.");

    for (String step : new String[] {"a", "b"}) {
      cluster.forkline("resolve", "w", "--step", step, "--applied", "-n", namespace).exits(0);
    }
    visit("workflows/w");

    seesExactly("tbody th", "a", "b", "c\nskipped");
    assertThat(cell("c", "Waiting")).isEqualTo("0 ms");
  }

  @Test
  void aCancelledGroupDoesNotSayThatItFails() throws Exception {
    var over = new CompletableFuture<Reply>();
    tool("refuses", "write", _ -> new Reply(400, "{}"));
    tool("hangs", "write", ", 'timeout': '5m'", _ -> over.join());
    runbook("r", "{'together': [{'id': 'a', 'tool': 'refuses'}, {'id': 'b', 'tool': 'hangs'}]}");
    try {
      workflows.submit("w", "r", json("{}"));
      visit("workflows/w");
      sees("the workflow fails");
      send(at("workflows", "w", "cancel").post(json("{}")));
      browser.evaluate("void location.reload() ?? true");

      sees("the workflow ends as cancelled");
      assertThat(browser.find("body").getText()).doesNotContain("the workflow fails");
    } finally {
      over.complete(OK);
    }
  }

  @Test
  void aRefusalsCommentIsInTheFailure() throws Exception {
    runbook("r", "{'id': 'ask', 'approval': {'message': 'Go?'}}");
    run("w", "r", "{}");
    send(
        at("workflows", "w", "refuse")
            .post(json("{'step': 'ask', 'comment': 'Wrong <b>pod</b>'}")));

    visit("workflows/w");

    seesExactly(".callout blockquote", "step ask failed: refused by root", "Wrong <b>pod</b>");
  }

  @Test
  void onAPhoneALongIdTakesTwoLinesAndAFingerFindsEachLink() throws Exception {
    runbook("r", "{'id': 'nap', 'wait': '1ms'}");
    String id = "x".repeat(160);
    run(id, "r", "{}");
    browser.resize(375);
    assertThat(heightOf("td.name a")).isLessThan(60);

    visit("workflows/" + id);

    sees("Timeline");
    assertThat(heightOf("h1")).isLessThan(80);
    assertThat(heightOf(".bar nav a")).isGreaterThanOrEqualTo(44);
    assertThat(heightOf(".crumbs a")).isGreaterThanOrEqualTo(44);
  }

  private int heightOf(String css) {
    WebElement element = browser.find(css);
    return element.getSize().getHeight();
  }
}
