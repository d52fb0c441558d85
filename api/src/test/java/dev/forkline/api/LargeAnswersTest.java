package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Answers whose values are streamed from the store. */
class LargeAnswersTest {
  private static final String TEXT =
      IntStream.range(0, 100_000).mapToObj(n -> "é" + n).collect(Collectors.joining());

  private final Client team = Rig.shared().namespace();
  private JsonNode state;

  @BeforeEach
  void run() {
    team.put(
            "/runbooks/r",
            """
        steps:
          - {id: one, tool: echo, args: {text: "${{ input.text }}"}}
          - {id: each, tool: echo, for_each: [1, 2], args: {text: "${{ steps.one.text }}", n: "${{ item }}"}}
          - {id: small, tool: echo, args: {n: "${{ steps.each[1].n }}"}}
        output: "${{ steps.one }}"
        """)
        .expect(201);
    JsonNode first =
        team.put("/workflows/w", "{'runbook': 'r', 'input': {'text': '%s'}}".formatted(TEXT))
            .expect(201);
    assertThat(first.at("/input/text").asText()).isEqualTo(TEXT);
    state = team.settled("w");
  }

  @Test
  void theStateAndTheEventsHoldEveryValueWhole() {
    for (String path : List.of("/input", "/steps/0/args", "/steps/1/output/1", "/output")) {
      assertThat(state.at(path + "/text").asText()).as(path).isEqualTo(TEXT);
    }
    List<JsonNode> events =
        team.get("/workflows/w/events")
            .text()
            .lines()
            .filter(line -> line.startsWith("data: "))
            .map(line -> Json.parse(line.substring("data: ".length())).tree())
            .toList();
    assertThat(events)
        .containsExactly(state.at("/steps/0"), state.at("/steps/1"), state.at("/steps/2"), state);
    assertThat(team.get("/workflows/w/timeline").expect(200).at("/steps/1/items").asInt())
        .isEqualTo(2);
  }

  @Test
  void aClientCanAskForDigestsInPlaceOfOutputs() {
    for (String query : List.of("digests=true", "digests=true&wait=10s")) {
      JsonNode steps = team.get("/workflows/w?" + query).expect(200).get("steps");
      for (int i = 0; i < 3; i++) {
        assertThat(steps.get(i).has("output")).isFalse();
        assertThat(steps.get(i).get("output_digest").asText())
            .isEqualTo(Json.inOrder(state.at("/steps/" + i + "/output")).digest());
      }
    }
  }

  @Test
  void aClientCanLeaveOutTheStepsThatItHas() {
    JsonNode rest = team.get("/workflows/w?wait=10s&after=2&from=2").expect(200);

    assertThat(rest.get("steps_from").asInt()).isEqualTo(2);
    assertThat(rest.get("steps")).containsExactly(state.at("/steps/2"));
    assertThat(state.has("steps_from")).isFalse();
  }
}
