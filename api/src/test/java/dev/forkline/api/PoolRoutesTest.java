package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.TokenTable;
import dev.forkline.transport.TokenStanding;
import dev.forkline.transport.WorkerToken;
import dev.forkline.transport.config.NodeConfig;
import dev.forkline.worker.Worker;
import dev.forkline.worker.secret.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pools as a namespace's admin and a machine's owner use them. */
class PoolRoutesTest {
  private static final Rig RIG = Rig.shared();

  @TempDir Path directory;
  private final Client team = RIG.namespace();
  private final String token = team.put("/pools/site", "{}").expect(201).get("token").asText();

  @Test
  void aPoolIsMadeOnceAndItsTokenOpensNoRoute() {
    team.put("/pools/site", "{}").expect(409);
    RIG.namespace().put("/pools/site", "{}").expect(201);

    team.with(token).get("/pools/site").expect(401);
    RIG.root.with(token).get("/v1/whoami").expect(401);
    assertThat(team.get("/pools").text()).contains("site").doesNotContain(token);
  }

  @Test
  void norALinkAsOneOfTheClustersOwnWorkers() {
    TokenTable tokens = RIG.coordinator().catalog().state().tokenTable();

    assertThat(tokens.standingOf(WorkerToken.parse(token).hash()))
        .isEqualTo(TokenStanding.Refused.UNKNOWN);
  }

  @Test
  void aRepeatedRequestIsNotShownATokenThatWasNeverStored() {
    team.put("/pools/other", "{}", "Forkline-Request", "0123456789abcdef").expect(201);

    team.put("/pools/other", "{}", "Forkline-Request", "0123456789abcdef; again").expect(409);
  }

  @Test
  void aToolMustNameAPoolOfItsOwnNamespace() {
    String tool = "effect: read\npool: site\nurl: http://prometheus";

    assertThat(RIG.namespace().put("/tools/t", tool).detail(400)).contains("pool create site");
  }

  @Test
  void aCallWaitsForItsPoolsWorkerWhichHasItsOwnListAndSecrets() throws IOException {
    team.put("/hosts", "{'allow': ['nowhere.example']}").expect(200);
    define("write", "body: {key: '${{ secrets.KEY }}'}");
    team.put("/workflows/waits", "{'runbook': 'r'}").expect(201);
    Rig.until(() -> team.get("/workflows/waits").text().contains("no_worker"));

    Files.writeString(directory.resolve("KEY"), "hunter22");
    try (var _ = worker("allow: [127.0.0.0/8]\nsecrets: .")) {
      assertThat(team.settled("waits").at("/steps/0/output/key").asText()).isEqualTo("[secret]");
      assertThat(RIG.tools.callsOf("waits"))
          .singleElement()
          .extracting(call -> new String(call.body(), UTF_8))
          .asString()
          .contains("hunter22");
      assertThat(team.get("/pools/site").expect(200).at("/workers/0/id").asText()).isEqualTo("w0");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "allow: [10.0.0.0/8, '127.0.0.1:1']"})
  void aCallOutsideAllowFailsUnsent(String allow) throws IOException {
    define("write", "");
    try (var _ = worker(allow)) {
      assertThat(team.run("barred", "r").at("/steps/0/error").asText()).contains("\"allow\"");
      assertThat(RIG.tools.callsOf("barred")).isEmpty();
    }
  }

  @Test
  void allowCoversATokenUrl() throws IOException {
    define("read", "oauth: {token_url: 'http://localhost:1/t', client_id: a, client_secret: KEY}");
    try (var _ = worker("allow: [127.0.0.1]")) {
      assertThat(team.run("w", "r").at("/steps/0/error").asText())
          .contains("localhost:1", "\"allow\"");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "write"})
  void largeArgumentsAndRepliesPass(String effect) throws IOException {
    define(effect, "");
    team.put(
            "/runbooks/r",
            "inputs: {text: string}\nsteps: [{id: a, tool: t, args: '${{ input }}'}]")
        .expect(200);
    String text = "x".repeat(1_500_000);
    try (var _ = worker("allow: ['*']")) {
      team.put("/workflows/w", "{'runbook': 'r', 'input': {'text': '" + text + "'}}").expect(201);

      assertThat(team.settled("w").at("/steps/0/output/text").asText()).isEqualTo(text);
    }
  }

  @Test
  void aDeletedPoolsWorkerGetsNoCallEvenOnceThePoolIsMadeAgain() throws IOException {
    define("read", "retry_for: 1s");
    try (var _ = worker("allow: ['*']")) {
      Rig.until(() -> team.get("/pools/site").text().contains("w0"));

      team.delete("/pools/site").expect(204);
      team.delete("/pools/site").expect(404);
      team.put("/pools/site", "{}").expect(201);

      assertThat(team.run("late", "r").at("/steps/0/error").asText()).contains("has no worker");
      assertThat(RIG.tools.callsOf("late")).isEmpty();
    }
  }

  private void define(String effect, String more) {
    String tool =
        "effect: %s\npool: site\nurl: %s\n%s".formatted(effect, RIG.tools.url("/echo"), more);
    team.put("/tools/t", tool).expect(201);
    team.put("/runbooks/r", "steps: [{id: a, tool: t}]").expect(201);
  }

  private Worker worker(String more) throws IOException {
    String text =
        "role: worker\nid: w0\nconnect: ['http://127.0.0.1:%d']\ntoken: %s\n%s"
            .formatted(RIG.port, token, more);
    NodeConfig config = NodeConfig.read(Files.writeString(directory.resolve("w.yaml"), text));
    return Worker.start(
        "w0", config, Secrets.ofPool(((NodeConfig.Worker) config.duties()).secrets()));
  }
}
