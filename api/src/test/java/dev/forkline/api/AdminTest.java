package dev.forkline.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.testkit.FreePorts;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminTest {
  private static final Rig RIG = Rig.shared();

  private final Client team = RIG.namespace();

  @Test
  void aRunbookGetsANewVersionOnlyWhenItChanges() {
    team.put("/runbooks/r", "steps: [{id: a, tool: echo}]").expect(201);
    assertThat(
            team.put("/runbooks/r", "{'steps': [{'tool': 'echo', 'id': 'a'}]}")
                .expect(200)
                .get("version")
                .asInt())
        .isEqualTo(1);
    assertThat(
            team.put("/runbooks/r", "steps: [{id: b, tool: page}]")
                .expect(200)
                .get("version")
                .asInt())
        .isEqualTo(2);

    assertThat(team.get("/runbooks/r?version=1").expect(200).at("/document/steps/0/id").asText())
        .isEqualTo("a");
    team.get("/runbooks/r?version=3").expect(404);
    assertThat(team.get("/runbooks").expect(200).at("/runbooks/0/tools/0").asText())
        .isEqualTo("page");
    assertThat(team.get("/tools").expect(200).findValuesAsText("effect"))
        .containsExactly("read", "write", "write");
    assertThat(team.get("").expect(200).get("runbooks").asInt()).isEqualTo(1);
  }

  @Test
  void aBadRunbookIsToldEveryMistakeWithItsLine() {
    JsonNode problem =
        team.put("/runbooks/r", "steps:\n  - {id: a, tool: ecko}\n  - {id: b, tool: echo, arg: {}}")
            .expect(400);

    assertThat(problem.get("errors").findValuesAsText("line")).containsExactly("2", "3");
    assertThat(problem.get("detail").asText()).contains("ecko", "args");
  }

  @Test
  void aToolCannotChangeOrGoFromUnderItsRunbook() {
    team.put(
            "/runbooks/r",
            "steps: [{id: a, tool: page, idempotency_key: k, idempotency_window: 1m}]")
        .expect(201);
    String asRead = "effect: read\nurl: %s".formatted(RIG.tools.url("/page"));

    assertThat(team.put("/tools/page", asRead).detail(409)).contains("runbook r");
    assertThat(team.delete("/tools/page").detail(409)).contains("[r]");

    team.put("/runbooks/r", "steps: [{id: a, tool: page}]").expect(200);
    team.put("/tools/page", asRead).expect(200);
    team.delete("/runbooks/r").expect(204);
    team.delete("/tools/page").expect(204);
    team.get("/tools/page").expect(404);
  }

  @Test
  void aHoldAtAnyLevelKeepsAWriteBackUntilItIsReleased() {
    team.put("/runbooks/r", "steps: [{id: wake, tool: page}]").expect(201);
    int n = 0;
    for (Client level :
        List.of(
            team.under("/tools/page"),
            team.under("/runbooks/r"),
            team,
            RIG.root.under("/v1/cluster"))) {
      String id = "held" + n++;
      level.put("/hold", "{'reason': 'drill'}").expect(200);
      assertThat(team.run(id, "r").at("/waiting/for").asText()).isEqualTo("hold");
      assertThat(team.get("/controls").expect(200).at("/holds/0/reason").asText())
          .isEqualTo("drill");
      assertThat(RIG.tools.callsOf(id)).isEmpty();

      level.delete("/hold").expect(200);
      team.get("/workflows/" + id + "?wait=60s&while=waiting").expect(200);
      assertThat(team.settled(id).get("status").asText()).isEqualTo("completed");
    }
    team.put("/tools/pgae/hold", "{}").expect(404);
  }

  @Test
  void guessingSettingsAreListedAndAudited() {
    team.put("/guessing", "{'budget': 0.25}").expect(200);
    JsonNode controls =
        team.as("ops", "admin").put("/tools/echo/guessing", "{'enabled': false}").expect(200);

    assertThat(controls.at("/guessing/0/budget").asDouble()).isEqualTo(0.25);
    assertThat(controls.at("/guessing/1/enabled").asBoolean(true)).isFalse();
    JsonNode page = team.get("/audit?limit=1").expect(200);
    assertThat(page.at("/entries/0/by").asText()).isEqualTo("ops");
    assertThat(page.at("/entries/0/action").asText())
        .isEqualTo("set guessing for tool echo to off");
    assertThat(team.get("/audit?limit=1&cursor=" + page.get("next").asText()).text())
        .contains("created token ops");
    assertThat(team.delete("/guessing").expect(200).get("guessing")).hasSize(1);
    team.put("/guessing", "{'budget': -1}").expect(400);
  }

  @Test
  void aSecretIsShownOnceAndNeverStored() {
    Client bot = team.as("bot", "run");
    String secret = requireNonNull(bot.token());

    assertThat(RIG.root.with(secret).get("/v1/whoami").expect(200).get("role").asText())
        .isEqualTo("run");
    assertThat(team.get("/tokens").text()).contains("bot").doesNotContain(secret);
    assertThat(RIG.coordinator().catalog().state().toString()).doesNotContain(secret);
    team.post("/tokens", "{'name': 'bot', 'role': 'read'}").expect(409);
    team.post("/tokens", "{'name': 'root', 'role': 'read'}").expect(409);
    RIG.namespace().delete("/tokens/bot").expect(404);
  }

  @Test
  void theClusterShowsItselfAndGuardsItsDangerousCommands() {
    JsonNode cluster = RIG.root.get("/v1/cluster").expect(200);

    assertThat(cluster.at("/coordinators/0/state").asText()).isEqualTo("ready");
    Rig.until(
        () ->
            RIG.root.get("/v1/cluster").expect(200).at("/coordinators/0/data_bytes").asLong() > 0);
    assertThat(cluster.get("shards").findValuesAsText("leader")).containsExactly("c0", "c0");
    assertThat(cluster.at("/workers/0/id").asText()).isEqualTo("w0");
    RIG.root.with(null).get("/readyz").expect(200);
    RIG.root.delete("/v1/cluster/coordinators/c0").expect(409);
    assertThat(cluster.at("/coordinators/0/region").asText()).isEqualTo("default");
    assertThat(cluster.get("survives_loss_of")).isEmpty();
    assertThat(cluster.get("placement_warnings")).isEmpty();
    RIG.root.put("/v1/cluster/growth", "{'shards': 1024}").expect(400);
    RIG.root.put("/v1/cluster/growth", "{'shards': 3}").expect(409);
    assertThat(RIG.root.put("/v1/cluster/growth", "{'shards': 2}").expect(202).has("growth"))
        .isFalse();
    RIG.root.delete("/v1/cluster/growth").expect(200);
    RIG.root.post("/v1/cluster/go-on", "{}").expect(400);
    assertThat(
            RIG.root.post("/v1/cluster/go-on", "{'accept_loss': true}").expect(200).get("groups"))
        .isEmpty();
  }

  @Test
  void aBackupIsAWholeZipFile() throws IOException {
    Client.Response backup = RIG.root.get("/v1/cluster/backup");

    assertThat(backup.status()).isEqualTo(200);
    int entries = 0;
    try (var zip = new ZipInputStream(new ByteArrayInputStream(backup.bytes()))) {
      while (zip.getNextEntry() != null) {
        entries++;
      }
    }
    assertThat(entries).isGreaterThan(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'every': '9s', 'to': 's3://abc/p', 'keep': 1, 'endpoint': 'URL'",
        "'every': 300, 'to': 's3://abc/p', 'keep': 1, 'endpoint': 'URL'",
        "'every': '5m', 'to': 'abc/p', 'keep': 1, 'endpoint': 'URL'",
        "'every': '5m', 'to': 's3://abc/p', 'keep': 0, 'endpoint': 'URL'",
        "'every': '5m', 'to': 's3://abc/p', 'endpoint': 'URL'",
        "'every': '5m', 'to': 's3://abc/p', 'keep': 1, 'endpoint': 'URL?a=b'",
        "'every': '5m', 'to': 's3://abc/p', 'keep': 1, 'endpoint': 'ftp:URL'",
        "'every': '5m', 'to': 's3://abc/p', 'keep': 1, 'endpoint': 'URL', 'secret': 'x'"
      })
  void aScheduleOfBackupsThatCannotWorkIsRefused(String fields) {
    String path = "/v1/cluster/backups";

    RIG.root
        .put(path, "{" + fields.replace("URL", "http://127.0.0.1:" + FreePorts.one()) + "}")
        .expect(400);
    assertThat(RIG.root.get(path).expect(200)).isEmpty();
  }

  @Test
  void aPlacementKeepsWhatIsLeftOutAndChangesNothingIfAPartIsRefused() {
    String path = "/v1/cluster/placement";
    JsonNode before = RIG.root.get(path).expect(200);
    int replicas = before.get("replicas").asInt();

    assertThat(RIG.root.put(path, "{'lead_in': ['default']}").expect(200).get("replicas").asInt())
        .isEqualTo(replicas);
    for (String wrong :
        List.of(
            "{'lead_in': [], 'replicas': 5}",
            "{'replicas': 2}",
            "{'lead_in': 'a'}",
            "{'lead_in': ['a b']}",
            "{'lead_in': [1]}",
            "{'leadin': []}")) {
      RIG.root.put(path, wrong).expect(400);
    }
    assertThat(RIG.root.put(path, "{'replicas': " + replicas + "}").expect(200).get("lead_in"))
        .hasToString("[\"default\"]");
    assertThat(RIG.root.put(path, "{'lead_in': []}").expect(200)).isEqualTo(before);
  }
}
