package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.protocol.Request;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Routes as documents, and applies with an owner. */
class OwnedDefinitionsTest {
  private static final String PRUNE = "'owner': 'cart', 'prune': true,";

  private final Rig rig = Rig.shared();
  private final Client in = rig.namespace();
  private int alerts;

  private String tool(String name) {
    return "{'kind': 'tool', 'name': '%s', 'effect': 'write', 'url': '%s'}"
        .formatted(name, rig.tools.url("/page"));
  }

  private static String runbook(String name, String tool) {
    return "{'kind': 'runbook', 'name': '%s', 'steps': [{'id': 'a', 'tool': '%s'}]}"
        .formatted(name, tool);
  }

  private static String route(String name, String runbook) {
    return "{'kind': 'route', 'name': '%s', 'runbook': '%s'}".formatted(name, runbook);
  }

  private static Client.Response apply(Client as, String terms, String... documents) {
    return as.post(
        "/apply", "{%s 'documents': [%s]}".formatted(terms, String.join(",", documents)));
  }

  private Client.Response apply(String terms, String... documents) {
    return apply(in, terms, documents);
  }

  private static List<String> changes(Client.Response answer) {
    return answer
        .expect(200)
        .get("changes")
        .valueStream()
        .map(
            it ->
                it.get("change").asText()
                    + " "
                    + it.get("kind").asText()
                    + " "
                    + it.get("name").asText())
        .toList();
  }

  /** The workflow that an alert with these labels starts. */
  private JsonNode fire(String labels) {
    String body =
        "{'alerts': [{'status': 'firing', 'fingerprint': 'f%d', 'startsAt': '%s', 'labels': {%s}}]}"
            .formatted(alerts++, Instant.now(), labels);
    JsonNode answer = in.post("/alertmanager", body).expect(200);
    return in.get("/workflows/" + answer.at("/alerts/0/workflow").asText()).expect(200);
  }

  @Test
  void routesAreTriedInTheOrderOfTheirNamesAfterTheList() {
    apply("", runbook("listed", "page"), runbook("upper", "page"), runbook("lower", "page"))
        .expect(200);
    in.put("/routes/a", "runbook: lower").expect(201);
    in.put("/routes/Z", "runbook: upper\nmatchers: [alertname=~\"Kube.*\"]").expect(201);
    in.put("/alert-routes", "{'routes': [{'match': {'old': 'yes'}, 'runbook': 'listed'}]}")
        .expect(200);

    assertThat(fire("'alertname': 'KubePod', 'old': 'yes'").get("runbook").asText())
        .isEqualTo("listed");
    assertThat(fire("'alertname': 'KubePod'").get("runbook").asText()).isEqualTo("upper");
    assertThat(fire("'alertname': 'NoKube'").get("runbook").asText()).isEqualTo("lower");
    assertThat(in.get("/routes").expect(200).findValuesAsText("name")).containsExactly("Z", "a");

    in.delete("/routes/Z").expect(204);
    in.delete("/routes/Z").expect(404);
    assertThat(fire("'alertname': 'KubePod'").get("runbook").asText()).isEqualTo("lower");
  }

  @Test
  void anAlertThatMeetsARenameIsAskedForAgainAndNotRefused() {
    apply(PRUNE, runbook("old", "page"), route("x", "old")).expect(200);
    String alert =
        "{'alerts': [{'status': 'firing', 'fingerprint': 'f', 'startsAt': '%s'}]}"
            .formatted(Instant.now());
    rig.leader =
        request -> {
          if (request instanceof Request.Submit) {
            apply(PRUNE, runbook("new", "page"), route("x", "new")).expect(200);
          }
          return null;
        };
    try {
      in.post("/alertmanager", alert).expect(503); // Alertmanager never repeats after a 400.
    } finally {
      rig.leader = _ -> null;
    }

    String id = in.post("/alertmanager", alert).expect(200).at("/alerts/0/workflow").asText();

    assertThat(in.settled(id).get("runbook").asText()).isEqualTo("new");
  }

