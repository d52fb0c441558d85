package dev.forkline.e2e.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.client.Request;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** What someone on call does. */
class OnCallTest extends Stage {
  private static final String ASK = "{'id': 'ask', 'approval': {'message': 'Restart cart?'}}";
  private static final String SKIP = "{'id': 'skip', 'if': 'false', 'wait': '1s'}";
  private static final String PAGE = "{'id': 'wake', 'tool': 'page', 'args': {'rota': 'payments'}}";
  private static final String STATUS = ".heading .badge";

  private final AtomicInteger pages = new AtomicInteger();

  /** The first page gets this status, and later ones succeed. */
  private void paging(int first) throws Exception {
    tool("page", "write", _ -> new Reply(pages.incrementAndGet() == 1 ? first : 200, "{}"));
    runbook("wake", PAGE);
  }

  @Test
  void thoseThatNeedAPersonComeFirstAndFiltersNarrowTheList() throws Exception {
    runbook("ask", ASK);
    runbook("quick", SKIP);
    run("older", "ask", "{}");
    run("newer", "quick", "{}");

    seesExactly("td.name", "older", "newer");
    sees("Needs a person (1)", "Restart cart?");
    browser.click("Completed");
    seesExactly("td.name", "newer");
    browser.click("ask");
    sees("No workflow fits these filters");
    browser.click("Any status");
    browser.click("Last hour");
    seesExactly("td.name", "older");
    visit("workflows?last=between&until=2001-01-01T00:00:00Z");
    sees("No workflow fits these filters");
    browser.click("default");
    sees("No workflows yet");
  }

  @Test
  void aDiscardedCallIsNotAlsoCountedAsCommitted() throws Exception {
    var calls = new AtomicInteger();
    tool(
        "logs",
        "read",
        _ -> {
          LockSupport.parkNanos(calls.incrementAndGet() % 25 == 0 ? 1_000_000_000 : 0);
          return new Reply(200, "{}");
        });
    runbook("look", "{'id': 'look', 'tool': 'logs'}");
    int runs = 0;
    while (calls.get() == runs) { // Until a slow call has been hedged.
      run("w" + runs++, "look", "{}");
    }

    visit("runbooks");

    sees("Committed calls\n" + runs + "\n", "Discarded calls\n" + (calls.get() - runs) + "\n");
  }

  @Test
  void longListIsPagedAndARefreshKeepsTheKeyboardsPlace() throws Exception {
    runbook("quick", SKIP);
    for (int i = 0; i < 50; i++) {
      run("w" + i, "quick", "{}");
    }
    sees("w49");
    browser.find("[data-key=w20] a").sendKeys("");

    run("latest", "quick", "{}");

    sees("latest");
    assertThat(browser.focused().getText()).isEqualTo("w20");
    browser.click("Next page →");
    seesExactly("td.name", "w0");
  }

  @Test
  void oneApprovalIsGivenByKeyboardAndTheNextIsRefused() throws Exception {
    runbook("twice", ASK, "{'id': 'again', 'approval': {'message': 'And the database?'}}");
    run("inc:1", "twice", "{}");

    browser.press("/", "inc:1", Keys.ENTER);
    sees("Step “ask” needs approval");
    browser.press(Keys.TAB.toString().repeat(5));
    assertThat(browser.focused().getText()).isEqualTo("Approve…");
    browser.press(Keys.ENTER, "a/b", Keys.ENTER);
    sees("Step “again” needs approval", "And the database?");
    seesExactly("dialog");
    browser.click("Refuse…");
    browser.confirm("Refuse");

    sees("Step “again” failed");
    assertThat(workflows.get("inc:1").at("/steps/0/output/comment").asText()).isEqualTo("a/b");
  }

  @Test
  void dialogThatWasLeftOpenCannotApproveALaterStep() throws Exception {
    runbook("twice", ASK, "{'id': 'again', 'approval': {'message': 'And the database?'}}");
    run("w", "twice", "{}");
    visit("workflows/w");
    browser.click("Approve…");

    workflows.decide("w", "ask", true, "a colleague was quicker");
    sees("Step “again” needs approval");
    browser.click("Approve");
    assertThat(browser.find("dialog .failure").getText())
        .contains("root approved it at", "a colleague was quicker");
    assertThat(workflows.get("w").at("/waiting/step").asText()).isEqualTo("again");
  }

  @Test
  void doubtIsResolvedWithAnExactOutputAfterABadOneIsTurnedDown() throws Exception {
    paging(502);
    run("w", "wake", "{}");
    visit("workflows/w");

    browser.click("It took effect…");
    browser.fill("textarea", "1, \"force\": true");
    browser.click("Record as applied");
    assertThat(browser.find("dialog .failure").getText()).contains("JSON");
    browser.fill("textarea", "{\"incident\": 9223372036854775807}");
    browser.confirm("Record as applied");

    sees("Resolved", "9223372036854775807");
    assertThat(workflows.await("w").at("/steps/0/output/incident").asLong())
        .isEqualTo(Long.MAX_VALUE);
    assertThat(pages).hasValue(1);
  }

  @Test
  void writeThatDidNotTakeEffectIsSentAgain() throws Exception {
    paging(502);
    run("w", "wake", "{}");
    visit("workflows/w");

    sees("The tool “page” was sent", "payments");
    browser.click("It did not…");
    browser.confirm("Send again");

    seesExactly(STATUS, "Completed");
    assertThat(pages).hasValue(2);
  }

