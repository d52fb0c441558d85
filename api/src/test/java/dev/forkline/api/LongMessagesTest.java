package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.observe.Tracing;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** It has a node of its own, since one with a hundred live workflows may refuse more. */
class LongMessagesTest {
  @AutoClose private final Rig rig = new Rig(Tracing.RELAY, ApiLimits.Patience.DEFAULT);

  private final Client team = rig.namespace();

  @Test
  void theyEndAPageEarlyAndAreShownWhole() {
    String message = "x".repeat(65_000);
    team.put("/runbooks/long", "steps: [{id: ask, approval: {message: %s}}]".formatted(message))
        .expect(201);
    IntStream.range(0, 80).forEach(i -> team.run("long" + i, "long"));

    var ids = new ArrayList<String>();
    String cursor = "";
    do {
      JsonNode page = team.get("/workflows?runbook=long" + cursor).expect(200);
      assertThat(page.findValuesAsText("message")).hasSizeBetween(1, 66).containsOnly(message);
      ids.addAll(page.findValuesAsText("id"));
      cursor = page.has("next") ? "&cursor=" + page.get("next").asText() : "";
    } while (!cursor.isEmpty());
    assertThat(ids).hasSize(80).doesNotHaveDuplicates();
    assertThat(team.post("/bulk/cancel", "{'runbook': 'long'}").expect(200).get("workflows"))
        .hasSize(80);
  }
}
