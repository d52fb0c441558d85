package dev.forkline.e2e.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Command;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** An engineer finds, reads and starts runbooks with nothing but the console. */
class NoTerminalTest extends Stage {
  private static final String MARKUP = "<img id=planted src=x onerror=alert(1)>";
  private static final String IDS = "td.name > a";
  private static final String RESTART =
      """
      {'description': 'Restarts the pods of a service, once its owner is known. REMARK',
       'inputs': {
         'service': {'type': 'string', 'description': 'As the catalogue names it.'},
         'env': {'type': 'string', 'enum': ['prod', 'staging'], 'default': 'prod'},
         'build': {'type': 'integer', 'default': 0},
         'ask': {'type': 'boolean', 'default': false, 'description': 'Wait for an approval.'},
         'pods': {'type': 'list', 'default': null}},
       'labels': {'service': '${{ input.service }}', 'env': '${{ input.env }}'},
       'steps': [
         {'id': 'owner', 'tool': 'catalogue', 'args': {'service': '${{ input.service }}'}},
         {'id': 'rota', 'tool': 'catalogue', 'args': {'team': '${{ steps.owner.team }}'}},
         {'id': 'sure', 'if': 'input.ask', 'approval': {'message': 'Restart it?'}},
         {'id': 'restart', 'tool': 'restart', 'args': '${{ input }}'},
         {'id': 'check', 'tool': 'catalogue'}]}
      """;

  private final List<String> restarts = new CopyOnWriteArrayList<>();

  @BeforeEach
  void define() throws Exception {
    tool(
        "catalogue",
        "read",
        _ -> {
          LockSupport.parkNanos(60_000_000);
          return new Reply(200, "{\"team\": \"shop\"}");
        });
    tool(
        "restart",
        "write",
        args -> {
          restarts.add(args);
          return new Reply(args.contains("broken") && restarts.size() == 1 ? 403 : 200, "{}");
        });
    apply("");
  }

  private void apply(String remark) throws Exception {
    send(at("runbooks", "restart-pods").put(json(RESTART.replace("REMARK", remark))));
  }

  private void runFor(String id, String input) throws Exception {
    run(id, "restart-pods", json(input).toString());
  }

  @Test
  void aRunbookIsTriedAndThenStartedFromItsFormWithExactlyWhatWasTyped() throws Exception {
    browser.click("Start a workflow…");
    browser.click("restart-pods");
    browser.click("Start…");
    assertThat(browser.focused().getDomAttribute("name")).isEqualTo("input.service");
    browser.fill("[name='input.service']", "shop/cart");
    browser.click("staging");
    browser.fill("[name='input.build']", "9007199254740993");
    browser.fill("[name='input.pods']", "[“a”]");
    browser.fill("[name=labels]", "input=INC-7");
    browser.click("Dry run…");
    sees("The input “pods” is not JSON. Use straight double quotes");
    browser.shootWhole("form");
    browser.fill("[name='input.pods']", "[\"a\"]");
    browser.click("Dry run…");
    browser.confirm("Start dry run");
    seesExactly(".heading .badge", "Dry run");
    assertThat(restarts).isEmpty();

    browser.click("Start another…");
    browser.click("Start…");
    sees("It may write to “restart”.");
    browser.shootWhole("start");
    browser.confirm("Start workflow");
    seesExactly(".heading .badge", "Completed");
    seesExactly(".chip", "env=staging", "input=INC-7", "service=shop/cart");
    sees("restart-pods, version 1");
    assertThat(restarts)
        .containsExactly(
            json("{'ask': false, 'build': 9007199254740993, 'env': 'staging', 'pods': ['a'], 'service': 'shop/cart'}")
                .toString());
    browser.click("← Workflows");
    seesExactly("td.status", "Completed", "Dry run");
  }

  @Test
  void aRunbooksPageAndItsWorkflowShowItsBlocksWrittenOut() throws Exception {
    send(
        at("runbooks", "twice")
            .put(
                json(
                    "{'steps': [{'id': 'try', 'repeat': 3, 'while': 'index < 2', 'steps': [{'id': 'it', 'include': 'restart-pods', 'args': {'service': 'cart'}}]}]}")));
    run("both", "twice", "{}");

    visit("runbooks/twice");
    sees("include: restart-pods", "try.2.it.check");
    visit("workflows/both");
    seesExactly(".heading .badge", "Completed");
    sees("try.1.it.check");
    assertThat(restarts).hasSize(2);
  }

  @Test
  void aStartWhoseAnswerIsLostCannotBeLeftMeanwhileAndIsSafeToRepeat() throws Exception {
    visit("start/restart-pods");
    browser.fill("[name='input.service']", "cart");
    browser.evaluate(
        """
        (real => {
          window.fetch = async (url, request) => {
            const answer = await real(url, request);
            if (request.method !== 'PUT') return answer;
            window.fetch = real;
            return new Promise((_, reject) => { window.loseAnswer = reject; });
          };
          return true;
        })(window.fetch)
        """);
    browser.click("Start…");
    browser.click("Start workflow");
    seesExactly("dialog button:disabled", "Go back", "Start workflow");
    browser.press(Keys.ESCAPE, Keys.ESCAPE);
    Browser.soon().until(() -> browser.evaluate("!loseAnswer()").equals(true));
    sees("It may have taken effect all the same");
    browser.confirm("Start workflow");

    seesExactly(".heading .badge", "Completed");
    assertThat(restarts).hasSize(1);
  }