  @Test
  void writeIsSentAgainUnderANewKey() throws Exception {
    paging(502);
    run("w", "wake", "{}");
    visit("workflows/w");

    browser.click("It did not…");
    browser.find("dialog label.choice").click();
    browser.confirm("Send again");

    seesExactly(STATUS, "Completed");
    assertThat(workflows.await("w").at("/steps/0/resolved/new_key").asBoolean()).isTrue();
  }

  @Test
  void cancelledDoubtIsSettledWithoutSendingAgain() throws Exception {
    paging(502);
    run("w", "wake", "{}");
    visit("workflows/w");

    browser.click("Cancel…");
    browser.confirm("Cancel workflow");
    sees("root has cancelled the workflow");
    browser.click("It did not…");
    browser.confirm("Record as not applied");

    seesExactly(STATUS, "Cancelled");
    assertThat(pages).hasValue(1);
  }

  @Test
  void failedWorkflowIsResumedUnderANewId() throws Exception {
    paging(403);
    run("w", "wake", "{}");
    visit("workflows/w");

    browser.click("Resume…");
    browser.confirm("Resume");

    seesExactly("h1", "w:r1");
    seesExactly(STATUS, "Completed");
  }

  @Test
  void ofTwoHeldWritesOneIsCancelledAndTheOtherReleased() throws Exception {
    paging(200);
    visit("tools");
    browser.click("Hold writes… (tool page)");
    browser.fill("dialog input", "provider is down");
    browser.confirm("Hold writes");
    run("unwanted", "wake", "{}");
    run("wanted", "wake", "{}");

    visit("workflows/unwanted");
    sees("The write of step “wake” is held", "provider is down");
    browser.click("Cancel…");
    browser.confirm("Cancel workflow");
    sees("Cancelled by root");
    assertThat(pages).hasValue(0);
    visit("workflows/wanted");
    seesExactly(STATUS, "Write held");
    browser.click("Release…");
    browser.confirm("Release writes");

    seesExactly(STATUS, "Completed");
    assertThat(pages).hasValue(1);
  }

  @Test
  void dialogThatWasLeftOpenCannotLiftALaterHold() throws Exception {
    paging(200);
    send(at("hold").put(json("{'reason': 'first'}")));
    visit("workflows");
    browser.click("Release…");
    send(at("hold").delete());
    send(at("hold").put(json("{'reason': 'second'}")));

    browser.click("Release writes");

    sees("Look at that hold first");
    assertThat(send(at("controls")).at("/holds/0/reason").asText()).isEqualTo("second");
  }

  @Test
  void stoppingAndAllowingGuessingKeepsTheBudget() throws Exception {
    runbook("quick", SKIP);
    send(at("runbooks", "quick", "guessing").put(json("{'budget': 0.5}")));
    visit("runbooks");

    browser.click("Stop guessing… (runbook quick)");
    browser.confirm("Stop guessing");
    seesExactly("td .badge", "Guessing off");
    assertThat(send(at("controls")).at("/guessing/0/enabled").asBoolean(true)).isFalse();
    browser.click("Allow guessing… (runbook quick)");
    browser.confirm("Allow guessing");

    seesExactly("td .badge", "Budget 0.5");
  }

  @Test
  void readerCannotDecideAndIsSignedOutOnceRevoked() throws Exception {
    runbook("ask", ASK);
    run("w", "ask", "{}");
    String token =
        send(at("tokens").post(json("{'name': 'viewer', 'role': 'read'}"))).path("token").asText();
    browser.click("Sign out");
    signIn("not the token ✗");
    sees("does not know that token");
    signIn(token);

    sees("viewer (read)");
    visit("cluster");
    sees("Your token may not see this");
    visit("workflows/nobody");
    sees("Not found");
    visit("workflows/w");
    sees("This needs the role approve");
    seesExactly("main button:enabled");
    send(at("tokens", "viewer").delete());

    sees("Sign in to Forkline", "no longer valid");
  }

  @Test
  void clusterPageOpensWithoutAQuorum() throws Exception {
    browser.click("Sign out");
    cluster.coordinators().get(1).kill();
    cluster.coordinators().get(2).kill();
    try {
      Browser.soon().until(() -> !send(Request.to("cluster")).path("metadata").has("leader"));
      // A node goes on trusting its copy of the catalog for a few seconds.
      String ask =
          "fetch('/v1/namespaces', {headers: {Authorization: 'Bearer %s'}})"
              .formatted(cluster.token());
      Browser.soon().until(() -> browser.evaluate(ask + ".then(got => got.status)").equals(503L));
      visit("cluster");
      signIn(cluster.token());

      sees(
          "c1 does not answer",
          "c2 does not answer",
          "3 shards without a leader",
          "unknown while a shard has no leader");
    } finally {
      cluster.up();
    }
  }

  @Test
  void lostCoordinatorIsNamedAndAPageThatLostItsOwnCatchesUp() throws Exception {
    runbook("ask", SKIP, ASK);
    run("w", "ask", "{}");
    visit("cluster");
    sees("3 of 3", "w0", "free of");
    cluster.coordinators().get(2).kill();
    sees("c2 does not answer", "Unreachable", "Workflows still run");
    sees("console at " + URI.create(cluster.coordinators().getFirst().api()).getAuthority());
    browser.shootWhole("cluster");
    visit("runbooks");
    sees("They lack the counts of c2");
    cluster.up();
    visit("workflows/w");
    sees("Step “ask” needs approval");

    cluster.coordinators().get(0).kill();
    sees("Not up to date");
    cluster.up();
    workflows.decide("w", "ask", true, "meanwhile");

    seesExactly(STATUS, "Completed");
    seesExactly("summary strong", "skip", "ask");
    seesExactly(".callout");
  }
}
