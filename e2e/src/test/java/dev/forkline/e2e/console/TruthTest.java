package dev.forkline.e2e.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The console says what really happened, also when that is not the usual thing. */
class TruthTest extends Stage {
  private static final Reply OK = new Reply(200, "{}");

  /** Only a bug sets one aside, so the page's answers get what its leader would then add. */
  @Test
  void aWorkflowThatIsSetAsideHasNoFailedAttempt() throws Exception {
    var over = new CompletableFuture<Reply>();
    tool("look", "read", _ -> over.join());
    runbook("r", "{'id': 'a', 'tool': 'look'}");
    browser.evaluate(
        """
        void (JSON.parse = ((real) => (...text) => {
          const value = real(...text);
          const retrying = { step: "a", attempts: 0, reason: "it is set aside" };
          return value?.id === "w" && value.status === "running" ? { ...value, retrying } : value;
        })(JSON.parse)) ?? true""");
    try {
      workflows.submit("w", "r", json("{}"));
      sees("Cannot go on");

      visit("workflows/w");
      sees("it is set aside", "The workflow cannot go on");
      assertThat(browser.find("body").getText()).doesNotContain("Attempt 0", "tried again");
    } finally {
      over.complete(new Reply(200, "{}"));
    }
  }

  @Test
  void aHeldForEachSaysHowManyItemsHaveGoneAndItsHoldIsNotToolTime() throws Exception {
    var pages = new AtomicInteger();
    var held = new CompletableFuture<Boolean>();
    tool(
        "page",
        "write",
        _ -> {
          if (pages.incrementAndGet() == 2) {
            held.join();
          }
          return OK;
        });
    runbook("all", "{'id': 'wake', 'tool': 'page', 'for_each': [1, 2, 3, 4, 5]}");
    workflows.submit("w", "all", json("{}"));
    Browser.soon().until(() -> pages.get() == 2);
    send(at("hold").put(json("{}")));
    held.complete(true);
    visit("workflows/w");

    sees("2 of the step's 5 items have already been sent");
    assertThat(cluster.forkline("get", "w", "-n", namespace).printed())
        .contains("2 of its 5 items");
    browser.shoot("held");
    send(at("hold").delete());

    seesExactly("tbody th", "wake\n5 items");
    browser.shoot("items");
    assertThat(send(at("workflows", "w", "timeline")).at("/steps/0/idle_ms").asLong()).isPositive();
  }

  @Test
  void aDoubtNamesItsWriteAndTheFieldsThatTheRunbookNeeds() throws Exception {
    tool("page", "write", _ -> new Reply(502, "{}"));
    tool("chat", "write", _ -> OK);
    runbook(
        "wake",
        "{'id': 'wake', 'tool': 'page', 'idempotency_key': 'cart/errors', 'idempotency_window': '1m'}",
        "{'id': 'tell', 'tool': 'chat', 'args': {'about': '${{ steps.wake.incident.id }}'}}");
    JsonNode write = run("w", "wake", "{}").path("next_step");
    String key = write.path("idempotency_key").asText();
    assertThat(key).isNotEmpty();
    assertThat(cluster.forkline("get", "w", "-n", namespace).printed())
        .contains("Tool: page", key, "cart/errors", "Sent at: 2", "/incident/id");
    assertThat(cluster.forkline("resolve", "w", "--applied", "-n", namespace).printed())
        .contains("/incident/id", "--output");
    assertThat(
            cluster
                .forkline("resolve", "w", "--applied", "--output", "{\"url\": 1}", "-n", namespace)
                .printed())
        .contains("/incident/id");
    visit("workflows/w");

    sees("Tool\npage", "Sent\n", key, "cart/errors");
    browser.shoot("doubt");
    browser.click("It took effect…");
    browser.click("Record as applied");
    assertThat(browser.find("dialog .failure").getText()).contains("“incident.id”");
    browser.shoot("applied");
    browser.fill("textarea", "{\"incident\": {\"id\": 7}}");
    browser.confirm("Record as applied");

    seesExactly(".heading .badge", "Completed");
    sees("no early call was used");
    browser.shoot("resolved");
    JsonNode row = send(at("workflows", "w", "timeline")).at("/steps/0");
    assertThat(row.path("idle_ms").asLong()).isGreaterThan(row.path("tool_ms").asLong());
  }