  @Test
  void anInputThatTheOldRouteFilledNeverStartsTheNewRunbook() {
    aimAt("pod");
    String alert =
        "{'alerts': [{'status': 'firing', 'fingerprint': 'f', 'startsAt': '%s', 'labels': {'pod': 'p', 'node': 'n'}}]}"
            .formatted(Instant.now());
    rig.leader =
        request -> {
          if (request instanceof Request.Submit) {
            aimAt("node");
          }
          return null;
        };
    try {
      in.post("/alertmanager", alert).expect(503);
    } finally {
      rig.leader = _ -> null;
    }

    String id = in.post("/alertmanager", alert).expect(200).at("/alerts/0/workflow").asText();

    assertThat(in.settled(id).get("output").asText()).isEqualTo("node n");
  }

  /** Changes what an input means, in a route and its runbook together. */
  private void aimAt(String label) {
    apply(
            PRUNE,
            "{'kind': 'runbook', 'name': 'r', 'inputs': {'target': {'type': 'string'}}, 'steps': [{'id': 'a', 'tool': 'page'}], 'output': '%s ${{ input.target }}'}"
                .formatted(label),
            "{'kind': 'route', 'name': 'x', 'runbook': 'r', 'input': {'target': 'labels.%s'}}"
                .formatted(label))
        .expect(200);
  }

  @Test
  void aConstantKeepsItsTypeAndTheOrderOfItsKeys() {
    in.put(
            "/runbooks/r",
            "inputs: {n: integer, t: string, sort: object}\nsteps: [{id: a, tool: echo}]")
        .expect(201);
    String route =
        "runbook: r\ninput: {n: labels.n, t: {value: labels.n}, sort: {value: {z: 1, a: 2}}}\n"
            + "labels: {team: {value: shop}}";
    in.put("/routes/r", route).expect(201);
    assertThat(in.put("/routes/r", route).expect(200).get("version").asInt()).isEqualTo(1);

    JsonNode workflow = fire("'n': '7'");

    assertThat(workflow.get("input"))
        .hasToString("{\"n\":7,\"sort\":{\"z\":1,\"a\":2},\"t\":\"labels.n\"}");
    assertThat(workflow.at("/labels/team").asText()).isEqualTo("shop");
  }

  @Test
  void whatARouteNeedsCannotChangeOrGoWithoutIt() {
    String runbook = "prepare: true\ninputs: {%s: string}\nsteps: [{id: a, wait: 1s}]";
    in.put("/runbooks/r", runbook.formatted("pod")).expect(201);
    in.put("/routes/x", "runbook: r\ninput: {pod: labels.pod}\nprepare: {tool: echo}").expect(201);

    assertThat(in.put("/runbooks/r", runbook.formatted("name")).detail(409)).contains("route x");
    assertThat(in.delete("/runbooks/r").detail(409)).contains("route x");
    assertThat(in.delete("/tools/echo").detail(409)).contains("route x");
    assertThat(in.put("/tools/echo", tool("echo")).detail(409)).contains("route x");
    in.put("/runbooks/r", runbook.formatted("pod").replace("1s", "2s")).expect(200);
    apply("", runbook("r", "page"), route("x", "r")).expect(200);
    assertThat(in.put("/routes/y", "runbook: none").detail(400)).contains("unknown runbook");
  }

  @Test
  void aPruneDeletesOnlyItsOwnersAndADryRunSaysSoFirst() {
    apply(PRUNE, tool("t"), runbook("old", "t"), route("x", "old")).expect(200);
    apply("'owner': 'pay',", runbook("theirs", "page")).expect(200);
    String[] renamed = {runbook("new", "page"), route("x", "new")};
    Client reader = in.as("previewer", "read");
    JsonNode audit = in.get("/audit").expect(200);

    List<String> foreseen = changes(apply(reader, PRUNE + "'dry_run': true,", renamed));
    apply(reader, PRUNE, renamed).expect(403);

    assertThat(in.get("/audit").expect(200)).isEqualTo(audit);
    assertThat(changes(apply(PRUNE, renamed)))
        .isEqualTo(foreseen)
        .containsExactly(
            "deleted tool t", "created runbook new", "deleted runbook old", "changed route x");
    assertThat(in.get("/runbooks").expect(200).findValuesAsText("owner"))
        .containsExactly("cart", "pay");
    assertThat(in.get("/audit").text()).contains("deleted tool t, runbook old, for owner cart");
    assertThat(changes(apply(PRUNE, renamed))).isEmpty();
  }

