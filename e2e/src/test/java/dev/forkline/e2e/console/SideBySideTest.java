package dev.forkline.e2e.console;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the console says of writes that go side by side, of pools and of limits is true. */
class SideBySideTest extends Stage {
  private static final Reply OK = new Reply(200, "{}");
  private static final Reply REFUSED = new Reply(403, "{}");
  private static final Reply UNKNOWN = new Reply(500, "{}");
  private static final Duration CALL = Duration.ofMillis(300);

  @Test
  void aHoldBetweenTwoBatchesIsNotToolTime() throws Exception {
    var arrived = new CountDownLatch(8);
    var held = new CompletableFuture<Boolean>();
    tool(
        "page",
        "write",
        args -> {
          arrived.countDown();
          held.join();
          return slowly(args);
        });
    runbook(
        "r",
        "{'id': 'all', 'tool': 'page', 'for_each': [1, 2, 3, 4, 5, 6, 7, 8, 9], 'at_once': 8}");
    workflows.submit("w", "r", json("{}"));
    arrived.await();
    send(at("hold").put(json("{}")));
    held.complete(true);
    awaitState(state -> state.has("waiting"));
    Thread.sleep(CALL); // The least that the hold lasts.
    send(at("hold").delete());
    awaitState(state -> state.has("ended_at"));
    visit("workflows/w");

    assertThat(millis(browser.find("td[data-label=Waiting]").getText()))
        .isGreaterThanOrEqualTo((double) CALL.toMillis());
  }

  @Test
  void aWriteThatTheDeadlineKeepsFromBeingSentAgainSaysSo() throws Exception {
    tool("a", "write", _ -> UNKNOWN);
    tool("b", "write", _ -> UNKNOWN);
    // The dialog must be open before the deadline, however slow the machine is.
    String id = "";
    for (int seconds = 4; !browser.texts("dialog button").contains("Send again"); seconds *= 2) {
      id = "w" + seconds;
      send(
          at("runbooks", "r")
              .put(
                  json(
                      "{'deadline': '%ds', 'steps': [%s]}"
                          .formatted(seconds, together("a", "b")))));
      workflows.submit(id, "r", json("{}"));
      if (awaitState(
                  id,
                  state ->
                      state.path("doubts").size() == 2 || state.has("ended_at") || isHalted(state))
              .path("doubts")
              .size()
          == 2) {
        browser.open("about:blank");
        visit("workflows/" + id);
        browser.click("It did not…");
      }
    }
    awaitState(id, SideBySideTest::isHalted);

    browser.click("Send again");

    Browser.soon()
        .until(
            () ->
                browser.texts("dialog").isEmpty()
                    || !String.join("", browser.texts("dialog .failure")).isEmpty());
    assertThat(page()).contains("but not sent again", "deadline");
  }

  @Test
  void oneStepAtATimeTheWritesOfAGroupTakeTheSumOfTheirTimes() throws Exception {
    for (String name : List.of("a", "b", "c")) {
      tool(name, "write", SideBySideTest::slowly);
    }
    runbook("r", together("a", "b", "c"));
    runToTheEnd();
    visit("workflows/w");
    sees("This workflow took");

    assertThat(page()).contains("× as fast");
  }

  @Test
  void aResumesTimelineHasOnlyItsOwnWrites() throws Exception {
    var calls = new AtomicInteger();
    tool("a", "write", _ -> calls.incrementAndGet() == 1 ? REFUSED : OK);
    tool("b", "write", _ -> OK);
    runbook("r", together("a", "b"));
    runToTheEnd();
    visit("workflows/w");
    browser.click("Resume…");
    browser.confirm("Resume");
    sees("Resumed from", "This workflow took");

    assertThat(browser.texts(".timeline tbody th")).containsExactly("a");
  }

  @Test
  void aDoubtIsShownWithTheOtherMembersOfItsGroup() throws Exception {
    openGroup();

    assertThat(page())
        .contains("“made” took effect", "“refused” failed", "HTTP 403", "“late” is held");
    assertThat(cluster.forkline("get", "w", "-n", namespace).printed())
        .contains("made: completed", "refused: failed", "HTTP 403", "late: unsettled");
  }