  @Test
  void theFormAsksForWhatASharersRunbookReadsAndNoNoticePromisesTooMuch() throws Exception {
    tool("page", "write", _ -> new Reply(502, "{}"));
    String wake =
        "{'id': 'wake', 'tool': 'page', 'idempotency_key': 'cart', 'idempotency_window': '1m'}";
    runbook("wakes", wake);
    runbook(
        "tells",
        wake,
        "{'id': 'tell', 'tool': 'page', 'args': {'id': '${{ steps.wake.incident }}'}}");
    runbook(
        "asks",
        "{'id': 'ask', 'approval': {'message': 'Go?', 'timeout': '1h'}, 'on_error': 'continue'}");
    runbook("ends", "{'id': 'stop', 'end': 'failed', 'reason': 'no owner'}");
    for (String name : new String[] {"wakes", "asks", "ends"}) {
      run(name, name, "{}");
    }

    visit("workflows/asks");
    sees("its later steps run, and may write");
    visit("workflows/ends");
    sees("it would fail again");
    visit("workflows/wakes");
    browser.click("It took effect…");
    browser.click("Record as applied");
    assertThat(browser.find("dialog .failure").getText()).contains("“incident”");
  }

  @Test
  void aListInDoubtAsksForWhatItsLoopReadsAndShowsEachResolution() throws Exception {
    tool("page", "write", _ -> new Reply(502, "{}"));
    tool("chat", "write", _ -> OK);
    runbook(
        "all",
        "{'id': 'wake', 'tool': 'page', 'for_each': [1, {'v': 2}, {'v': 3}], 'args': {'v': '${{ item.v }}'}, 'on_item_error': 'continue'}",
        "{'id': 'tell', 'tool': 'chat', 'args': {'ids': '${{ steps.wake.filter(r, r.output != null).map(r, r.output.sent.map(s, s.id)) }}'}}");
    run("w", "all", "{}");
    visit("workflows/w");

    sees("Item\nat index 1, of 3 in all");
    browser.click("It took effect…");
    browser.fill("textarea", "{\"sent\": [{\"id\": 1}, {}]}");
    browser.click("Record as applied");
    assertThat(browser.find("dialog .failure").getText()).contains("“sent.*.id”");
    browser.fill("textarea", "{\"sent\": [{\"id\": 1}]}");
    browser.confirm("Record as applied");
    sees("Item\nat index 2, of 3 in all");
    browser.click("It took effect…");
    browser.fill("textarea", "{\"sent\": []}");
    browser.confirm("Record as applied");

    seesExactly(".heading .badge", "Completed");
    browser.find("li summary").click();
    sees("resolved the item at index 1 as applied", "resolved the item at index 2 as applied");
  }

  @ParameterizedTest
  @CsvSource({
    "It did not…, Record as not applied, not applied",
    "It took effect…, Record as applied, applied"
  })
  void aDoubtThatOutlivesItsWorkflowIsOnlyRecordedAndThenSaysByWhom(
      String button, String verb, String word) throws Exception {
    var pages = new AtomicInteger();
    tool("page", "write", _ -> new Reply(500, Integer.toString(pages.incrementAndGet())));
    runbook(
        "wake",
        "{'id': 'wake', 'tool': 'page', 'idempotency_key': 'cart', 'idempotency_window': '1m', 'on_doubt': 'continue'}");
    String key = run("w", "wake", "{}").at("/in_doubt/idempotency_key").asText();
    assertThat(key).isNotEmpty();
    visit("workflows/w");
    sees("Tool\npage", "Sent\n", key);

    browser.click(button);
    browser.shoot("left");
    browser.confirm(verb);

    sees("root resolved it as " + word);
    browser.shoot("settled");
    assertThat(browser.find("body").getText()).doesNotContain("take effect?");
    assertThat(browser.find(".steps").getText()).doesNotContain("In doubt");
    assertThat(pages).hasValue(1);
  }

  @Test
  void pastItsDeadlineAWriteIsNotOfferedForSendingAgain() throws Exception {
    tool("page", "write", _ -> new Reply(500, "{}"));
    send(
        at("runbooks", "late")
            .put(json("{'deadline': '2s', 'steps': [{'id': 'wake', 'tool': 'page'}]}")));
    run("w", "late", "{}");
    Browser.soon().until(() -> send(at("workflows", "w")).path("in_doubt").has("halted"));
    visit("workflows/w");

    browser.click("It did not…");

    sees("this workflow sends nothing", "deadline has passed");
    browser.confirm("Record as not applied");
    seesExactly(".heading .badge", "Failed");
  }

  @Test
  void aNoticeThatIsLostAfterTheEndIsShown() throws Exception {
    var answered = new CompletableFuture<Reply>();
    tool("chat", "write", _ -> answered.join());
    send(
        at("runbooks", "ends")
            .put(
                json(
                    "{'steps': [{'id': 'stop', 'end': 'failed', 'reason': 'no owner'}], 'on_failure': {'tool': 'chat'}}")));
    run("w", "ends", "{}");
    visit("workflows/w");
    sees("it would fail again");

    answered.complete(new Reply(500, "{}"));

    sees("Its notice to “chat” may have reached nobody", "HTTP 500", "it would fail again");
    browser.shoot("notice");
    assertThat(cluster.forkline("get", "w", "-n", namespace).printed())
        .contains("may have reached nobody");
  }

