package dev.forkline.e2e.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** How users' values are shown: as text, exactly, and only once they are committed. */
class ValuesTest extends Stage {
  private static final String MARKUP = "<img id=planted src=x onerror=alert(1)></pre><script>";
  private static final String HOSTILE =
      MARKUP + "\"output\":{\\ '&amp; " + Character.toString(0x202E) + "W".repeat(400);
  private static final String ECHO = "{'id': 'look', 'tool': 'echo', 'args': '${{ input }}'}";

  @Test
  void hostileTextStaysTextInEveryFieldAndFitsANarrowScreen() throws Exception {
    String longName = "W".repeat(63);
    String longStep = "M".repeat(63);
    String input =
        JsonNodeFactory.instance.objectNode().put(HOSTILE, 1).put("text", HOSTILE).toString();
    tool("echo", "read", args -> new Reply(200, args));
    tool("broken", "read", _ -> new Reply(400, HOSTILE));
    tool(longName, "write", _ -> new Reply(502, HOSTILE));
    runbook(
        longName,
        ECHO,
        "{'id': '%s', 'approval': {'message': '${{ input.text }}'}}".formatted(longStep),
        "{'id': 'act', 'tool': '%s', 'args': '${{ input }}'}".formatted(longName),
        "{'id': 'fail', 'tool': 'broken'}");
    String id = "W".repeat(200);
    run(id, longName, input);
    browser.resize(360);

    staysText("td.wide");
    visit("workflows/" + id);
    staysText(".callout blockquote");
    sees("\\u202eWWW");
    browser.click("Approve…");
    staysText("dialog blockquote");
    browser.fill("dialog input", MARKUP);
    browser.confirm("Approve");
    sees("take effect?");
    staysText(".callout blockquote");
    visit("workflows");
    staysText("td.wide");
    visit("workflows/" + id);
    browser.click("It took effect…");
    browser.fill("textarea", '"' + MARKUP + '"');
    browser.confirm("Record as applied");
    sees("Step “fail” failed");
    for (String step : List.of("look", longStep, "act")) {
      browser.click(step);
    }
    for (int step = 1; step <= 4; step++) {
      staysText(".steps li:nth-child(%d) .contents".formatted(step));
    }
    staysText(".callout blockquote");
    staysText(".columns > .stack pre");

    visit("runbooks");
    browser.click("Hold writes… (runbook %s)".formatted(longName));
    browser.fill("dialog input", MARKUP + longName);
    browser.confirm("Hold writes");
    staysText(".holds");
    for (String page : List.of("tools", "cluster")) {
      visit(page);
      browser.find("td.name");
      staysText(".holds");
    }
    visit("workflows?runbook=" + URLEncoder.encode(MARKUP, StandardCharsets.UTF_8));
    sees("Refused");
    staysText("#runbook");
    assertThat(
            browser.evaluate(
                "performance.getEntriesByType('resource').every(r => r.name.startsWith(origin))"))
        .isEqualTo(true);
  }

  private void staysText(String css) {
    Browser.soon().untilAsserted(() -> assertThat(browser.find(css).getText()).contains(MARKUP));
    assertThat(browser.texts("#planted, body script")).isEmpty();
    assertThat(browser.evaluate("document.documentElement.scrollWidth <= innerWidth"))
        .as("the page fits the screen")
        .isEqualTo(true);
  }

  @Test
  void integersOfSixtyFourBitsAreShownExactly() throws Exception {
    tool("echo", "read", args -> new Reply(200, args));
    runbook("look", ECHO);
    run("w", "look", "{\"b\": -9223372036854775807, \"1\": [9007199254740993, \"7\", {}]}");

    visit("workflows/w");

    seesExactly(
        "pre",
        """
        {
          "1": [
            9007199254740993,
            "7",
            {}
          ],
          "b": -9223372036854775807
        }\
        """);
  }

