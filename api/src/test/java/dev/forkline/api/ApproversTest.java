package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

class ApproversTest {
  private static final String WORD = "{'step': 'ok'}";
  private static final String RUNBOOK =
      """
      steps:
        - id: ok
          approval:
            message: Roll back?
            approvers: [sre]
            not_starter: true
            notify: {tool: %s, args: {z: "${{ %s }}", a: 1}}
      """;

  private final Rig rig = Rig.shared();
  private final Client in = rig.namespace();

  @Test
  void aMessageLinksToTheApprovalAndTheRecordNamesWhoDecided() {
    String namespace = in.get("").expect(200).get("name").asText();
    in.put("/runbooks/ask", RUNBOOK.formatted("page", "workflow.url")).expect(201);
    in.put("/grants/staff", "{'role': 'approve'}").expect(201);
    Client ana = rig.person(in, "ana@example.com", "staff", "sre");
    Client bo = rig.person(in, "bo@example.com", "staff", "sre");

    JsonNode waiting = ana.run("ask-1", "ask").get("waiting");
    Rig.until(() -> !rig.tools.callsOf("ask-1").isEmpty());

    assertThat(waiting.get("approvers")).hasToString("[\"sre\"]");
    assertThat(waiting.get("barred")).hasToString("[\"ana@example.com\"]");
    assertThat(rig.root.get("/metrics").text())
        .contains("forkline_approvals_waiting{namespace=\"%s\"} 1.0".formatted(namespace))
        .containsPattern(
            "forkline_approvals_longest_wait_seconds\\{namespace=\"%s\"} \\d".formatted(namespace));
    assertThat(ana.post("/workflows/ask-1/approve", WORD).detail(403)).contains("somebody else");
    assertThat(in.post("/workflows/ask-1/approve", WORD).detail(403)).contains("[sre]");
    rig.person(in, "eve@example.com", "staff").post("/workflows/ask-1/refuse", WORD).expect(403);
    rig.person(in, "cy@example.com", "sre").post("/workflows/ask-1/approve", WORD).expect(403);
    bo.post("/workflows/ask-1/approve", WORD).expect(200);

    assertThat(in.settled("ask-1").at("/steps/0/output/by").asText()).isEqualTo("bo@example.com");
    assertThat(rig.tools.callsOf("ask-1"))
        .map(call -> new String(call.body(), UTF_8))
        .containsExactly(
            "{\"z\":\"https://ops.example/forkline/#/%s/workflows/ask-1\",\"a\":1}"
                .formatted(namespace));
    assertThat(rig.root.get("/metrics").text())
        .doesNotContain("forkline_approvals_waiting{namespace=\"%s\"}".formatted(namespace));
  }

  @Test
  void anotherCaseFreesNoStarterAndMakesNoApprover() {
    in.put("/runbooks/ask", RUNBOOK.formatted("page", "1")).expect(201);
    in.put("/grants/staff", "{'role': 'approve'}").expect(201);
    rig.person(in, "zoë@example.com", "staff", "sre").run("ask-2", "ask");

    Client again = rig.person(in, "ZOË@Example.com", "staff", "sre");
    assertThat(again.post("/workflows/ask-2/approve", WORD).detail(403)).contains("somebody else");
    Client outsider = rig.person(in, "bo@example.com", "staff", "SRE");
    assertThat(outsider.post("/workflows/ask-2/approve", WORD).detail(403)).contains("[sre]");
  }

  @Test
  void aNoticeIsCheckedLikeAnyCallAndKeepsItsTool() {
    assertThat(in.put("/runbooks/ask", RUNBOOK.formatted("echo", "1")).detail(400))
        .contains("is a read");
    assertThat(in.put("/runbooks/ask", RUNBOOK.formatted("page", "steps.ok")).detail(400))
        .contains("this step itself");
    assertThat(
            in.put(
                    "/runbooks/ask",
                    RUNBOOK.formatted("page", "1").replace("sre", "'${{ input.a }}'"))
                .detail(400))
        .contains("approvers are fixed");
    in.put(
            "/tools/picky",
            "{effect: write, url: '%s', body: {text: '${{ args.z }}'}}"
                .formatted(rig.tools.url("/page")))
        .expect(201);
    assertThat(in.put("/runbooks/ask", RUNBOOK.formatted("picky", "1")).detail(400))
        .contains("\"a\"");

    in.put("/runbooks/ask", RUNBOOK.formatted("page", "1")).expect(201);
    in.delete("/tools/page").expect(409);
  }
}
