package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.Json;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Several writes of one workflow are in doubt at once. */
class GroupDoubtsTest {
  private static final Rig RIG = Rig.shared();

  private final Client team = RIG.namespace();

  private JsonNode run(String runbook) {
    team.put("/runbooks/own", runbook).expect(201);
    return team.run("w", "own");
  }

  private JsonNode doubts(int count) {
    Rig.until(() -> team.settled("w").path("doubts").size() == count);
    return team.settled("w").path("doubts");
  }

  private Client.Response resolve(String which) {
    return team.post(
        "/workflows/w/resolve", "{'attempt': 1, 'outcome': 'applied', %s}".formatted(which));
  }

  private JsonNode preview() {
    return team.post("/bulk/resolve", "{'runbook': 'own'}").expect(200).path("workflows");
  }

  @Test
  void eachMemberTellsOfItsOwnWriteAndABulkResolveTakesOnlyTheLast() {
    run(
        """
        steps: [{together: [{id: a, tool: flaky, args: {n: 1}}, {id: b, tool: flaky, args: {n: 2}}]}]
        output: ${{ steps.b.id }}
        """);
    JsonNode doubts = doubts(2);

    assertThat(team.settled("w").path("in_doubt")).isEqualTo(doubts.path(0));
    assertThat(doubts.findValuesAsText("n")).containsExactly("1", "2");
    assertThat(doubts.findValuesAsText("idempotency_key")).hasSize(2).doesNotHaveDuplicates();
    assertThat(doubts.at("/1/needed_output/0").asText()).isEqualTo("/id");
    assertThat(preview()).isEmpty();
    String list = "{'outcome': 'applied', 'workflows': [{'id': 'w', 'step': 'a', 'attempt': 1}]}";
    assertThat(team.post("/bulk/resolve", list).expect(200).at("/workflows/0/error").asText())
        .contains("several");

    assertThat(resolve("'step': 'b'").detail(400)).contains("/id");
    resolve("'step': 'b', 'output': {'id': 7}").expect(200);
    Rig.until(() -> preview().size() == 1);
    resolve("'step': 'a'").expect(200);
    assertThat(team.settled("w").path("output").asInt()).isEqualTo(7);
  }

  @Test
  void anItemIsResolvedOnlyByItsIndex() {
    run("steps: [{id: s, tool: flaky, for_each: [1, 2], at_once: 2}]");
    assertThat(doubts(2).findValuesAsText("index")).containsExactly("0", "1");

    resolve("'step': 's', 'index': 1, 'output': 9").expect(200);
    resolve("'step': 's', 'index': 1").expect(409);
    assertThat(resolve("'step': 's'").detail(400)).contains("index");
    assertThat(preview()).isEmpty();
    resolve("'step': 's', 'index': 0, 'output': 8").expect(200);

    assertThat(team.settled("w").at("/steps/0/output")).hasToString("[8,9]");
  }

  @Test
  void anEndedWorkflowListsEachDoubtThatHoldsAKey() {
    run(
        """
    steps:
      - {id: s, tool: flaky, for_each: [1, 2], at_once: 2, args: {n: "${{ item }}"},
         idempotency_key: "${{ item }}", idempotency_window: 1h, on_doubt: continue}
      - {id: t, tool: flaky, args: {n: 3}, idempotency_key: last, idempotency_window: 1h,
         on_doubt: continue}
    """);
    JsonNode state = team.settled("w");
    JsonNode doubts = state.path("doubts");

    assertThat(state.path("status").asText()).isEqualTo("completed");
    assertThat(state.has("next_step")).isFalse();
    assertThat(doubts.findValuesAsText("n")).containsExactly("1", "2", "3");
    assertThat(doubts.findValuesAsText("index")).containsExactly("0", "1");
    assertThat(doubts.findValuesAsText("halted")).hasSize(3);
    assertThat(doubts.findValuesAsText("idempotency_key")).hasSize(3).doesNotHaveDuplicates();

    String word =
        "{'step': 's', 'index': 1, 'attempt': %s, 'outcome': 'applied'}"
            .formatted(doubts.at("/1/attempt"));
    assertThat(
            team.post("/workflows/w/resolve", word)
                .expect(200)
                .path("doubts")
                .findValuesAsText("n"))
        .containsExactly("1", "3");
  }

  @ParameterizedTest
  @CsvSource({"doubts, wait: 1ms", "carried_doubts, approval: {message: Go on}"})
  void eachDoubtOfOneForEachTellsOfItsOwnWrite(String field, String nextStep) {
    run(
        """
        steps:
          - {id: s, tool: flaky, for_each: [1, 2], args: {n: "${{ item }}"},
             idempotency_key: "${{ item }}", idempotency_window: 1h, on_doubt: continue}
          - {id: t, %s}
        """
            .formatted(nextStep));
    Rig.until(() -> team.settled("w").path(field).size() == 2);
    JsonNode doubts = team.settled("w").path(field);

    assertThat(doubts.findValuesAsText("attempt")).containsExactly("1", "1001");
    assertThat(doubts.findValuesAsText("n")).containsExactly("1", "2");
    assertThat(doubts.findValuesAsText("idempotency_key")).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aLongPollOutlastsAChangeOfDoubtsThatLeavesTheStatus() {
    run("steps: [{id: s, tool: flaky, for_each: [1, 2], at_once: 2}]");
    doubts(2);
    var next = new AtomicInteger();
    RIG.leader =
        request -> {
          if (!(request instanceof Request.Get get && get.whileStatus() == Status.IN_DOUBT)) {
            return null;
          }
          var reply = RIG.coordinator().ask(get);
          // This is an event loop of the API, so a call to that could wait for itself.
          var word =
              new Request.Resolve(
                  get.key(), "s", 1, Json.NULL, false, "test", null, next.getAndIncrement(), null);
          assertThat(RIG.coordinator().ask(word).join()).isInstanceOf(Reply.Found.class);
          return reply.join();
        };
    try {
      JsonNode state = team.get("/workflows/w?wait=10m&while=in_doubt").expect(200);

      assertThat(state.path("status").asText()).isEqualTo("completed");
    } finally {
      RIG.leader = _ -> null;
    }
  }
}
