package dev.forkline.e2e.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Reply;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class SeveralDoubtsTest extends Stage {
  @Test
  void eachItemInDoubtIsResolvedByItselfInTheConsoleOrOnTheCommandLine() throws Exception {
    var sent = new CopyOnWriteArrayList<String>();
    tool(
        "restart",
        "write",
        args -> {
          boolean again = sent.contains(args);
          sent.add(args);
          return new Reply(again ? 200 : 502, "1");
        });
    runbook(
        "all",
        "{'id': 's', 'tool': 'restart', 'for_each': ['ant', 'bee', 'cat', 'dog'], 'at_once': 4, 'args': {'pod': '${{ item }}'}}");
    run("w", "all", "{}");
    visit("workflows/w");
    sees(
        "“s” at index 0 take effect",
        "“s” at index 1 take effect",
        "“s” at index 2 take effect",
        "\"ant\"",
        "\"bee\"",
        "\"cat\"");

    sees("at index 3 take effect");
    workflows.resolveApplied("w", workflows.get("w").at("/doubts/3"), json("4"));
    assertThat(cluster.forkline("get", "w", "-n", namespace).printed())
        .contains("3 writes are in doubt", "--step s --index 2 --attempt 1", "\"cat\"");
    assertThat(
            cluster.forkline("resolve", "w", "-n", namespace, "--step", "s", "--applied").printed())
        .contains("Say which write");
    cluster
        .forkline(
            "resolve", "w", "-n", namespace, "--step=s", "--index=2", "--applied", "--output=3")
        .exits(0);

    browser.click("It did not…");
    browser.confirm("Send again");
    Browser.soon()
        .untilAsserted(
            () ->
                assertThat(browser.find("body").getText())
                    .doesNotContain("at index 0 take effect", "at index 2 take effect"));
    browser.click("It took effect…");
    browser.fill("textarea", "2");
    browser.confirm("Record as applied");

    assertThat(workflows.watch("w", _ -> true).at("/steps/0/output")).hasToString("[1,2,3,4]");
    assertThat(sent).hasSize(5).last().asString().contains("ant");
  }

  @Test
  void aDoubtThatHoldsAKeyIsResolvedWhileItsSenderWaitsForSomethingElse() throws Exception {
    tool("page", "write", _ -> new Reply(502, "1"));
    runbook(
        "wakes",
        "{'id': 'wake', 'tool': 'page', 'args': {'who': 'ann'}, 'on_doubt': 'continue', 'idempotency_key': 'k', 'idempotency_window': '1h'}",
        "{'id': 'ask', 'approval': {'message': 'Go on?'}}");
    run("w", "wakes", "{}");
    visit("workflows/w");

    sees("needs approval", "“wake” take effect", "\"ann\"", "has carried on");
    assertThat(cluster.forkline("get", "w", "-n", namespace).printed())
        .contains("needs approval: Go on?", "--step wake --attempt 1 --not-applied", "\"ann\"");

    browser.click("It did not…");
    browser.confirm("Record as not applied");
    Browser.soon()
        .untilAsserted(
            () -> assertThat(browser.find("body").getText()).doesNotContain("take effect?"));
    assertThat(workflows.get("w").path("status").asText()).isEqualTo("waiting");
  }
}
