package dev.forkline.e2e.format;

import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Answer;
import dev.forkline.e2e.rig.Api;
import java.util.List;

/** What a fixture's metadata has since format 6: regions, grants, owners and routes. */
record SixthFormatCatalog(Api api) {
  /** For the coordinator's config. */
  static final String CONFIG = "region: north\npublic_url: https://ops.example\n";

  private static final String PLACEMENT = "/v1/cluster/placement";
  private static final String GONE =
      "{kind: 'runbook', name: 'gone', steps: [{id: 'a', wait: '1s'}]}";
  private static final String OWNED =
      """
      {kind: 'runbook', name: 'owned', steps: [{id: 'over', signal: {}}]},
      {kind: 'route', name: 'disks', match: {job: 'disk'}, runbook: 'owned',
       labels: {job: 'labels.job'}, on_resolved: 'over'}
      """;

  void define() {
    api.ask("PUT", PLACEMENT, json("{lead_in: ['north']}")).is(200);
    api.put("/grants/sre", json("{role: 'deploy'}")).isCreated();
    api.post("/tokens", json("{name: 'hook', role: 'signal', expires: '3650d'}")).isCreated();
    apply("cart", OWNED + "," + GONE).is(200);
    apply("cart", OWNED).is(200);
  }

  void assertKept() {
    assertThat(api.ask("GET", PLACEMENT, "").is(200).json().path("lead_in"))
        .isEqualTo(json("['north']"));
    assertThat(api.ask("GET", "/v1/cluster", "").is(200).json().findValuesAsText("region"))
        .contains("north");
    assertThat(api.get("/grants").is(200).json().at("/grants/0/role").asText()).isEqualTo("deploy");
    JsonNode tokens = api.get("/tokens").is(200).json();
    assertThat(tokens.findParents("expires_at"))
        .map(token -> token.path("role").asText())
        .isEqualTo(List.of("signal"));

    assertThat(apply("cart", OWNED).is(200).json().get("changes")).isEmpty();
    apply("another", OWNED).isProblem(409);
    assertThat(api.put("/runbooks/gone", json(GONE)).isCreated().json().path("version").asInt())
        .as("a deleted runbook's versions go on")
        .isEqualTo(2);
  }

  private Answer apply(String owner, String documents) {
    return api.post(
        "/apply", json("{owner: '%s', prune: true, documents: [%s]}", owner, documents));
  }
}
