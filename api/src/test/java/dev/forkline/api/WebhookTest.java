package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class WebhookTest {
  private static final Rig RIG = Rig.shared();
  private static final String MONDAY = "2024-01-01T09:00:00.123456789Z";

  private final Client team = RIG.namespace();

  @BeforeEach
  void route() {
    team.put(
            "/runbooks/triage",
            "inputs: {service: {type: string}, note: {type: string, default: none}}\nsteps: [{id: wake, tool: page}]")
        .expect(201);
    team.put("/runbooks/other", "steps: [{id: look, tool: echo}]").expect(201);
    team.put(
            "/alert-routes",
            """
        {'routes': [
          {'match': {'alertname': 'Errors'}, 'runbook': 'triage', 'input': {'service': 'labels.service', 'note': 'annotations.summary'}},
          {'match': {'severity': 'page'}, 'runbook': 'other'}]}
        """)
        .expect(200);
  }

  @AfterEach
  void restoreTheLeader() {
    RIG.leader = _ -> null;
    RIG.catalogIsBehind = false;
    RIG.restore = null;
  }

  @Test
  void aNodeThatMayLackARouteDoesNotSayThatThereIsNone() {
    String unrouted = alert("firing", "a3", MONDAY, "'severity': 'info'", "");
    RIG.catalogIsBehind = true;

    deliver(unrouted).expect(503);
    deliver(errors(MONDAY, "5%")).expect(503);
  }

  @Test
  void theFirstRouteThatFitsStartsItsRunbook() {
    JsonNode answer =
        deliver(
                alert(
                    "firing",
                    "a1",
                    MONDAY,
                    "'alertname': 'Errors', 'service': 'cart', 'severity': 'page'",
                    "5%"),
                alert("firing", "a2", MONDAY, "'severity': 'page'", ""),
                alert("firing", "a3", MONDAY, "'severity': 'info'", ""),
                alert("resolved", "a4", MONDAY, "'severity': 'page'", ""))
            .expect(200);

    assertThat(answer.findValuesAsText("result"))
        .containsExactly("started", "started", "no_route", "resolved");
    List<String> ids = answer.findValuesAsText("workflow");
    assertThat(team.settled(ids.get(0)).get("input"))
        .hasToString("{\"note\":\"5%\",\"service\":\"cart\"}");
    assertThat(team.settled(ids.get(1)).at("/input/labels/severity").asText()).isEqualTo("page");
    assertThat(team.get("/alert-routes").expect(200).get("routes")).hasSize(2);
    team.delete("/runbooks/triage").expect(409);
  }

  @Test
  void withoutAMappingTheDeclaredInputsAreFilledByName() {
    team.put("/alert-routes", "{'routes': [{'runbook': 'triage'}]}").expect(200);

    String id = deliver(errors(MONDAY, "5%")).expect(200).at("/alerts/0/workflow").asText();

    assertThat(team.settled(id).get("input")).hasToString("{\"service\":\"cart\"}");
  }

  @Test
  void oneFiringIsOneWorkflowWhateverItsAnnotationsSay() {
    List<String> results =
        IntStream.range(0, 8).parallel().mapToObj(i -> result(errors(MONDAY, i + "%"))).toList();

    assertThat(results).containsOnlyOnce("started").contains("repeat");
    assertThat(result(errors("2024-01-01T10:00:00.123+01:00", "the same time elsewhere")))
        .isEqualTo("repeat");
    assertThat(result(errors("2024-01-04T09:00:00Z", "a new firing"))).isEqualTo("started");
    assertThat(team.get("/workflows").expect(200).get("workflows")).hasSize(2);
  }

  @Test
  void anAlertThatOutlivesItsWorkflowsIdStartsNothing() {
    deliver(errors(MONDAY, "")).expect(200);
    var submitted = new AtomicBoolean();
    RIG.leader =
        request -> {
          submitted.compareAndSet(false, request instanceof Request.Submit);
          return request instanceof Request.Get
              ? new Reply.Refused(Reply.Cause.NOT_FOUND, "")
              : null;
        };

    assertThat(result(errors(MONDAY, "days later"))).isEqualTo("repeat");
    assertThat(submitted).isFalse();
  }

  @Test
  void aFiringThatTheFirstReleaseNotedStartsNothing() {
    String namespace = team.base().substring(team.base().lastIndexOf('/') + 1);
    var noted = new WorkflowKey(namespace, "triage.c6eadffa33fcdf37.1704099600123");
    Coordinator node = RIG.coordinator();
    node.change(Command.of("old", node.now(), new Change.RememberAlerts(List.of(noted)))).join();

    assertThat(result(errors(MONDAY, ""))).isEqualTo("repeat");
    assertThat(team.get("/workflows").expect(200).get("workflows")).isEmpty();
  }

  @Test
  void aReroutedAlertRunsAgainOnlyIfItsWorkflowFailed() {
    team.put("/runbooks/broken", "steps: [{id: look, tool: echo, args: {a: '${{ 1 / input.b }}'}}]")
        .expect(201);
    routeAllTo("broken");
    String failed = deliver(errors(MONDAY, "")).expect(200).at("/alerts/0/workflow").asText();
    assertThat(team.settled(failed).get("status").asText()).isEqualTo("failed");
    assertThat(result(errors(MONDAY, ""))).isEqualTo("repeat");

    routeAllTo("triage");
    assertThat(result(errors(MONDAY, ""))).isEqualTo("started");
    String paged = "triage.c6eadffa33fcdf37.1704099600123";
    assertThat(team.settled(paged).get("status").asText()).isEqualTo("completed");

    routeAllTo("other");
    assertThat(deliver(errors(MONDAY, "")).expect(200).at("/alerts/0/workflow").asText())
        .isEqualTo(paged);
    assertThat(team.get("/workflows").expect(200).get("workflows")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"-60, true", "60, false"})
  void aRestartedPrometheusDoesNotHideThatAnAlertBeganBeforeARestore(long seconds, boolean before) {
    long restoredAt = Instant.parse(MONDAY).minusSeconds(600).toEpochMilli();
    RIG.restore = new Restore("restore", restoredAt);
    AtomicBoolean possibleRepeat = watchForAPossibleRepeat();
    String activeAt = "', 'forkline_active_at': '" + (restoredAt / 1000 + seconds);

    assertThat(result(errors(MONDAY, activeAt))).isEqualTo("started");

    assertThat(possibleRepeat.get()).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({"-60, true", "60, false"})
  void aRestoreThatWasDatedAheadCoversOnlyAlertsFromBeforeTheTimeWasSetBack(
      long seconds, boolean before) {
    long setBack = RIG.coordinator().now() - 600_000;
    RIG.restore = new Restore("restore", setBack + 86_400_000).dated(setBack);
    AtomicBoolean possibleRepeat = watchForAPossibleRepeat();

    assertThat(result(errors(Instant.ofEpochMilli(setBack).plusSeconds(seconds).toString(), "")))
        .isEqualTo("started");

    assertThat(possibleRepeat.get()).isEqualTo(before);
  }

  private static AtomicBoolean watchForAPossibleRepeat() {
    var possibleRepeat = new AtomicBoolean();
    RIG.leader =
        request -> {
          if (request instanceof Request.Submit submit) {
            possibleRepeat.set(submit.possibleRepeat() != null);
          }
          return null;
        };
    return possibleRepeat;
  }

  @ParameterizedTest
  @EnumSource(names = {"RUNNING", "FAILED"})
  void aFiringWhoseWorkflowABackupMissedRunsAsAPossibleRepeat(Status remembered) {
    String namespace = team.base().substring(team.base().lastIndexOf('/') + 1);
    var key = new WorkflowKey(namespace, "c6eadffa33fcdf37");
    long startsAt = 1704099600123L;
    var missing = new Firing.Response("triage", "triage." + key.id() + "." + startsAt, remembered);
    RIG.coordinator().ask(new Request.AlertFires(key, startsAt, null)).join();
    RIG.coordinator().ask(new Request.AlertAnswered(key, startsAt, missing)).join();
    RIG.restore = new Restore("restore", RIG.coordinator().now());
    AtomicBoolean possibleRepeat = watchForAPossibleRepeat();

    assertThat(result(errors(MONDAY, ""))).isEqualTo("started");

    assertThat(possibleRepeat).isTrue();
    team.get("/workflows/" + missing.workflow()).expect(200);
    assertThat(result(errors(MONDAY, ""))).isEqualTo("repeat");
  }

  @Test
  void aReroutedAlertDoesNotRunAgainOnceItsWorkflowHasBeenResumedToItsEnd() {
    team.put("/tools/echo", "effect: read\nurl: " + RIG.tools.url("/refuses")).expect(200);
    routeAllTo("other");
    String failed = workflowOfDelivery("failed");
    assertThat(result(errors(MONDAY, ""))).isEqualTo("repeat");
    team.post("/workflows/" + failed + "/resume", "").expect(201);
    assertThat(team.settled(failed + ":r1").get("status").asText()).isEqualTo("failed");
    team.put("/tools/echo", "effect: read\nurl: " + RIG.tools.url("/echo")).expect(200);
    team.post("/workflows/" + failed + ":r1/resume", "").expect(201);
    assertThat(team.settled(failed + ":r2").get("status").asText()).isEqualTo("completed");

    routeAllTo("triage");

    assertThat(result(errors(MONDAY, ""))).isEqualTo("repeat");
  }

  @Test
  void aRouteThatReturnsToAMendedRunbookRunsItOnce() {
    for (String runbook : List.of("usual", "spare")) {
      team.put("/runbooks/" + runbook, "steps: [{id: stop, end: failed, reason: x}]").expect(201);
      routeAllTo(runbook);
      workflowOfDelivery("failed");
    }
    team.put("/runbooks/usual", "steps: [{id: wake, tool: page}]").expect(200);
    routeAllTo("usual");

    assertThat(workflowOfDelivery("completed")).isEqualTo("usual.c6eadffa33fcdf37.1704099600123.2");
    assertThat(result(errors(MONDAY, ""))).isEqualTo("repeat");
  }

  @Test
  void aDoubledDeliveryDoesNotRunARunbookAgainThatHasJustFailed() {
    for (String runbook : List.of("usual", "spare")) {
      team.put("/runbooks/" + runbook, "steps: [{id: stop, end: failed, reason: x}]").expect(201);
    }
    routeAllTo("usual");
    workflowOfDelivery("failed");
    routeAllTo("spare");
    // The other delivery read the firing before this one's workflow was noted.
    RIG.leader = request -> request instanceof Request.AlertAnswered ? new Reply.Heard(null) : null;
    workflowOfDelivery("failed");

    assertThat(result(errors(MONDAY, ""))).isEqualTo("repeat");
  }

  @Test
  void aReroutedAlertWaitsForAWorkflowThatIsOpenAndRespectsACancel() {
    team.put("/runbooks/slow", "steps: [{id: nap, wait: 1h}]").expect(201);
    routeAllTo("slow");
    String open = deliver(errors(MONDAY, "")).expect(200).at("/alerts/0/workflow").asText();
    routeAllTo("triage");

    assertThat(result(errors(MONDAY, ""))).isEqualTo("repeat");
    team.post("/workflows/" + open + "/cancel", "").expect(200);
    assertThat(result(errors(MONDAY, ""))).isEqualTo("repeat");
  }

  @Test
  void aHugeDeliveryLosesNoRoutedAlert() {
    String noise = alert("firing", "a0", MONDAY, "'severity': 'info'", "x".repeat(1000));
    var alerts = new ArrayList<>(Collections.nCopies(20_000, noise));
    alerts.add(errors(MONDAY, ""));

    assertThat(deliver(alerts.toArray(String[]::new)).expect(200).get("unlisted").asInt())
        .isEqualTo(10_001);
    assertThat(result(errors(MONDAY, ""))).isEqualTo("repeat");
  }

  @Test
  void anAlertThatIsMalformedOrMustWaitHoldsNoOtherUp() {
    assertThat(deliver("{'status': 'firing'}", "7", errors(MONDAY, "")).detail(400))
        .contains("2 of 3", "fingerprint");
    assertThat(result(errors(MONDAY, ""))).isEqualTo("repeat");

    RIG.leader =
        request ->
            request.key().id().contains("b0")
                ? new Reply.Refused(Reply.Cause.OVERLOADED, "")
                : null;
    var alerts =
        new ArrayList<>(
            Collections.nCopies(300, alert("firing", "b0", MONDAY, "'severity': 'page'", "")));
    alerts.add(alert("firing", "b1", MONDAY, "'severity': 'page'", ""));
    deliver(alerts.toArray(String[]::new)).expect(503);
    assertThat(result(alerts.getLast())).isEqualTo("repeat");
  }

  @Test
  void aBodyThatIsNoDeliveryIsRefused() {
    for (String body :
        List.of("", "[]", "{}", "{'alerts': 1}", "{'alerts': [", "{'alerts': []} 1")) {
      team.post("/alertmanager", body).expect(400);
    }
    deliver().expect(200);
  }

  @Test
  void overloadIsA503SoThatAlertmanagerTriesAgain() {
    RIG.leader = _ -> new Reply.Refused(Reply.Cause.OVERLOADED, "Too many.");
    deliver(errors(MONDAY, "")).expect(503);

    RIG.leader = _ -> null;
    assertThat(result(errors(MONDAY, ""))).isEqualTo("started");
  }

  @Test
  void anAlertThatDoesNotFitItsRunbookIsReportedAndHoldsNoOtherUp() {
    String detail =
        deliver(alert("firing", "b1", MONDAY, "'alertname': 'Errors'", ""), errors(MONDAY, ""))
            .detail(400);

    assertThat(detail).contains("b1", "service");
    assertThat(result(errors(MONDAY, ""))).isEqualTo("repeat");
  }

  @Test
  void aRouteMustNameARunbookAndRealPartsOfAnAlert() {
    team.put("/alert-routes", "{'routes': [{'runbook': 'nope'}]}").expect(409);
    assertThat(
            team.put(
                    "/alert-routes",
                    "{'routes': [{'runbook': 'other', 'input': {'a': 'label.x'}}]}")
                .detail(400))
        .contains("routes[0].input.a");
  }

  @ParameterizedTest
  @CsvSource({
    "number, 5, 5",
    "number, -0.25, -0.25",
    "integer, 9007199254740993, 9007199254740993",
    "integer, 1e+06, 1000000",
    "boolean, false, false",
    "string, 5, '\"5\"'",
    "any, true, '\"true\"'"
  })
  void textThatSpellsAnInputsNumberOrBooleanIsConverted(String type, String text, String value) {
    routeToSummaryOf(type);

    String id = deliver(errors(MONDAY, text)).expect(200).at("/alerts/0/workflow").asText();

    assertThat(team.settled(id).at("/input/summary")).hasToString(value);
  }

  @ParameterizedTest
  @CsvSource({
    "number, 5%",
    "number, 007",
    "number, NaN",
    "number, ' 5'",
    "number, ''",
    "number, 1e999",
    "integer, 5.5",
    "integer, 9223372036854775808",
    "boolean, yes"
  })
  void otherTextIsRefusedAndNotReplacedByTheDefault(String type, String text) {
    routeToSummaryOf(type);

    assertThat(deliver(errors(MONDAY, text)).detail(400)).contains("summary", type);
  }

  private void routeToSummaryOf(String type) {
    team.put(
            "/runbooks/typed",
            "inputs: {summary: {type: %s, default: null}}\nsteps: [{id: wake, tool: page}]"
                .formatted(type))
        .expect(201);
    routeAllTo("typed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {service: string} | {"servce": "labels.job"} | Change it to "service"
          {service: string} | {}                       | requires the input "service"
          {service: string} | {"service": "labels"}    | labels cannot fill
          {pods: list}      | {"pods": "labels.pod"}   | labels.pod cannot fill
          {pods: list}      | null                     | of type list
          {startsAt: {type: number, default: 0}} | null | startsAt cannot fill
          """)
  void aRouteThatNoAlertCouldSatisfyIsRefused(String inputs, String mapping, String reason) {
    team.put("/runbooks/typed", "inputs: %s\nsteps: [{id: wake, tool: page}]".formatted(inputs))
        .expect(201);
    String routes = "{'routes': [{'runbook': 'typed', 'input': %s}]}".formatted(mapping);

    assertThat(team.put("/alert-routes", routes).detail(400)).contains("routes[0].input", reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {name: string, note: string}                                  | 409
          {service: string, note: string, zone: string}                 | 409
          {service: list, note: string}                                 | 409
          {service: string, note: string, zone: {type: any, default: 1}} | 200
          """)
  void aRunbookCannotChangeSoThatItsRouteStartsNothing(String inputs, int status) {
    team.put("/runbooks/triage", "inputs: %s\nsteps: [{id: wake, tool: page}]".formatted(inputs))
        .expect(status);

    assertThat(result(errors(MONDAY, ""))).isEqualTo("started");
  }

  @Test
  void aRoutedRunbookWhoseFailureNobodyWouldHearOfIsNamed() {
    team.put("/runbooks/told", "steps: [{id: look, tool: echo}]\non_failure: {tool: page}")
        .expect(201);
    String routes = "{'routes': [{'runbook': 'told'}, {'runbook': 'other'}, {'runbook': 'other'}]}";

    assertThat(team.put("/alert-routes", routes).expect(200).get("warnings"))
        .singleElement()
        .asString()
        .contains("other has no on_failure");
  }

  @Test
  void alertsThatAlertmanagerLeftOutAreReported() {
    String delivery = "{'alerts': [%s], 'truncatedAlerts': 7}".formatted(errors(MONDAY, ""));

    assertThat(team.post("/alertmanager", delivery).expect(200).at("/warnings/0").asText())
        .contains("7 alerts", "max_alerts");
  }

  @Test
  void aRulesClockTellsARestartFromARelapseAndReachesNoRunbook() {
    String seen =
        errors(MONDAY, "x").replace("'summary'", "'forkline_seen_at': '1704100200.000', 'summary'");
    routeAllTo("other");
    String id = deliver(seen).expect(200).at("/alerts/0/workflow").asText();

    assertThat(team.settled(id).at("/input/annotations")).hasToString("{\"summary\":\"x\"}");
    assertThat(result(errors("2024-01-01T09:09:59Z", ""))).isEqualTo("repeat");
    assertThat(result(errors("2024-01-01T09:10:01Z", ""))).isEqualTo("started");
  }

  @Test
  void aResolvedNoticeSaysUntilWhenADeliveryMayBeALateCopy() {
    String resolved =
        errors(MONDAY, "").replace("'firing'", "'resolved', 'endsAt': '2024-01-01T09:10:00Z'");
    assertThat(result(errors(MONDAY, ""))).isEqualTo("started");
    assertThat(result(resolved)).isEqualTo("resolved");

    assertThat(deliver(errors(MONDAY, "")).detail(503)).contains("late copy");
    deliver(errors("2024-01-01T09:09:59Z", "")).expect(503);
    assertThat(result(errors("2024-01-01T09:10:01Z", ""))).isEqualTo("started");
  }

  @Test
  void aRelapseUnderTheOldStartTimeGetsANumberedId() {
    String first = workflowOfDelivery("completed");
    String namespace = team.base().substring(team.base().lastIndexOf('/') + 1);
    var key = new WorkflowKey(namespace, "c6eadffa33fcdf37");
    // The firing that the shard opens a minute after a resolved notice.
    long afterTheEnd = 1704099900000L;
    RIG.leader =
        request ->
            request instanceof Request.AlertFires
                ? RIG.coordinator().ask(new Request.AlertFires(key, afterTheEnd, null)).join()
                : null;

    List<String> results =
        IntStream.range(0, 8).parallel().mapToObj(_ -> result(errors(MONDAY, ""))).toList();

    assertThat(results).containsOnlyOnce("started");
    assertThat(workflowOfDelivery("completed")).isEqualTo(first + ".2");
  }

  private String workflowOfDelivery(String end) {
    String id = deliver(errors(MONDAY, "")).expect(200).at("/alerts/0/workflow").asText();
    assertThat(team.settled(id).get("status").asText()).isEqualTo(end);
    return id;
  }

  private void routeAllTo(String runbook) {
    team.put("/alert-routes", "{'routes': [{'runbook': '%s'}]}".formatted(runbook)).expect(200);
  }

  private String result(String alert) {
    return deliver(alert).expect(200).at("/alerts/0/result").asText();
  }

  private Client.Response deliver(String... alerts) {
    return team.post(
        "/alertmanager", "{'version': '4', 'alerts': [%s]}".formatted(String.join(",", alerts)));
  }

  private static String errors(String startsAt, String summary) {
    return alert(
        "firing",
        "c6eadffa33fcdf37",
        startsAt,
        "'alertname': 'Errors', 'service': 'cart'",
        summary);
  }

  private static String alert(
      String status, String fingerprint, String startsAt, String labels, String summary) {
    return "{'status': '%s', 'fingerprint': '%s', 'startsAt': '%s', 'labels': {%s}, 'annotations': {'summary': '%s'}}"
        .formatted(status, fingerprint, startsAt, labels, summary);
  }

  /** The workflows of two alerts about one service, and of one about another. */
  private List<String> fireUnderALock(String ifBusy) {
    team.put(
            "/runbooks/mend",
            """
            lock: {key: "${{ input.labels.service }}", if_busy: %s}
            steps: [{id: over, signal: {}}]
            """
                .formatted(ifBusy))
        .expect(201);
    team.put(
            "/alert-routes",
            "{'routes': [{'match': {}, 'runbook': 'mend', 'on_resolved': 'over'}]}")
        .expect(200);
    return Stream.of(
            about("firing", "a", "cart"), about("firing", "b", "cart"), about("firing", "c", "db"))
        .map(alert -> deliver(alert).expect(200).findValue("workflow").asText())
        .toList();
  }

  private static String about(String status, String fingerprint, String service) {
    return alert(status, fingerprint, MONDAY, "'service': '" + service + "'", "");
  }

  @Test
  void anAlertThatResolvesWhileItWaitsForALockStillGetsItsTurnAndItsNotice() {
    List<String> ids = fireUnderALock("wait");
    assertThat(ids)
        .map(id -> team.settled(id).at("/waiting/for").asText())
        .containsExactly("signal", "lock", "signal");
    assertThat(deliver(about("firing", "b", "cart")).expect(200).findValuesAsText("result"))
        .containsExactly("repeat");

    deliver(about("resolved", "b", "cart")).expect(200);
    assertThat(team.settled(ids.get(1)).at("/waiting/for").asText()).isEqualTo("lock");
    deliver(about("resolved", "a", "cart")).expect(200);

    Rig.until(() -> team.settled(ids.get(1)).path("status").asText().equals("completed"));
    assertThat(team.settled(ids.get(1)).at("/steps/0/output/fingerprint").asText()).isEqualTo("b");
  }

  @Test
  void anAlertThatWasSkippedForALocksHolderHasHadItsAnswer() {
    List<String> ids = fireUnderALock("skip");
    assertThat(team.settled(ids.get(1)).path("skipped_for").asText()).isEqualTo(ids.get(0));
    deliver(about("resolved", "a", "cart")).expect(200);

    assertThat(deliver(about("firing", "b", "cart")).expect(200).findValuesAsText("result"))
        .containsExactly("repeat");
    deliver(about("resolved", "b", "cart")).expect(200);
  }

  @Test
  void anAlertWithNoKeyForItsLockIsRefusedAloudAndStopsNoOther() {
    fireUnderALock("wait");

    Client.Response answer =
        deliver(alert("firing", "d", MONDAY, "", ""), about("firing", "e", "web"));

    assertThat(answer.detail(400)).contains("key of its lock");
    assertThat(team.get("/workflows").expect(200).path("workflows")).hasSize(4);
  }
}
