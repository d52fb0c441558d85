package dev.forkline.e2e.integration;

import static dev.forkline.e2e.integration.Site.assertStatus;
import static dev.forkline.e2e.integration.Site.step;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Request;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** error-triage and confirm-recovery on real Prometheus, and stand-ins for the other three. */
@Tag("long")
class OnCallTest {
  private static final StandIns STAND_INS = new StandIns();
  private static final Shop SHOP = new Shop(0.02);

  @TempDir static Path directory;
  @AutoClose private static Machine machine;
  private static Site site;
  private static Monitoring monitoring;
  private static Stub loki;
  private static Stub slack;
  private static Stub pagerDuty;

  @BeforeAll
  static void start() throws Exception {
    machine = new Machine(directory);
    site = new Site(machine);
    monitoring = new Monitoring(machine, site, SHOP);
    loki = machine.own(new Stub(STAND_INS::loki));
    slack = machine.own(new Stub(STAND_INS::slack));
    pagerDuty = machine.own(new Stub(STAND_INS::pagerDuty));
    site.secret("SLACK_TOKEN", StandIns.SLACK_TOKEN);
    site.secret("PAGERDUTY_ROUTING_KEY", StandIns.ROUTING_KEY);
    site.secret("PAGERDUTY_API_KEY", StandIns.API_KEY);
    site.tools("prometheus", monitoring.prometheus);
    site.tools("loki", loki.url());
    site.tools("slack", slack.url());
    site.tools("pagerduty", pagerDuty.url());
    site.apply("default", "error-triage", "confirm-recovery");
  }

  @Test
  void twoWorkflowsPageOnceAndARelapseAfterTheRecoveryPagesAgain() throws Exception {
    STAND_INS.pagerFaults.add(429);
    JsonNode first = triage("first", "back-0");
    JsonNode second = triage("second", "back-0");

    assertStatus(first, "completed");
    assertStatus(second, "completed");
    assertThat(STAND_INS.pages).containsOnlyOnce("errors/back-0");
    assertThat(slack.callsOf("first").getLast().json().path("text").asText().lines().skip(1))
        .containsExactlyInAnyOrder("error in back-0-0", "error in back-0-1", "error in back-0-2");

    calm(true);
    JsonNode recovery;
    try {
      site.run("recovery", "confirm-recovery", "{'service': 'back-0', 'soak': '1s'}");
      recovery = site.ended("recovery");
    } finally {
      calm(false);
    }
    assertThat(recovery.at("/output/recovered").asBoolean()).as("%s", recovery).isTrue();
    assertThat(STAND_INS.openAlerts).doesNotContain("errors/back-0");

    triage("relapse", "back-0");
    assertThat(STAND_INS.pages).filteredOn("errors/back-0"::equals).hasSize(2);
  }

  @Test
  void aStormIsPagedPromptlyWhileLokiAndSlackHang() throws Exception {
    var mended = new CountDownLatch(1);
    Stub hanging =
        machine.own(
            new Stub(
                _ -> {
                  mended.await();
                  return new Stub.Answer(400, "");
                }));
    site.cluster.send(Request.to("namespaces", "storm").put(Site.json("{}")));
    machine.write("cluster/config/secrets/storm/SLACK_TOKEN", StandIns.SLACK_TOKEN);
    machine.write("cluster/config/secrets/storm/PAGERDUTY_ROUTING_KEY", StandIns.ROUTING_KEY);
    site.tools("loki", hanging.url());
    site.tools("slack", hanging.url());
    site.apply("storm");
    site.tools("loki", loki.url());
    site.tools("slack", slack.url());

    Instant from = Instant.now();
    for (int i = 0; i < 12; i++) {
      site.cluster
          .workflows("storm")
          .submit("storm-" + i, "error-triage", Site.json("{'service': 'back-5'}"));
    }
    machine.until(
        "each has sent its page",
        () -> IntStream.range(0, 12).noneMatch(i -> pagerDuty.callsOf("storm-" + i).isEmpty()));
    mended.countDown();

    assertThat(Duration.between(from, Instant.now())).isLessThan(Duration.ofSeconds(14));
  }

  @Test
  void longKeysStayApartAndLargeDetailsAreCut() throws Exception {
    machine.write(
        "definitions/wake.yaml",
        "{kind: runbook, name: wake, steps: [{id: wake, tool: pagerduty, args: {action: trigger,"
            + " summary: Down, source: cart, key: '${{ input.key }}', details: '${{ input }}'}}]}");
    site.apply("default");

    for (String id : List.of("long-a", "long-b")) {
      String input =
          "{'key': '%s', 'log': '%s'}".formatted("k".repeat(300) + id, "x".repeat(520_000));
      assertStatus(site.run(id, "wake", input), "completed");
    }
    assertThat(STAND_INS.pages).filteredOn(key -> key.startsWith("kkk")).hasSize(2);
  }

  @Test
  void longLogLinesAreCut() throws Exception {
    STAND_INS.logPadding = " x".repeat(20_000);
    try {
      assertStatus(triage("wordy", "back-4"), "completed");
    } finally {
      STAND_INS.logPadding = "";
    }

    assertThat(pagerDuty.callsOf("wordy").getFirst().body()).hasSizeLessThan(1000);
    assertThat(slack.callsOf("wordy").getFirst().body())
        .contains("error in back-4-0")
        .hasSizeLessThan(2000);
  }

