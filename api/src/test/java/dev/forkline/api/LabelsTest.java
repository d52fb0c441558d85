package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LabelsTest {
  private static final String RUNBOOK =
      """
      inputs:
        service: string
        zone: {type: string, default: null}
        replicas: {type: integer, default: 3}
        more: {type: any, default: null}
      labels:
        service: ${{ input.service }}
        zone: in-${{ input.zone }}
        size: ${{ input.replicas }}
        more: ${{ input.more }}
      steps:
        - {id: ask, if: input.replicas == 0, approval: {message: Sure}}
        - {id: stop, if: input.replicas < 0, end: failed, reason: negative}
      """;

  private final Client team = Rig.shared().namespace();

  @BeforeEach
  void define() {
    team.put("/runbooks/r", RUNBOOK).expect(201);
  }

  private Client.Response submit(String id, String input, String labels) {
    return team.put(
        "/workflows/" + id,
        "{'runbook': 'r', 'input': {%s}, 'labels': %s}".formatted(input, labels));
  }

  private List<String> ids(String query) {
    return team.get("/workflows?" + query).expect(200).findValuesAsText("id");
  }

  private static String numbered(int count) {
    return IntStream.range(0, count)
        .mapToObj("'l%d': 'v'"::formatted)
        .collect(Collectors.joining(", ", "{", "}"));
  }

  @Test
  void aStateAndItsRowHaveTheRunbooksLabelsAndTheirOwnButNoneThatCannotBeEvaluated() {
    String large = "'service': 'cart', 'more': ['%s']".formatted("x".repeat(1_000_000));
    JsonNode labels = submit("w", large, "{'ticket': 'T-7'}").expect(201).get("labels");
    team.settled("w");

    assertThat(labels).hasToString("{\"service\":\"cart\",\"size\":\"3\",\"ticket\":\"T-7\"}");
    assertThat(team.get("/workflows").expect(200).at("/workflows/0/labels")).isEqualTo(labels);
    assertThat(
            submit("long", "'service': '%s', 'zone': 'eu'".formatted("x".repeat(257)), "{}")
                .expect(201)
                .get("labels"))
        .hasToString("{\"size\":\"3\",\"zone\":\"in-eu\"}");
  }

  @Test
  void aSubmissionsLabelsAreRefusedPastTheirLimitsAndTakenUpToThem() {
    String cart = "'service': 'cart'";
    for (String labels :
        List.of(
            "{'a': 1}",
            "{'a': null}",
            "{'a': ['b']}",
            "['a']",
            "{'1a': 'b'}",
            "{'a=b': 'c'}",
            "{'service': 'cart'}",
            "{'zone': 'eu'}",
            "{'a': '%s'}".formatted("x".repeat(257)),
            numbered(15))) {
      assertThat(submit("w", cart, labels).detail(400)).contains("label");
    }
    team.get("/workflows/w").expect(404);
    assertThat(submit("w", cart, numbered(14)).expect(201).get("labels")).hasSize(16);
    submit("wide", cart, "{'a': '%s'}".formatted("😀".repeat(256))).expect(201);
  }

  @Test
  void aRunbooksLabelsAreTextsThatReadOnlyTheInput() {
    for (String labels :
        List.of(
            "{'a': '${{ steps.a }}'}",
            "{'a': '${{ workflow.id }}'}",
            "{'a': '${{ input.typo }}'}",
            "{'a': 1}",
            "{'a b': 'c'}",
            "['a']",
            "{'a': '%s'}".formatted("x".repeat(257)),
            numbered(17))) {
      team.put(
              "/runbooks/bad",
              "{'inputs': {'s': 'string'}, 'labels': %s, 'steps': [{'id': 'a', 'tool': 'echo'}]}"
                  .formatted(labels))
          .expect(400);
    }
  }

  @Test
  void labelsCountInARepeatAndAResumeKeepsThem() {
    String input = "'service': 'cart', 'replicas': -1";
    JsonNode labels = submit("w", input, "{'a': '1', 'b': '2'}").expect(201).get("labels");
    submit("w", input, "{'b': '2', 'a': '1'}").expect(200);
    submit("w", input, "{'a': '1', 'b': '3'}").expect(409);
    submit("w", input, "{}").expect(409);
    assertThat(team.settled("w").path("resume_id").asText()).isEqualTo("w:r1");

    team.put("/runbooks/r", "labels: {a: taken}\nsteps: [{id: a, tool: echo}]").expect(200);
    submit("w", input, "{'a': '1', 'b': '2'}").expect(200);
    JsonNode resumed = team.post("/workflows/w/resume", "{}").expect(201);

    assertThat(resumed.get("labels")).isEqualTo(labels);
    assertThat(resumed.path("runbook_version").asInt()).isOne();
    assertThat(ids("label=a=1")).containsExactly("w:r1", "w");
  }

  @Test
  void aListHasThoseWithEveryGivenLabel() {
    submit("a", "'service': 'cart'", "{'env': 'prod'}").expect(201);
    submit("b", "'service': 'cart', 'replicas': 0", "{'env': 'a=b & c\\u0000'}").expect(201);
    submit("c", "'service': 'carts'", "{'env': 'prod', 'note': ''}").expect(201);
    List.of("a", "b", "c").forEach(team::settled);

    assertThat(ids("label=service=cart")).containsExactly("b", "a");
    assertThat(ids("label=service=cart&label=env=prod")).containsExactly("a");
    assertThat(ids("label=service=cart&status=waiting")).containsExactly("b");
    assertThat(ids("label=service=cart&label=service=carts")).isEmpty();
    assertThat(ids("label=env=a=b%20%26%20c%00")).containsExactly("b");
    assertThat(ids("label=note=")).containsExactly("c");
    assertThat(ids("waiting_for=approval")).containsExactly("b");
    assertThat(ids("waiting_for=hold")).isEmpty();
    team.get("/workflows?label=cart").expect(400);
    assertThat(
            team.post("/bulk/cancel", "{'labels': {'env': 'prod'}}").expect(200).get("workflows"))
        .isEmpty();
    assertThat(team.post("/bulk/cancel", "{'labels': {'size': '0'}}").expect(200).get("workflows"))
        .hasSize(1);
  }

  @Test
  void aRouteLabelsItsWorkflowsAndALabelThatNoLongerFitsLosesNoAlert() {
    String routes = "{'routes': [{'runbook': 'r', 'labels': {%s}}]}";
    team.put("/alert-routes", routes.formatted("'service': 'labels.service'")).expect(400);
    team.put("/alert-routes", routes.formatted("'all': 'labels'")).expect(400);
    team.put(
            "/alert-routes",
            routes.formatted(
                "'alert': 'labels.alertname', 'team': 'labels.team', 'pod': 'labels.pod'"))
        .expect(200);
    team.put("/runbooks/r", RUNBOOK.replace("size:", "team:")).expect(200);

    team.post(
            "/alertmanager",
            "{'alerts': [{'status': 'firing', 'fingerprint': 'ab12', 'startsAt': '%s', 'labels': {'alertname': 'Down', 'service': 'cart', 'team': 'shop'}}]}"
                .formatted(Instant.now()))
        .expect(200);

    assertThat(team.get("/workflows?label=alert=Down").expect(200).at("/workflows/0/labels"))
        .hasToString("{\"alert\":\"Down\",\"service\":\"cart\",\"team\":\"3\"}");
  }

  @Test
  void aDeletedNamespacesWorkflowsAreNotFound() {
    String search = "/v1/workflows?label=service=soon-deleted";
    submit("w", "'service': 'soon-deleted'", "{}").expect(201);
    team.settled("w");
    assertThat(Rig.shared().root.get(search).expect(200).get("workflows")).hasSize(1);

    team.delete("").expect(204);

    assertThat(Rig.shared().root.get(search).expect(200).get("workflows")).isEmpty();
  }

  @Test
  void halfASurrogatePairIsRefusedOrLeftOutButNeverAltered() {
    assertThat(submit("w", "'service': 'cart'", "{'a': 'b\\ud800'}").detail(400))
        .contains("labels.a", "half a surrogate pair");
    team.post("/bulk/cancel", "{'labels': {'a': '\\udc00'}}").expect(400);

    JsonNode state = submit("w", "'service': 'c\\ud800', 'replicas': 0", "{}").expect(201);

    assertThat(state.get("labels")).hasToString("{\"size\":\"0\"}");
    assertThat(team.settled("w").at("/input/service").asText()).isEqualTo("c\ud800");
    team.post("/workflows/w/approve", "{'step': 'ask', 'comment': '\\ud800'}").expect(400);
    team.post("/workflows/w/approve", "{'step': 'ask', 'comment': '😀'}").expect(200);
  }
}
