package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a bulk request may touch, and what it says that it did. */
class BulkTest {
  private static final Rig RIG = Rig.shared();
  private static final String SHARED =
      "{id: wake, tool: flaky, idempotency_key: cart, idempotency_window: 1h}";

  private final Client team = RIG.namespace();

  @AfterEach
  void restoreTheLeader() {
    RIG.leader = _ -> null;
    RIG.restore = null;
  }

  @BeforeEach
  void define() {
    team.put("/runbooks/lone", "steps: [{id: wake, tool: flaky}]").expect(201);
    team.put("/runbooks/wakes", "steps: [%s]".formatted(SHARED)).expect(201);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          steps.wake != null | | {}
          steps.wake != null | , 'output': null | 7
          steps.wake.incident | , 'output': {'id': 1} | {'incident': 1}
          """)
  void anOutputThatLacksWhatIsReadIsRefused(String read, String lacking, String enough) {
    team.put(
            "/runbooks/reads",
            "steps: [{id: wake, tool: flaky}]\noutput: ${{ %s }}".formatted(read))
        .expect(201);
    team.run("w", "reads");

    assertThat(resolve(applied(lacking), "w").at("/workflows/0/error").asText()).contains("lacks");
    assertThat(status("w")).isEqualTo("in_doubt");

    resolve(applied(", 'output': " + enough), "w");
    assertThat(status("w")).isEqualTo("completed");
  }

  @Test
  void whatAnotherRunbookReadsOfASharedWriteCountsUnlessTheRequestInsists() {
    team.put("/runbooks/tells", "steps: [%s]\noutput: ${{ steps.wake.incident }}".formatted(SHARED))
        .expect(201);

    String elsewhere = SHARED.replace("cart", "\"db/${{ input.name }}\"");
    team.put("/runbooks/apart", "steps: [%s]\noutput: ${{ steps.wake.url }}".formatted(elsewhere))
        .expect(201);

    assertThat(team.run("sender", "wakes").at("/next_step/needed_by_sharers"))
        .hasToString("[\"/incident\"]");
    assertThat(team.run("own", "lone").get("next_step").has("needed_by_sharers")).isFalse();
    assertThat(resolve(applied(""), "sender").findValuesAsText("error")).hasSize(1);
    assertThat(resolve(applied(", 'force': true"), "sender").findValuesAsText("error")).isEmpty();
  }

  @Test
  void aRefusalAfterATryWithNoAnswerMayBeThatTrysOwnWork() {
    team.run("w", "lone");
    String body =
        "{'outcome': 'applied', 'workflows': [{'id': 'w', 'step': 'wake', 'attempt': 1}]}"
            .replace('\'', '"');
    Function<String, JsonNode> tryAs =
        mark ->
            team.send("POST", "/bulk/resolve", body, "Forkline-Request", "a".repeat(16) + mark)
                .expect(200)
                .at("/workflows/0");
    assertThat(tryAs.apply("").has("error")).isFalse();

    assertThat(tryAs.apply("; again").path("unavailable").asBoolean()).isTrue();
    assertThat(tryAs.apply("").fieldNames())
        .toIterable()
        .contains("error")
        .doesNotContain("unavailable");
  }

  @Test
  void aSharerIsListedAndResolvedOnlyWithItsSender() {
    team.put("/runbooks/too", "steps: [%s]".formatted(SHARED)).expect(201);
    team.run("sender", "wakes");
    team.run("sharer", "too");

    JsonNode preview = team.post("/bulk/resolve", "{'runbook': 'too'}").expect(200);

    assertThat(preview.get("workflows")).isEmpty();
    assertThat(preview.at("/left_out/0/shared_from").asText()).isEqualTo("sender");
    assertThat(resolve(applied(""), "sharer").at("/workflows/0/error").asText()).contains("sender");
    assertThat(status("sender")).isEqualTo("in_doubt");
  }

  @Test
  void aSenderThatHasCarriedOnIsJudgedWithItsSharers() {
    team.put(
            "/runbooks/goes-on",
            "steps: [%s]".formatted(SHARED.replace("}", ", on_doubt: continue}")))
        .expect(201);
    team.put("/runbooks/tells", "steps: [%s]\noutput: ${{ steps.wake.incident }}".formatted(SHARED))
        .expect(201);
    team.run("sender", "goes-on");
    team.run("sharer", "tells");
    JsonNode listed = team.post("/bulk/resolve", "{}").expect(200).get("workflows");

    JsonNode answer =
        team.post("/bulk/resolve", "{'outcome': 'applied', 'workflows': %s}".formatted(listed))
            .expect(200);

    assertThat(answer.findValuesAsText("error")).hasSize(2).allMatch(it -> it.contains("lacks"));
    assertThat(status("sharer")).isEqualTo("in_doubt");
  }

  @Test
  void anEndedWorkflowWithSeveralDoubtsIsLeftOut() {
    team.put(
            "/runbooks/goes-on",
            """
    steps: [{id: wake, tool: flaky, for_each: [owner, boss], on_doubt: continue,
             idempotency_key: "${{ item }}", idempotency_window: 1h}]
    """)
        .expect(201);
    team.run("w", "goes-on");

    assertThat(team.post("/bulk/resolve", "{}").expect(200).get("workflows")).isEmpty();
    assertThat(errorOfAWordOn("w")).contains("several");
  }

  @Test
  void aDoubtThatHoldsAKeyIsListedWhileItsSenderGoesOn() {
    team.put(
            "/runbooks/goes-on",
            """
    steps: [{id: wake, tool: flaky, on_doubt: continue, idempotency_key: k, idempotency_window: 1s},
            {id: ask, approval: {message: Go on}}]
    """)
        .expect(201);
    team.run("w", "goes-on");
    assertThat(status("w")).isEqualTo("waiting");

    var doubts = team.get("/workflows?status=in_doubt").expect(200);
    assertThat(doubts.at("/workflows/0/in_doubt/step").asText()).isEqualTo("wake");
    assertThat(team.get("/workflows").expect(200).findValuesAsText("for"))
        .containsExactly("approval");
    var listed = team.post("/bulk/resolve", "{}").expect(200).get("workflows");
    team.post("/bulk/resolve", "{'outcome': 'applied', 'workflows': %s}".formatted(listed))
        .expect(200);

    assertThat(team.get("/workflows?status=in_doubt").expect(200).get("workflows")).isEmpty();
  }

  @Test
  void thatDoubtIsInItsSendersStateUntilItIsResolved() {
    team.put(
            "/runbooks/goes-on",
            """
            steps: [{id: wake, tool: flaky, args: {who: ann}, on_doubt: continue,
                     idempotency_key: k, idempotency_window: 1s},
                    {id: ask, approval: {message: Go on}}]
            """)
        .expect(201);
    team.run("w", "goes-on");

    var state = team.get("/workflows/w").expect(200);
    assertThat(state.has("in_doubt")).isFalse();
    var doubt = state.at("/carried_doubts/0");
    assertThat(doubt.at("/args/who").asText()).isEqualTo("ann");
    assertThat(doubt.path("tool").asText()).isEqualTo("flaky");
    assertThat(doubt.path("idempotency_key").asText()).isNotEmpty();
    assertThat(doubt.path("halted").asBoolean()).isTrue();

    String word =
        "{'step': %s, 'attempt': %s, 'outcome': 'not_applied'}"
            .formatted(doubt.get("step"), doubt.get("attempt"));
    var after = team.post("/workflows/w/resolve", word).expect(200);
    assertThat(after.has("carried_doubts")).isFalse();
    assertThat(after.path("status").asText()).isEqualTo("waiting");
  }

  @Test
  void aSharerThatHasCarriedOnNeedsItsSenderInTheList() {
    team.put(
            "/runbooks/goes-on",
            "steps: [%s]".formatted(SHARED.replace("}", ", on_doubt: continue}")))
        .expect(201);
    team.run("sender", "wakes");
    team.run("sharer", "goes-on");

    assertThat(errorOfAWordOn("sharer")).contains("sender", "not in this list");
  }

  private String errorOfAWordOn(String id) {
    String list =
        "{'outcome': 'not_applied', 'workflows': [{'id': '%s', 'step': 'wake', 'attempt': 1}]}"
            .formatted(id);
    return team.post("/bulk/resolve", list).expect(200).at("/workflows/0/error").asText();
  }

  @Test
  void aPreviewThatLacksSharersSaysThatThereAreMore() {
    team.run("sender", "wakes");
    var _ =
        IntStream.range(0, 1000)
            .boxed()
            .gather(Gatherers.mapConcurrent(10, i -> team.run("w" + i, "wakes")))
            .toList();

    JsonNode preview = team.post("/bulk/resolve", "{}").expect(200);

    assertThat(preview.get("workflows")).hasSize(1000);
    assertThat(preview.get("more").asBoolean()).isTrue();
  }

  @Test
  void sharersGetTheirSendersAnswer() {
    List<String> ids = List.of("a", "b", "c", "d");
    ids.forEach(id -> team.run(id, "wakes"));
    JsonNode listed = team.post("/bulk/resolve", "{}").expect(200).get("workflows");

    JsonNode answer =
        team.post("/bulk/resolve", "{'outcome': 'applied', 'workflows': %s}".formatted(listed))
            .expect(200);

    assertThat(answer.findValuesAsText("id")).containsExactlyElementsOf(ids.reversed());
    assertThat(answer.findValuesAsText("error")).isEmpty();
    ids.forEach(id -> Rig.until(() -> status(id).equals("completed")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true | true | AwaitVerdict sharer, Resolve sender, SendRest sharer
          true | false | AwaitVerdict sharer, Resolve sender
          false | true | Resolve sender
          """)
  void sendRestReachesTheListedSharersOnceTheirSenderHasAcceptedIt(
      boolean sendRest, boolean accepted, String expected) {
    List.of("sender", "sharer", "unlisted").forEach(id -> team.run(id, "wakes"));
    RIG.restore = new Restore("restore", RIG.coordinator().now());
    var asked = new CopyOnWriteArrayList<String>();
    RIG.leader =
        request -> {
          if (!(request instanceof Request.Get)) {
            asked.add(request.getClass().getSimpleName() + " " + request.key().id());
          }
          return request instanceof Request.Resolve && !accepted
              ? new Reply.Refused(Reply.Cause.CONFLICT, "Another word came first.")
              : null;
        };

    team.post(
            "/bulk/resolve",
            """
            {'outcome': 'applied', 'send_rest': %s, 'workflows': [
              {'id': 'sharer', 'step': 'wake', 'attempt': 1},
              {'id': 'sender', 'step': 'wake', 'attempt': 1}]}
            """
                .formatted(sendRest))
        .expect(200);

    assertThat(String.join(", ", asked)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"wake, false, true", "wake, true, false", "undo:wake, false, false"})
  void aBulkWordDoesNotAnswerWhetherTheOldClusterUndidAnything(
      String step, boolean asks, boolean sent) {
    team.run("w", "lone");
    String namespace = team.post("/bulk/resolve", "{}").expect(200).findValue("namespace").asText();
    RIG.restore = new Restore("restore", RIG.coordinator().now());
    var key = new WorkflowKey(namespace, "w");
    var real = (Reply.Found) RIG.coordinator().ask(Request.Get.now(key)).join();
    var doubt =
        new Doubt(new WriteId(key, "n", step, 0), 1, true, "restored", Json.NULL, true, null);
    Phase asking =
        Phase.Doubting.of(
            List.of(
                new ShownDoubt(
                    step, null, asks ? doubt.adding(Doubt.undoQuestion("drain")) : doubt, 0)));
    var restored =
        new Reply.Found(
            real.submission(), real.progress().withPhase(asking), List.of(), false, real.remarks());
    var words = new CopyOnWriteArrayList<Request>();
    RIG.leader =
        request -> {
          if (!(request instanceof Request.Get)) {
            words.add(request);
          }
          return restored;
        };

    JsonNode answer =
        team.post(
                "/bulk/resolve",
                """
                {'outcome': 'not_applied', 'send_rest': true,
                 'workflows': [{'id': 'w', 'step': '%s', 'attempt': 1}]}
                """
                    .formatted(step))
            .expect(200);

    assertThat(words).hasSize(sent ? 1 : 0);
    assertThat(answer.at("/workflows/0").has("error")).isEqualTo(!sent);
  }

