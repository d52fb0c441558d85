package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ListingTest {
  private final Client team = Rig.shared().namespace();

  @BeforeEach
  void runSome() {
    team.put("/runbooks/quick", "steps: [{id: a, tool: echo}]").expect(201);
    team.put("/runbooks/gated", "steps: [{id: ask, approval: {message: Sure}}]").expect(201);
    team.put("/runbooks/unsure", "steps: [{id: wake, tool: flaky}]").expect(201);
    team.run("e", "gated");
    team.run("d", "quick");
    team.run("c", "unsure");
    team.run("b", "quick");
    team.run("a", "quick");
  }

  @Test
  void thoseThatNeedAPersonComeFirstWhateverThePageSize() {
    for (int size = 1; size <= 6; size++) {
      var ids = new ArrayList<String>();
      String cursor = "";
      do {
        JsonNode page = team.get("/workflows?limit=" + size + cursor).expect(200);
        assertThat(page.get("workflows").size()).isBetween(1, size);
        ids.addAll(page.findValuesAsText("id"));
        cursor = page.has("next") ? "&cursor=" + page.get("next").asText() : "";
      } while (!cursor.isEmpty());
      assertThat(ids).containsExactly("c", "e", "a", "b", "d");
    }
  }

  @Test
  void filtersNarrowTheList() {
    assertThat(ids("?status=completed")).containsExactly("a", "b", "d");
    assertThat(ids("?runbook=gated")).containsExactly("e");
    assertThat(ids("?until=2020-01-01T00:00:00Z")).isEmpty();
    assertThat(ids("?since=2020-01-01T00:00:00%2B01:00")).hasSize(5);
    team.get("/workflows?cursor=nonsense").expect(400);
    team.get("/workflows?limit=1001").expect(400);
  }

  @Test
  void aBulkCancelTouchesOnlyWhatItsPreviewShowed() {
    JsonNode preview = team.post("/bulk/cancel", "{'runbook': 'gated'}").expect(200);
    team.run("later", "gated");
    assertThat(ids("?status=waiting")).containsExactly("later", "e");

    team.post("/bulk/cancel", "{'workflows': %s}".formatted(preview.get("workflows"))).expect(200);

    assertThat(ids("?status=cancelled")).containsExactly("e");
    Rig.until(() -> team.get("/audit").text().contains("cancelled 1 workflows at once"));
  }

  @Test
  void aBulkResolveReportsEachRefusalAndGoesOn() {
    assertThat(team.post("/bulk/resolve", "{'step': 'other'}").expect(200).get("workflows"))
        .isEmpty();
    JsonNode doubt = team.post("/bulk/resolve", "{'step': 'wake'}").expect(200).at("/workflows/0");

    JsonNode result =
        team.post(
                "/bulk/resolve",
                "{'outcome': 'applied', 'workflows': [{'id': 'a', 'step': 'a', 'attempt': 1}, %s]}"
                    .formatted(doubt))
            .expect(200);

    assertThat(result.at("/workflows/0/error").asText()).contains("not in doubt");
    assertThat(team.settled("c").get("status").asText()).isEqualTo("completed");
  }

  private List<String> ids(String query) {
    return team.get("/workflows" + query).expect(200).findValuesAsText("id");
  }
}