  @Test
  void eachMemberThatWaitsBesideADoubtSaysWhy() throws Exception {
    send(at("pools", "site").put(json("{}")));
    tool("unknown", "write", _ -> UNKNOWN);
    tool("late", "write", _ -> OK);
    tool("busy", "write", _ -> new Reply(429, "{}"));
    tool("far", "write", ", 'pool': 'site'", _ -> OK);
    send(at("tools", "late", "hold").put(json("{}")));
    runbook("r", together("unknown", "late", "busy", "far"));
    workflows.submit("w", "r", json("{}"));
    visit("workflows/w");

    sees("take effect?", "“late” is held", "“busy” is to be tried again", "“far” has no worker");
    assertThat(cluster.forkline("get", "w", "-n", namespace).printed())
        .contains("late: unsettled, waiting for a hold", "far: unsettled, waiting for a worker");
  }

  private void openGroup() throws Exception {
    tool("made", "write", _ -> OK);
    tool("refused", "write", _ -> REFUSED);
    tool("unknown", "write", _ -> UNKNOWN);
    tool("late", "write", _ -> OK);
    send(at("tools", "late", "hold").put(json("{}")));
    runbook("r", together("made", "refused", "unknown", "late"));
    // In serial mode, the first two are settled by the time of the doubt.
    send(at("workflows", "w").put(json("{'runbook': 'r', 'mode': 'serial'}")));
    awaitState(state -> state.has("in_doubt"));
    visit("workflows/w");
    sees("take effect?");
  }

  @Test
  void aStepWhoseRowsAreReadDoesNotSayThatTheyAreNull() throws Exception {
    tool("page", "write", args -> args.contains("2") ? UNKNOWN : OK);
    runbook(
        "r",
        "{'id': 'all', 'tool': 'page', 'for_each': [1, 2], 'at_once': 2, 'args': {'n': '${{ item }}'}, 'on_doubt': 'continue', 'on_item_error': 'continue'}",
        "{'id': 'next', 'tool': 'page', 'if': 'steps.all != null'}");
    assertThat(runToTheEnd().at("/steps/1/status").asText()).isEqualTo("completed");
    visit("workflows/w");
    sees("This workflow took");
    browser.click("all");
    sees("The runbook says to go on");

    assertThat(page()).doesNotContain("read its output as null");
  }

  @Test
  void anItemHasOneNumber() throws Exception {
    tool("page", "write", args -> args.contains("2") ? UNKNOWN : OK);
    runbook(
        "r",
        "{'id': 'all', 'tool': 'page', 'for_each': [1, 2], 'at_once': 2, 'args': {'n': '${{ item }}'}}");
    run("w", "r", "{}");
    visit("workflows/w");
    sees("“all” at index 1");
    browser.click("It took effect…");
    browser.confirm("Record as applied");
    seesExactly(".heading .badge", "Completed");
    sees("This workflow took");
    browser.click("all");
    sees("root resolved");

    assertThat(page()).contains("resolved the item at index 1");
  }

  @Test
  void aRunningGroupNamesAToolThatHasNotAnswered() throws Exception {
    var replies = new LinkedHashMap<String, CompletableFuture<Reply>>();
    for (String name : "a b c d e f g h".split(" ", -1)) {
      var reply = new CompletableFuture<Reply>();
      replies.put(name, reply);
      tool(name, "write", ", 'timeout': '4m'", _ -> reply.join());
    }
    runbook("r", together(replies.keySet().toArray(String[]::new)));
    workflows.submit("w", "r", json("{}"));
    visit("workflows/w");
    sees("waiting for the tool “a”");
    long began = System.nanoTime();

    replies.forEach(
        (name, reply) -> {
          sees("waiting for the tool “" + name + "”");
          reply.complete(OK);
        });

    // The stream alone tells of each of the seven changes after 15 s.
    assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(Duration.ofSeconds(90));
  }