  @Test
  void anOwnerKeepsItsDefinitionUntilThatIsDeletedOrTakenOver() {
    apply("'owner': 'cart',", tool("t")).expect(200);
    in.put("/tools/t", tool("t").replace("/page", "/other")).expect(200);
    apply("", tool("t")).expect(200);

    assertThat(apply("'owner': 'pay',", tool("t"), tool("u")).detail(409))
        .contains("t belongs to cart");
    apply("'owner': 'pay', 'dry_run': true,", tool("t")).expect(409);
    apply("'owner': 'pay', 'take_from': 'ops',", tool("t")).expect(409);
    in.get("/tools/u").expect(404);

    assertThat(apply("'owner': 'pay', 'take_from': 'cart',", tool("t")).expect(200).get("adopted"))
        .hasToString("[{\"kind\":\"tool\",\"name\":\"t\",\"from\":\"cart\"}]");
    in.delete("/tools/t").expect(204);
    assertThat(in.put("/tools/t", tool("t")).expect(201).has("owner")).isFalse();
  }

  @Test
  void aPruneIsRefusedWholeForWhatIsUsedOrHeld() {
    apply(PRUNE, tool("t"), runbook("r", "page")).expect(200);
    apply("'owner': 'pay',", runbook("theirs", "t"), route("x", "r")).expect(200);
    String includer = "{'kind': 'runbook', 'name': 'i', 'steps': [{'id': 'a', 'include': 'r'}]}";

    assertThat(apply(PRUNE, tool("u"), runbook("r", "u")).detail(409))
        .contains("[theirs] call tool t");
    assertThat(apply(PRUNE, tool("u"), tool("t")).detail(409)).contains("route x");
    in.delete("/routes/x").expect(204);
    assertThat(apply(PRUNE, includer, tool("t")).detail(409)).contains("includes runbook r");
    in.put("/runbooks/r/hold", "{}").expect(200);
    assertThat(apply(PRUNE, tool("u"), tool("t")).detail(409)).contains("held");
    in.get("/tools/u").expect(404);

    in.delete("/runbooks/r/hold").expect(200);
    in.put("/runbooks/r/guessing", "{'enabled': false}").expect(200);
    apply(in.as("pruner", "deploy"), PRUNE, tool("t")).expect(403);
  }

  @Test
  void whatWasPrunedCanStillBeHeld() {
    apply(PRUNE, tool("t"), runbook("r", "t")).expect(200);
    apply(PRUNE, tool("u")).expect(200);

    in.put("/tools/t/hold", "{}").expect(200);
    in.put("/runbooks/r/hold", "{}").expect(200);
    in.put("/runbooks/never/hold", "{}").expect(404);
  }

  @Test
  void termsThatCouldDeleteTooMuchAreRefused() {
    apply(PRUNE).expect(400);
    Stream.of(
            "'prune': true,",
            "'owner': '',",
            "'owner': ' a',",
            "'owner': 7,",
            "'dry_run': 'true',",
            "'owner': '%s',".formatted("a".repeat(201)),
            "'take_from': 'a',")
        .forEach(terms -> apply(terms, tool("t")).expect(400));
    apply("'owner': 'https://git.example/shop/runbooks.git#cart',", tool("t")).expect(200);
  }

  @Test
  void twoOwnersThatApplyAtOnceNeverRefuseEachOther() {
    Stream.of("cart", "pay")
        .map(
            team -> CompletableFuture.runAsync(() -> renameOften(team), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(in.get("/runbooks").expect(200).findValuesAsText("name"))
        .containsExactly("cart19", "pay19");
  }

  private void renameOften(String team) {
    for (int i = 0; i < 20; i++) {
      apply(PRUNE.replace("cart", team), runbook(team + i, "page"), route(team, team + i))
          .expect(200);
    }
  }
}