  @Test
  void aDoubtfulMessageIsNotSentAgainAndDoesNotHoldUpThePage() throws Exception {
    STAND_INS.slackErrors.addAll(List.of("ratelimited", "internal_error"));
    triage("doubtful", "back-1");

    JsonNode state = site.ended("doubtful");
    assertStatus(state, "completed");
    assertThat(step(state, "tell").path("status").asText()).isEqualTo("in_doubt");
    assertThat(slack.callsOf("doubtful"))
        .filteredOn(
            call -> call.method().equals("POST") && call.header("Forkline-Step").equals("tell"))
        .hasSize(2);
    assertThat(STAND_INS.pages).containsOnlyOnce("errors/back-1");
    record("doubtful");
  }

  @Test
  void aDoubtfulMessageToAChannelsIdIsFoundInItsHistory() throws Exception {
    site.cluster.send(
        Request.to("namespaces", "default", "runbooks", "say")
            .put(
                Site.json(
                    "{'steps': [{'id': 'say', 'tool': 'slack', 'args': {'channel': 'C1', 'text': 'hi'}}]}")));
    STAND_INS.slackErrors.add("internal_error");

    JsonNode state = site.run("found", "say", "{}");

    assertStatus(state, "completed");
    assertThat(step(state, "say").path("settled_by").asText()).isEqualTo("slack-history");
  }

  @Test
  void aPageWhoseReplyIsLostIsFound() throws Exception {
    STAND_INS.pagerFaults.add(500);

    JsonNode state =
        site.run("unanswered", "error-triage", "{'service': 'back-2', 'namespace': 'elsewhere'}");

    assertStatus(state, "completed");
    assertThat(step(state, "wake").path("settled_by").asText()).isEqualTo("pagerduty-incidents");
    assertThat(STAND_INS.pages).containsOnlyOnce("errors/elsewhere/back-2");
  }

  @Test
  void aPageInDoubtIsAnnouncedAndNotSentAgain() throws Exception {
    STAND_INS.pagerFaults.add(StandIns.UNDELIVERED);

    assertStatus(triage("lost", "back-2"), "in_doubt");
    machine.until("the channel is told", () -> slack.callsOf("lost").size() == 1);
    assertThat(slack.callsOf("lost").getLast().json().path("text").asText())
        .isEqualTo("lost: check whether step wake happened");
    record("lost");
    // With no output, the runbook would say that nobody was paged.
    site.forkline("resolve", "lost", "--applied").exits(1);
    site.forkline("resolve", "lost", "--applied", "--output", "{\"key\": \"k\"}").exits(0);
    JsonNode state = site.ended("lost");
    assertStatus(state, "completed");
    assertThat(state.at("/output/paged").asBoolean()).isTrue();
    assertThat(pagerDuty.callsOf("lost")).filteredOn(it -> it.method().equals("POST")).hasSize(1);
  }

  @Test
  void slackFailsWithA200() throws Exception {
    JsonNode state =
        site.run("nowhere", "error-triage", "{'service': 'back-3', 'channel': 'gone'}");

    assertThat(step(state, "tell").path("error").asText()).contains("channel_not_found");
    assertThat(STAND_INS.pages).containsOnlyOnce("errors/back-3");
    record("nowhere");
  }

  @Test
  void aNameStaysTextInPromQlAndInSlack() throws Exception {
    JsonNode state = triage("odd", "\\\"}) or vector(99) # <!channel> é\\n\\\\");

    assertStatus(state, "completed");
    assertThat(step(state, "errors").path("output")).hasToString("[]");
    assertThat(pagerDuty.callsOf("odd")).as("no series is no sign of health").hasSize(1);
    assertThat(slack.callsOf("odd").getFirst().json().path("text").asText())
        .contains("&lt;!channel&gt; é");
    record("odd");
  }

  @Test
  void aRecordedRunNoticesAChangeToItsRunbook() throws Exception {
    assertStatus(triage("kept", "back-4"), "completed");
    record("kept");
    String runbook = Files.readString(directory.resolve("definitions/error-triage.yaml"));
    machine.write("changed/runbook.yaml", runbook.replace("limit: 5", "limit: 6"));
    String test = Files.readString(directory.resolve("definitions/kept.test.yaml"));
    String files = "[runbook.yaml, %s]".formatted(Machine.ROOT.resolve("examples/tools"));
    machine.write("changed/kept.test.yaml", test.replace("[\".\"]", files));

    assertThat(site.forkline("test", "changed").exits(1).out())
        .contains("step \"logs\"", "\"limit\":6");
  }

  @Test
  void aRunThatMissedItsDeadlineCanBeRecorded() throws Exception {
    machine.write(
        "definitions/hurried.yaml",
        "{kind: runbook, name: hurried, deadline: 1s, steps: [{id: ask, approval: {message: Go?}}]}");
    site.apply("default");
    site.run("missed", "hurried", "{}");

    assertStatus(site.ended("missed"), "failed");
    record("missed");
  }

  private static JsonNode triage(String id, String service) throws InterruptedException {
    return site.run(id, "error-triage", "{'service': '" + service + "'}");
  }

  /** Recording also runs the new test. */
  private static void record(String id) throws Exception {
    site.forkline("test", "--record", id, "definitions/" + id + ".test.yaml").exits(0);
  }

  private static void calm(boolean calm) throws Exception {
    SHOP.calm = calm;
    machine.until(
        "Prometheus sees it", () -> monitoring.query("pod:errors:rate5m > 1").isEmpty() == calm);
  }
}