  @Test
  void aPoolWithNoWorkerIsNamed() throws Exception {
    send(at("pools", "site").put(json("{}")));
    tool("logs", "read", ", 'pool': 'site'", _ -> OK);
    runbook("r", "{'id': 'look', 'tool': 'logs'}");
    workflows.submit("w", "r", json("{}"));
    visit("cluster");
    sees("Pools");

    assertThat(page()).contains("The cluster needs attention", namespace + "/site");
    visit("workflows/w");
    sees("has no worker", "tool “logs”", "pool “site”");
  }

  @Test
  void aWriteToolShowsNoLimitThatOnlyGuessesKeep() throws Exception {
    tool("page", "write", _ -> UNKNOWN);
    runbook("r", "{'id': 'wake', 'tool': 'page', 'on_doubt': 'continue'}");
    var runs = new AtomicInteger();
    Browser.soon()
        .until(
            () -> {
              run("w" + runs.incrementAndGet(), "r", "{}");
              return send(at("statistics")).at("/tools/0").has("found_concurrency");
            });
    visit("tools");

    assertThat(browser.find("td.limits").getText()).doesNotContain("open");
  }

  @Test
  void everyFailedMemberIsNamed() throws Exception {
    tool("a", "write", _ -> REFUSED);
    tool("b", "write", _ -> REFUSED);
    runbook("r", together("a", "b"));
    runToTheEnd();
    visit("workflows/w");
    sees("Resume…");

    assertThat(page()).contains("Steps “a”, “b” failed");
  }

  @Test
  void aWorkflowThatHasBeenResumedDoesNotAskForThatAgain() throws Exception {
    tool("a", "write", _ -> REFUSED);
    runbook("r", "{'id': 'a', 'tool': 'a'}");
    runToTheEnd();
    visit("workflows/w");
    browser.click("Resume…");
    browser.confirm("Resume");
    sees("Resumed from");
    browser.open("about:blank");
    visit("workflows/w");
    sees("Step “a” failed", "It has been resumed as w:r1");

    assertThat(page()).doesNotContain("resume it", "Resume…");
  }

  @Test
  void aNamespacesAdminIsNotOfferedToReleaseTheClustersHold() throws Exception {
    send(at("hold").put(json("{}")));
    String token =
        send(at("tokens").post(json("{'name': 'boss', 'role': 'admin'}"))).path("token").asText();
    browser.click("Sign out");
    signIn(token);
    sees("are held");

    assertThat(browser.find(".holds button").isEnabled()).isFalse();
  }

  @Test
  void largeTextOnAPhoneScrollsNoPageSideways() throws Exception {
    openGroup();
    browser.resize(360);
    browser.evaluate("document.documentElement.style.fontSize = '200%'");

    assertThat(browser.evaluate("document.documentElement.scrollWidth <= innerWidth"))
        .hasToString("true");
  }

  /** Each member has the name of its tool. */
  private static String together(String... tools) {
    return Stream.of(tools)
        .map("{'id': '%1$s', 'tool': '%1$s'}"::formatted)
        .collect(joining(",", "{'together': [", "]}"));
  }

  private JsonNode runToTheEnd() throws InterruptedException {
    workflows.submit("w", "r", json("{}"));
    return awaitState(state -> state.has("ended_at"));
  }

  private JsonNode awaitState(Predicate<JsonNode> reached) {
    return awaitState("w", reached);
  }

  private JsonNode awaitState(String id, Predicate<JsonNode> reached) {
    return Browser.soon().until(() -> workflows.get(id), reached);
  }

  private static boolean isHalted(JsonNode state) {
    return state.path("in_doubt").has("halted");
  }

  private String page() {
    return browser.find("body").getText();
  }

  private static double millis(String shown) {
    return Double.parseDouble(shown.replaceAll("[^0-9.].*", ""))
        * (shown.endsWith("ms") ? 1 : 1000);
  }

  private static Reply slowly(String args) {
    Uninterruptibles.sleepUninterruptibly(CALL);
    return OK;
  }
}