  @Test
  void aDoubtThatIsBeingCancelledIsNotListedForCancellingAgain() {
    team.put("/runbooks/undoes", "steps: [{id: wake, tool: flaky, undo: {tool: page}}]")
        .expect(201);
    team.run("old", "undoes");
    team.run("new", "lone");
    team.run("untouched", "lone");

    team.post("/workflows/new/cancel", "").expect(200);
    team.post("/workflows/old/cancel", "{'undo': true}").expect(200); // It may still write.

    assertThat(team.post("/bulk/cancel", "{}").expect(200).findValuesAsText("id"))
        .containsExactlyInAnyOrder("old", "untouched");
  }

  @Test
  void aCancelOfWhatHasEndedLeavesNoEntry() {
    team.put("/runbooks/quick", "steps: [{id: look, tool: echo}]").expect(201);
    team.run("over", "quick");
    team.run("open", "lone");

    team.post("/bulk/cancel", "{'workflows': []}").expect(200);
    team.post("/bulk/cancel", "{'workflows': [{'id': 'over'}, {'id': 'open'}]}").expect(200);

    Rig.until(() -> team.get("/audit").text().contains("at once"));
    assertThat(team.get("/audit").expect(200).findValuesAsText("action"))
        .filteredOn(action -> action.contains("at once"))
        .containsExactly("cancelled 1 workflows at once");
  }

  @Test
  void anItemCannotHaveAnOutcomeOfItsOwn() {
    String item = "{'id': 'w', 'step': 'wake', 'attempt': 1, 'outcome': 'not_applied'}";

    assertThat(
            team.post("/bulk/resolve", "{'outcome': 'applied', 'workflows': [%s]}".formatted(item))
                .detail(400))
        .contains("workflows[0].outcome");
  }

  private static String applied(@Nullable String more) {
    return "'outcome': 'applied'" + (more == null ? "" : more);
  }

  private JsonNode resolve(String verdict, String id) {
    return team.post(
            "/bulk/resolve",
            "{%s, 'workflows': [{'id': '%s', 'step': 'wake', 'attempt': 1}]}"
                .formatted(verdict, id))
        .expect(200);
  }

  private String status(String id) {
    return team.settled(id).get("status").asText();
  }
}
