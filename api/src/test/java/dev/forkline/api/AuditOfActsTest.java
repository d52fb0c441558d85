package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditOfActsTest {
  private static final Rig RIG = Rig.shared();

  @Test
  void actsAndChangesAreOneTrailThatCanBePagedAndFiltered() {
    Client in = RIG.namespace();
    in.put("/runbooks/asks", "steps: [{id: ok, approval: {message: go}}]").expect(201);
    in.put("/grants/a-on-call", "{'role': 'approve'}").expect(201);
    Client dee = RIG.person(in, "dee@example.com", "a-on-call");
    dee.run("w1", "asks");
    in.run("w2", "asks");
    in.run("w3", "asks");
    dee.post("/workflows/w1/approve", "{'step': 'ok'}").expect(200);
    in.put("/hold", "{}").expect(200);
    dee.post("/workflows/w2/refuse", "{'step': 'ok'}").expect(200);
    dee.post("/workflows/w2/resume", "{}").expect(201);
    in.post("/bulk/cancel", "{'workflows': [{'id': 'w3'}, {'id': 'w1'}]}").expect(200);

    List<JsonNode> all = pages(in, "limit=1000");
    assertThat(all.stream().filter(it -> it.has("target")).map(AuditOfActsTest::line))
        .containsExactlyInAnyOrder(
            "root cancel w3",
            "dee@example.com resume w2",
            "dee@example.com refuse w2",
            "dee@example.com approve w1",
            "dee@example.com start w1");
    assertThat(all)
        .map(it -> Instant.parse(it.get("at").asText()))
        .isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(pages(in, "limit=1")).isEqualTo(all);
    assertThat(pages(in, "limit=3")).isEqualTo(all);

    List<JsonNode> hers =
        all.stream().filter(it -> it.get("by").asText().startsWith("dee")).toList();
    assertThat(pages(in, "limit=2&by=dee@example.com")).isEqualTo(hers);
    assertThat(pages(RIG.root.under("/v1"), "by=dee@example.com")).isEqualTo(hers);
    Instant approved = Instant.parse(hers.get(2).get("at").asText());
    assertThat(pages(in, "limit=2&since=" + approved))
        .isEqualTo(
            all.stream()
                .filter(it -> !Instant.parse(it.get("at").asText()).isBefore(approved))
                .toList());
    assertThat(pages(RIG.namespace(), "by=dee@example.com")).isEmpty();
    for (String wrong : List.of("since=yesterday", "by=", "by=a%00b", "cursor=1_2")) {
      in.get("/audit?" + wrong).expect(400);
    }
  }

  private static String line(JsonNode entry) {
    return entry.get("by").asText()
        + " "
        + entry.get("action").asText()
        + " "
        + entry.get("target").asText();
  }

  private static List<JsonNode> pages(Client in, String query) {
    var entries = new ArrayList<JsonNode>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = in.get("/audit?" + query + cursor).expect(200);
      page.get("entries").forEach(entries::add);
      cursor = page.has("next") ? "&cursor=" + page.get("next").asText() : null;
    }
    return entries;
  }
}