  @Test
  void outputOfFourMebibytesIsCutOnThePageAndWholeInTheDownload() throws Exception {
    String output = "[" + "7,".repeat(2 * 1024 * 1024 - 16) + "9007199254740993]";
    tool("dump", "read", _ -> new Reply(200, output));
    runbook("dump", "{'id': 'all', 'tool': 'dump'}");
    run("w", "dump", "{}");

    visit("workflows/w");
    browser.click("all");
    sees("The first 20,000 of 4,194,290 characters");
    browser.click("Download all");

    assertThat((Long) browser.evaluate("document.body.textContent.length")).isLessThan(100_000);
    Browser.soon()
        .untilAsserted(() -> assertThat(downloads.resolve("all-output.json")).hasContent(output));
  }

  @Test
  void refutedGuessIsNeverShownAndItsCallIsDrawnOnceTheWorkflowHasEnded() throws Exception {
    var owner = new AtomicReference<>(CompletableFuture.completedFuture("alice"));
    var asked = new CopyOnWriteArrayList<String>();
    tool(
        "owner",
        "read",
        _ -> {
          LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
          return new Reply(200, "{\"name\": \"%s\"}".formatted(owner.get().join()));
        });
    tool(
        "phone",
        "read",
        args -> {
          asked.add(args);
          LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
          return new Reply(200, args);
        });
    runbook(
        "find",
        "{'id': 'who', 'tool': 'owner'}",
        "{'id': 'number', 'tool': 'phone', 'args': {'of': '${{ steps.who.name }}'}}");
    for (int i = 0; i < 30; i++) {
      run("lesson" + i, "find", "{}");
    }
    visit("workflows/lesson29");
    browser.find(".lane .guessed");
    owner.set(new CompletableFuture<>());
    asked.clear();

    workflows.submit("w", "find", json("{}"));
    Browser.soon().until(() -> asked.toString().contains("alice"));
    visit("workflows/w");
    sees("Step “who” is waiting for the tool “owner”");
    assertThat((String) browser.evaluate("document.body.outerHTML")).doesNotContain("alice");
    owner.get().complete("bob");

    sees("1 call discarded", "1 discarded (refuted by who)", "bob");
    browser.shoot("refuted");
    browser.find(".lane .discarded");
    browser.click("number");
    sees("Arguments");
    assertThat((String) browser.evaluate("document.body.outerHTML")).doesNotContain("alice");
    visit("tools");
    Browser.soon().until(() -> browser.find("[data-key=phone]").getText().contains("1 discarded"));
  }

  @Test
  void theTimelineMarksSharedAndPreparedCalls() throws Exception {
    var asked = new CopyOnWriteArrayList<String>();
    Function<String, Reply> slowEcho =
        args -> {
          LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
          asked.add(args);
          return new Reply(200, args);
        };
    tool("own", "read", slowEcho);
    tool("common", "read", ", 'share_for': '1m'", slowEcho);
    tool("page", "write", slowEcho);
    String steps =
        """
        {'id': 'early', 'tool': 'own', 'args': {'of': '${{ input.of }}'}},
        {'id': 'wake', 'tool': 'page'}""";
    send(at("runbooks", "warned").put(json("{'prepare': true, 'steps': [" + steps + "]}")));
    runbook("same", "{'id': 'load', 'tool': 'common'}", "{'id': 'wake', 'tool': 'page'}");

    send(
        at("workflows", "w", "preparation")
            .put(json("{'runbook': 'warned', 'input': {'of': 'cart'}}")));
    Browser.soon().until(() -> asked.toString().contains("cart"));
    run("w", "warned", "{\"of\": \"cart\"}");
    visit("workflows/w");
    browser.find(".lane .prepared.early");
    sees(" ahead");
    browser.shoot("prepared");

    run("first", "same", "{}");
    run("second", "same", "{}");
    visit("workflows/second");
    browser.find(".lane .shared");
    browser.shoot("shared");
  }
}