  @Test
  void whatParallelModeSavesIsNotCreditedToGuessingAndAPollIsTimedWhole() throws Exception {
    var polls = new AtomicInteger();
    tool("slow", "read", TruthTest::slowly);
    tool("job", "read", _ -> new Reply(200, Boolean.toString(polls.incrementAndGet() == 3)));
    runbook(
        "both",
        "{'id': 'a', 'tool': 'slow', 'args': {'q': 1}}",
        "{'id': 'b', 'tool': 'slow', 'args': {'q': 2}}",
        "{'id': 'done', 'tool': 'job', 'until': 'output', 'every': '500ms'}");
    run("w", "both", "{}");

    Browser.soon().until(() -> send(at("statistics")).at("/runbooks/0/completed").asInt() == 1);
    JsonNode figures = send(at("statistics")).at("/runbooks/0");
    assertThat(figures.path("saved_ms").asLong()).isPositive();
    assertThat(figures.path("saved_by_guessing_ms").asLong(-1)).isZero();
    assertThat(cluster.forkline("explain", "both", "-n", namespace).printed())
        .contains("done polls", "It has taken 3.0 calls");
    assertThat(figures.at("/repeated_steps/0/mean_ms").asLong()).isGreaterThanOrEqualTo(1000);
    visit("runbooks");
    sees("Saved by guessing");
    browser.shoot("runbooks");
    visit("workflows/w");
    sees("Of that, by guessing", "3 calls");
    browser.shoot("poll");
  }

  @Test
  void aDeadlineThatComesFirstIsTheEndThatIsShown() throws Exception {
    String late = "{'deadline': '630s', 'steps': [{'id': 'a', %s}]}";
    send(
        at("runbooks", "ask")
            .put(json(late.formatted("'approval': {'message': 'Go?', 'timeout': '5h'}"))));
    send(at("runbooks", "nap").put(json(late.formatted("'wait': '5h'"))));
    run("asks", "ask", "{}");
    run("naps", "nap", "{}");

    sees("Times out in 10 minutes");
    visit("workflows/asks");
    sees("fails at its deadline, in 10 minutes");
    visit("workflows/naps");
    sees("in 10 minutes, before the timer ends");
  }

  @Test
  void theListSaysThatAWorkflowIsBeingTriedAgainUntilItIsNot() throws Exception {
    var mended = new AtomicBoolean();
    tool("logs", "read", _ -> mended.get() ? OK : new Reply(503, "{}"));
    runbook("look", "{'id': 'look', 'tool': 'logs'}");
    workflows.submit("w", "look", json("{}"));

    sees("Being tried again", "HTTP 503");
    browser.shoot("retried");
    mended.set(true);
    seesExactly("td.status", "Completed");
  }

  @Test
  void aCheckIsShownUntilItFindsItsWriteAndThenTheAwaitedSignalIs() throws Exception {
    var stored = new AtomicBoolean();
    tool("find", "read", _ -> new Reply(200, stored.toString()));
    String settle =
        "{'tool': 'find', 'args': {'key': '${{ idempotency_key }}'}, 'applied': 'found == true', 'for': '5m'}";
    tool("order", "write", ", 'settle': " + settle, _ -> new Reply(500, "{}"));
    runbook("buy", "{'id': 'order', 'tool': 'order'}, {'id': 'done', 'signal': {}}");
    workflows.submit("w", "buy", json("{}"));

    sees("Looking for a write");
    visit("workflows/w");
    sees("It is not sent again");
    stored.set(true);
    sees("Found by find", "is waiting for its signal", "forkline signal w done");
  }

  @Test
  void aWorkflowWithNoWorkerSaysSo() throws Exception {
    tool("logs", "read", _ -> OK);
    runbook("look", "{'id': 'look', 'tool': 'logs'}");
    cluster.workers().getFirst().kill();
    try {
      workflows.submit("w", "look", json("{}"));
      seesExactly("td.status", "No worker");
      visit("workflows/w");

      sees("Step “look” has no worker");
      browser.shoot("worker");
      assertThat(cluster.forkline("get", "w", "-n", namespace).printed())
          .contains("no worker is connected");
    } finally {
      cluster.up();
    }
    seesExactly(".heading .badge", "Completed");
  }

  private static Reply slowly(String args) {
    LockSupport.parkNanos(400_000_000);
    return OK;
  }
}
