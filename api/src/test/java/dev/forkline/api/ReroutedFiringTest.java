package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Firing;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReroutedFiringTest {
  private static final Rig RIG = Rig.shared();
  private static final String PAGES = "steps: [{id: wake, tool: page}]";
  private static final String FAILS = "steps: [{id: stop, end: failed, reason: x}]";
  private static final String DELIVERY =
      "{'version': '4', 'alerts': [{'status': 'firing', 'fingerprint': 'a1',"
          + " 'startsAt': '2024-01-01T09:00:00Z', 'labels': {}, 'annotations': {}}]}";

  private static final String RELAPSE = DELIVERY.replace("T09:", "T10:");

  /** Its rule held at 11:00, an hour after the relapse began. */
  private static final String STILL_FIRING =
      DELIVERY.replace("'annotations': {}", "'annotations': {'forkline_seen_at': '1704106800'}");

  private final Client team = RIG.namespace();

  @AfterEach
  void restoreTheLeader() {
    RIG.leader = _ -> null;
  }

  @Test
  void aFiringRunsOnceThoughItsRouteChangesBeforeItsWorkflowIsNoted() {
    deliverUnnoted("old", PAGES);

    deliverTo("new", PAGES);

    assertThat(runbooksRun()).containsExactly("old");
  }

  @Test
  void soDoesOneWhoseFirstWorkflowFailed() {
    deliverTo("broken", FAILS);
    deliverUnnoted("old", PAGES);

    deliverTo("new", PAGES);

    assertThat(runbooksRun()).containsExactlyInAnyOrder("broken", "old");
  }

  @Test
  void aSubmissionThatIsOvertakenByTheNewRoutesStartsNothing() {
    routeTo("old", PAGES);
    RIG.leader =
        request -> {
          if (request instanceof Request.Submit submit && submit.runbook().equals("old")) {
            deliverTo("new", FAILS);
          }
          return null;
        };

    assertThat(team.post("/alertmanager", DELIVERY).expect(200).at("/alerts/0/result").asText())
        .isEqualTo("repeat");
    RIG.leader = _ -> null;
    team.post("/alertmanager", DELIVERY).expect(200);

    assertThat(runbooksRun()).as("the one that failed is not run again").containsExactly("new");
    deliverTo("old", PAGES);
    assertThat(runbooksRun()).containsExactlyInAnyOrder("new", "old");
  }

  @Test
  void aFiringWhoseChosenRunbookNeverStartedAndIsDeletedStillRuns() {
    routeTo("old", PAGES);
    refuse(DELIVERY);
    routeTo("new", PAGES);
    team.delete("/runbooks/old").expect(204);

    team.post("/alertmanager", DELIVERY).expect(200);

    assertThat(runbooksRun()).containsExactly("new");
  }

  @Test
  void aRunbookThatTheAlertDoesNotFitLeavesNoTraceInTheId() {
    routeTo("old", "inputs: {service: {type: string}}\n" + PAGES);
    team.post("/alertmanager", DELIVERY).expect(400);

    assertThat(deliverTo("new", PAGES)).startsWith("new.");
  }

  @Test
  void aRouteThatReturnsPastAFailureThatWasNeverNotedRunsAgain() {
    deliverTo("usual", FAILS);
    deliverUnnoted("spare", FAILS);

    assertThat(deliverTo("usual", PAGES)).startsWith("usual.").endsWith(".2");
  }

  @Test
  void aLateDeliveryOfAnEarlierFiringDoesNotTakeThePlaceOfOneThatIsOwedAWorkflow() {
    deliverTo("usual", PAGES);
    refuse(RELAPSE);

    team.post("/alertmanager", DELIVERY).expect(503);
    assertThat(resultOf(RELAPSE)).isEqualTo("started");
    assertThat(resultOf(DELIVERY)).isEqualTo("repeat");
  }

  @Test
  void norDoesItIfALeaderOfTheLastReleaseLetsItThrough() {
    routeTo("usual", PAGES);
    RIG.leader =
        request -> {
          if (!(request instanceof Request.AlertFires late)) {
            return null;
          }
          long next = late.startsAt() + 10_000;
          List<Long> earlier = List.of(late.startsAt());
          return new Reply.Heard(
              new Firing(
                  late.key(),
                  next,
                  next,
                  next,
                  next,
                  next,
                  null,
                  null,
                  earlier,
                  null,
                  null,
                  null,
                  null,
                  null));
        };

    assertThat(resultOf(DELIVERY)).isEqualTo("repeat");
    assertThat(runbooksRun()).isEmpty();
  }

  @Test
  void aFiringWhoseWorkflowNeverStartedHoldsNoLaterOneUp() {
    routeTo("usual", PAGES);
    refuse(DELIVERY);

    assertThat(resultOf(RELAPSE)).isEqualTo("started");
  }

  @Test
  void anEarlierFiringThatWasRefusedIsCoveredByTheLaterOnesWorkflow() {
    routeTo("usual", PAGES);
    refuse(DELIVERY);
    String later = settle(RELAPSE);
    routeTo("new", PAGES);

    assertThat(settle(DELIVERY)).isEqualTo(later);
    assertThat(runbooksRun()).containsExactly("usual");
  }

  @Test
  void aFiringThatIsReplacedBeforeItChoosesAnIdIsAskedForAgain() {
    routeTo("usual", PAGES);
    RIG.leader =
        request -> {
          if (request instanceof Request.AlertChooses) {
            refuse(RELAPSE);
          }
          return null;
        };

    team.post("/alertmanager", DELIVERY).expect(503);

    assertThat(resultOf(RELAPSE)).isEqualTo("started");
    assertThat(resultOf(DELIVERY)).isEqualTo("repeat");
  }

  @Test
  void aFiringThatResolvedWhileItWasRefusedStillRunsOnce() {
    routeTo("usual", PAGES);
    refuse(DELIVERY);
    resultOf(DELIVERY.replace("'firing'", "'resolved'"));

    assertThat(resultOf(DELIVERY)).isEqualTo("started");
    team.post("/alertmanager", DELIVERY).expect(503);
  }

  @Test
  void aWorkflowThatWasNeverNotedDoesNotPassForThatOfARelapse() {
    deliverUnnoted("usual", PAGES);
    resultOf(DELIVERY.replace("'firing'", "'resolved'"));

    team.post("/alertmanager", DELIVERY).expect(503);
    assertThat(runbooksRun()).hasSize(1);
  }

  @Test
  void anEarlierStartThatOverlapsItIsThatSameFiring() {
    routeTo("usual", PAGES);
    refuse(RELAPSE);

    assertThat(resultOf(STILL_FIRING)).isEqualTo("started");
    assertThat(resultOf(RELAPSE)).isEqualTo("repeat");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mended", "usual"})
  void aMendedRouteRunsForAnEarlierStartThatIsSeenToFireStill(String runbook) {
    deliverTo("usual", FAILS);
    routeTo("spare", FAILS);
    settle(RELAPSE);
    routeTo(runbook, PAGES);

    assertThat(resultOf(STILL_FIRING)).isEqualTo("started");
    assertThat(resultOf(STILL_FIRING)).isEqualTo("repeat");
    assertThat(resultOf(RELAPSE)).isEqualTo("repeat");
  }

  @Test
  void aMendedRouteRunsOnceForAPairWhicheverOfItsStartTimesComes() {
    routeTo("usual", FAILS);
    settle(RELAPSE);
    assertThat(resultOf(DELIVERY)).isEqualTo("repeat");

    deliverTo("mended", FAILS);

    assertThat(resultOf(STILL_FIRING)).isEqualTo("repeat");
    assertThat(resultOf(RELAPSE)).isEqualTo("repeat");
    assertThat(runbooksRun()).containsExactlyInAnyOrder("usual", "mended");
  }

  private void refuse(String delivery) {
    RIG.leader =
        request ->
            request instanceof Request.Submit
                ? new Reply.Refused(Reply.Cause.OVERLOADED, "")
                : null;
    team.post("/alertmanager", delivery).expect(503);
    RIG.leader = _ -> null;
  }

  private String resultOf(String delivery) {
    return team.post("/alertmanager", delivery).expect(200).at("/alerts/0/result").asText();
  }

  /** The next delivery reads the firing before this one's workflow is noted. */
  private void deliverUnnoted(String runbook, String text) {
    RIG.leader = request -> request instanceof Request.AlertAnswered ? new Reply.Heard(null) : null;
    deliverTo(runbook, text);
    RIG.leader = _ -> null;
  }

  private String deliverTo(String runbook, String text) {
    routeTo(runbook, text);
    return settle(DELIVERY);
  }

  private String settle(String delivery) {
    String id = team.post("/alertmanager", delivery).expect(200).at("/alerts/0/workflow").asText();
    team.settled(id);
    return id;
  }

  private void routeTo(String runbook, String text) {
    assertThat(team.put("/runbooks/" + runbook, text).status()).isIn(200, 201);
    team.put("/alert-routes", "{'routes': [{'runbook': '%s'}]}".formatted(runbook)).expect(200);
  }

  private List<String> runbooksRun() {
    return team.get("/workflows").expect(200).findValuesAsText("runbook");
  }

  @Test
  void aResolvedNoticeEndsItsFiringThoughNoRouteMatches() {
    deliverTo("usual", PAGES);
    team.put("/alert-routes", "{'routes': []}").expect(200);
    resultOf(DELIVERY.replace("'firing'", "'resolved'"));
    routeTo("usual", PAGES);

    team.post("/alertmanager", DELIVERY).expect(503);
  }

  @Test
  void aRelapseThatIsPutOffStartsWithNoFurtherDelivery() {
    deliverTo("usual", PAGES);
    resultOf(DELIVERY.replace("'firing'", "'resolved'").replace("T09:", "T08:"));
    assertThat(resultOf(DELIVERY.replace("09:00:00", "09:01:00"))).isEqualTo("deferred");
    assertThat(runbooksRun()).hasSize(1);

    team.post("/alertmanager", RELAPSE).expect(503); // A third firing ends the wait.

    Rig.until(() -> team.get("/workflows/usual.a1.1704099660000").status() == 200);
    Rig.until(() -> team.post("/alertmanager", RELAPSE).status() == 200);
    assertThat(runbooksRun()).hasSize(3);
  }

  @Test
  void aRelapseThatResolvesWhileItIsPutOffHasItsLabelsAndItsSignal() {
    team.put("/runbooks/tracks", "steps: [{id: over, signal: {}}]").expect(201);
    team.put(
            "/alert-routes",
            "{'routes': [{'runbook': 'tracks', 'on_resolved': 'over', 'labels': {'a': 'fingerprint'}}]}")
        .expect(200);
    settle(DELIVERY);
    resultOf(DELIVERY.replace("'firing'", "'resolved'").replace("T09:", "T08:"));
    String relapse = DELIVERY.replace("09:00:00", "09:01:00");
    assertThat(resultOf(relapse)).isEqualTo("deferred");

    String id = settle(relapse.replace("'firing'", "'resolved', 'endsAt': '2024-01-01T09:02:00Z'"));

    assertThat(id).isEqualTo("tracks.a1.1704099660000");
    Rig.until(() -> team.settled(id).path("status").asText().equals("completed"));
    assertThat(team.settled(id).at("/steps/0/output/status").asText()).isEqualTo("resolved");
    assertThat(team.settled(id).at("/labels/a").asText()).isEqualTo("a1");
  }
}
