package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an admin of the cluster can do that a namespace's cannot. */
class TenancyTest {
  private static final Rig RIG = Rig.shared();
  private static final List<String> LEVELS = List.of("", "/runbooks/r", "/tools/spare");

  private final Client root = RIG.namespace();
  private final Client tenant = root.as(unique(), "admin");

  @BeforeEach
  void define() {
    root.put("/runbooks/r", "steps: [{id: wake, tool: page}]").expect(201);
    root.put("/tools/spare", "effect: write\nurl: " + RIG.tools.url("/page")).expect(201);
  }

  @Test
  void aTenantCannotLiftOrTakeOverTheClustersHold() {
    for (String level : LEVELS) {
      tenant.put(level + "/hold", "{}").expect(200);
      root.put(level + "/hold", "{'reason': 'abuse'}").expect(200);
      tenant.put(level + "/hold", "{}").expect(403);
      assertThat(tenant.delete(level + "/hold").detail(403)).contains("root");
    }
    tenant.delete("/runbooks/r").expect(403);
    tenant.delete("/tools/spare").expect(403);
    tenant.put("/tools/spare", "{'effect': 'read', 'url': 'http://127.0.0.1:9'}").expect(403);
    assertThat(root.get("/controls").expect(200).findValuesAsText("reason"))
        .containsExactly("abuse", "abuse", "abuse");
  }

  @Test
  void aTenantCannotLoosenTheClustersGuessingSetting() {
    for (String level : LEVELS) {
      root.put(level + "/guessing", "{'enabled': false}").expect(200);
      tenant.put(level + "/guessing", "{'unlimited': true}").expect(403);
      tenant.put(level + "/guessing", "{'enabled': false}").expect(403);
      tenant.delete(level + "/guessing").expect(403);
      if (!level.isEmpty()) {
        tenant.delete(level).expect(403);
      }
      root.delete(level + "/guessing").expect(200);
    }
    root.put("/guessing", "{'budget': 0.5}").expect(200);
    tenant.put("/tools/echo/guessing", "{'budget': 9}").expect(403);
    tenant.put("/tools/echo/guessing", "{'budget': 0.1}").expect(200);
    root.delete("/guessing").expect(200);
    root.put("/runbooks/r/guessing", "{'enabled': true}").expect(200);
    tenant.put("/guessing", "{'budget': 9}").expect(403);
  }

  @Test
  void aControlKeepsItsOwnerWhenItsTokenIsRevoked() {
    String name = unique();
    Client operator = RIG.root.under("/v1").as(name, "admin");
    root.with(operator.token()).put("/hold", "{}").expect(200);
    RIG.root.delete("/v1/tokens/" + name).expect(204);
    Client namesake = tenant.as(name, "admin");
    namesake.delete("/hold").expect(403);

    namesake.put("/tools/page/hold", "{}").expect(200);
    tenant.delete("/tokens/" + name).expect(204);
    tenant.delete("/tools/page/hold").expect(200);
  }

  @Test
  void aListAndABulkCancelSpanNamespaces() {
    String runbook = unique();
    List<Client> teams = List.of(root, RIG.namespace(), RIG.namespace());
    for (Client team : teams) {
      team.put("/runbooks/" + runbook, "steps: [{id: nap, wait: 1h}]").expect(201);
      team.run("same", runbook);
      team.run("other", runbook);
    }
    String filter = "{'runbook': '%s'}".formatted(runbook);
    JsonNode preview = RIG.root.post("/v1/bulk/cancel", filter).expect(200).get("workflows");
    assertThat(preview).hasSize(6);
    assertThat(pageThrough(runbook, "waiting")).hasSize(6).doesNotHaveDuplicates();

    String all = "{'workflows': %s}".formatted(preview);
    tenant.post("/bulk/cancel", all).expect(400);
    RIG.root.post("/v1/bulk/cancel", all).expect(200);
    assertThat(pageThrough(runbook, "waiting")).isEmpty();
    assertThat(pageThrough(runbook, "cancelled")).hasSize(6).doesNotHaveDuplicates();
  }

  private static List<String> pageThrough(String runbook, String status) {
    var rows = new ArrayList<String>();
    String first = "/v1/workflows?limit=1&runbook=%s&status=%s".formatted(runbook, status);
    for (String path = first; ; ) {
      JsonNode page = RIG.root.get(path).expect(200);
      page.get("workflows").forEach(row -> rows.add(row.get("namespace") + "/" + row.get("id")));
      if (!page.has("next")) {
        return rows;
      }
      path = first + "&cursor=" + page.get("next").asText();
    }
  }

  private static String unique() {
    return "n" + UUID.randomUUID();
  }
}