  @Test
  void aServicesNameFindsItsWorkflowsAndTheFiltersOutliveAVisit() throws Exception {
    String alert = "restart-pods.3f9a6c01d2e47b58.20270108T030412Z";
    runFor(alert, "{'service': 'cart', 'ask': true}");
    runFor("staged", "{'service': 'cart', 'env': 'staging'}");
    runFor("other", "{'service': '%s'}".formatted(MARKUP));
    sees(MARKUP);
    assertThat(browser.texts("#planted")).isEmpty();

    assertThat(workflows.find(Map.of("service", MARKUP, "env", "prod"), 10))
        .map(row -> row.path("id").asText())
        .containsExactly("other");

    browser.press("/", "cart", Keys.ENTER);
    seesExactly(IDS, alert, "staged");
    browser.shootWhole("found");
    browser.fill("#label", "env=staging" + Keys.ENTER);
    seesExactly(IDS, "staged");
    browser.click("env=staging");
    seesExactly(IDS, alert, "staged");
    browser.click("Needs approval");
    seesExactly(IDS, alert);
    browser.click(alert);
    sees("needs approval", "Serial");
    browser.shootWhole("alert");
    browser.click("← Workflows");
    seesExactly(".chosen", "service=cart");
    seesExactly(IDS, alert);
    browser.fill("[role=search] input", "nobody" + Keys.ENTER);
    sees("Nothing was found");
  }

  @Test
  void aRunbooksPageHasItsTextTimesGuessesAdviceAndOlderVersions() throws Exception {
    apply(MARKUP);
    for (int i = 0; i < 8; i++) {
      runFor("w" + i, "{'service': 'cart'}");
    }
    visit("runbooks");
    browser.click("restart-pods");
    sees(MARKUP, "- id: owner", "check cannot start before the write restart");
    Browser.soon()
        .untilAsserted(
            () ->
                assertThat(browser.find("[data-key=owner]").getText())
                    .containsPattern("(?s)\\d m?s.*\\d%.*from \\d+ results"));
    assertThat(browser.texts("#planted")).isEmpty();
    browser.shootWhole("runbook");

    browser.click("1");
    browser.click("Start this version…");
    browser.fill("[name='input.service']", "cart");
    browser.click("Start…");
    browser.confirm("Start workflow");
    sees("restart-pods, version 1");
  }

  @Test
  void aFailedWorkflowNamesItsResume() throws Exception {
    runFor("w", "{'service': 'broken'}");
    visit("workflows/w");
    sees("Resume…");
    workflows.resume("w");
    sees("It has been resumed as");
    seesExactly(".callout .badge", "Completed");
    browser.shootWhole("resumed");
    browser.click("w:r1");
    seesExactly("h1", "w:r1");
  }

  @Test
  void routesShowWhichAlertsStartARunbookAndWhoseItIs() throws Exception {
    String documents =
        """
        {'owner': '<b>cart</b>', 'documents': [
          {'kind': 'runbook', 'name': 'routed', 'steps': [{'id': 'a', 'wait': '1s'}]},
          {'kind': 'route', 'name': 'crash-loops', 'runbook': 'routed', 'matchers': ['alertname=~Kube.*']}]}""";
    send(at("apply").post(json(documents)));

    visit("runbooks");
    sees("Routes", "crash-loops", "<b>cart</b>");
    browser.shootWhole("routes");
    browser.click("routed");
    sees("Owner", "Route crash-loops", "alertname=~Kube.*");
    browser.shootWhole("routed-runbook");
  }

  @Test
  void aPoolWithoutWorkersSaysWhatThatMeans() throws Exception {
    send(at("pools", "acme").put(json("{}")));
    for (String page : List.of("cluster", "tools")) {
      visit(page);
      sees("acme", "No worker", "Its tools' calls wait");
    }
    browser.shootWhole("pools");
  }

  @Test
  void aPoolShowsItsWorkerForAsLongAsThatIsLinked(@TempDir Path site) throws Exception {
    Files.writeString(
        site.resolve("token"), send(at("pools", "dc1").put(json("{}"))).path("token").asText());
    Path config =
        Files.writeString(
            site.resolve("worker.yaml"),
            "{role: worker, id: rack-7, connect: ['%s'], token_file: token}"
                .formatted(cluster.coordinators().getLast().api()));
    Process worker =
        new ProcessBuilder(Command.LAUNCHER.toString(), "node", config.toString())
            .redirectErrorStream(true)
            .redirectOutput(site.resolve("log").toFile())
            .start();
    try {
      for (String page : List.of("cluster", "tools")) {
        visit(page);
        sees("dc1", "1 worker", "rack-7");
      }
      browser.shootWhole("linked-pool");
    } finally {
      worker.destroyForcibly().waitFor();
    }
    sees("dc1", "No worker");
  }
}
