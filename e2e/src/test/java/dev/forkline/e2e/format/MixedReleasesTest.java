package dev.forkline.e2e.format;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.e2e.rig.Answer;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Workflow;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.NewerSyntax;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What users and operators meet while nodes of an older release remain, and once they have gone.
 */
@Tag("long")
class MixedReleasesTest {
  private static final Path FIRST_RELEASE = release("c462a9c");
  private static final Path SECOND_RELEASE = release("db653faf");
  private static final String NEWER = json("{steps: [{id: 'a', wait: '1s1ms'}]}").toString();

  @TempDir Path directory;

  @Test
  void whatIsNewWaitsForTheLastWorkerAndThenOlderNodesStayOut() {
    try (var cluster = new LocalCluster(directory, 1, 1)) {
      cluster.up(FIRST_RELEASE);
      Node coordinator = cluster.coordinators().getFirst();
      Node worker = cluster.workers().getFirst();
      Api api = cluster.api();

      coordinator.kill();
      coordinator.launch(Map.of());
      await("status names the older worker")
          .until(() -> cluster.forkline("status").printed().contains("older release: w0"));
      api.put("/runbooks/plain", json("{steps: [{id: 'a', wait: '1ms'}]}")).isCreated();
      Answer early =
          api.once(Api.DEFAULT + "/runbooks/newer", put -> put.PUT(BodyPublishers.ofString(NEWER)));
      early.isProblem(503);
      assertThat(early.text()).contains("wait", "needs every node to run this release");

      worker.kill();
      worker.launch(Map.of());
      api.put("/runbooks/newer", NEWER).isCreated();
      var workflow = new Workflow(api, "one");
      api.put(workflow.path(), json("{runbook: 'newer'}")).isCreated();
      workflow.ends("completed");

      assertStaysOut(FIRST_RELEASE, coordinator, worker);
    }
  }

  @Test
  void aClusterOfTheSecondFormatKeepsAllItHadWhileItWaitsForTheThird() {
    try (var cluster = new LocalCluster(directory, 1, 1, "--replicas", 1)) {
      cluster.up(SECOND_RELEASE);
      Node coordinator = cluster.coordinators().getFirst();
      Node worker = cluster.workers().getFirst();
      Api api = cluster.api();
      coordinator.kill();
      coordinator.launch(Map.of());
      await("status names the older worker")
          .until(() -> cluster.forkline("status").printed().contains("older release: w0"));

      api.put("/runbooks/newer", NEWER).isCreated();
      var workflow = new Workflow(api, "one");
      api.put(workflow.path(), json("{runbook: 'newer', priority: 'high'}")).isCreated();
      workflow.ends("completed");
      assertThat(format(api)).isEqualTo(Formats.SECOND);

      worker.kill();
      worker.launch(Map.of());
      await("the format rises").until(() -> format(api) == Formats.NEWEST);
      Path backup = directory.resolve("backup.zip");
      cluster.forkline("backup", backup).exits(0);
      assertStaysOut(SECOND_RELEASE, coordinator, worker);
      Command.run("rm", "-rf", coordinator.data()).exits(0);
      Command restore = Command.run(SECOND_RELEASE, "restore", backup, coordinator.config());
      assertThat(restore.exit()).isNotZero();
      assertThat(restore.printed()).contains("format " + Formats.NEWEST);
    }
  }

  private static Path release(String commit) {
    return Path.of("../target/servers/forkline-" + commit, "bin/forkline")
        .toAbsolutePath()
        .normalize();
  }

  private static int format(Api api) {
    return api.ask("GET", "/v1/cluster", "").is(200).json().path("format").asInt();
  }

  private static void assertStaysOut(Path release, Node coordinator, Node worker) {
    worker.kill();
    worker.launch(release, Map.of());
    await("the older worker is told why it is refused")
        .until(() -> Files.readString(worker.log()).contains("upgrade the older one"));
    coordinator.kill();
    assertThat(Command.run(release, "node", coordinator.config()).exits(1))
        .contains("format " + Formats.NEWEST, "Upgrade this node");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "wait: '90m'",
        "wait: '1h30m'",
        "approval: {message: 'Go?', timeout: '1h30m'}",
        "tool: 't', timeout: '1s'",
        "tool: 't', args: {query: 'index=main json.level', at: '${{ input.index }}'}",
        "tool: 't', args: {a: '${{ json.decode(input.text) }}'}",
        "tool: 't', if: 'math.ceil(size(input.list)) > 1'",
        "tool: 't', args: {at: '${{ workflow.started_at.floor(duration(input.d)) }}'}",
        "tool: 't', for_each: 'input.list', args: {n: '${{ item }}'}",
        "tool: 't', for_each: 'input.list', args: {n: '${{ index }}'}",
        "tool: 't', for_each: 'input.list', on_item_error: 'continue'",
        "end: 'completed'"
      })
  void aStepCountsAsNewerJustIfTheFirstReleaseRefusesIt(String step) throws IOException {
    assertAgrees("{kind: 'runbook', name: 'r', steps: [{id: 'a', " + step + "}]}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "url: 'http://tool', output: 'body.headers', path: '/${{ args.a }}'",
        "url: 'http://a_tool'",
        "url: 'http://tool', replies: 'text'",
        "url: 'http://tool', path: '/${{ secrets.HOOK }}'",
        "url: 'http://tool', output: 'args.a'",
        "url: 'http://tool', output: {link: '${{ headers.link }}'}",
        "url: 'http://tool', outcome: 'body.outcome'",
        "url: 'http://tool', fresh_for: '1m30s'"
      })
  void aToolCountsAsNewerJustIfTheFirstReleaseRefusesIt(String fields) throws IOException {
    assertAgrees("{kind: 'tool', name: 'other', effect: 'read', " + fields + "}");
  }

  private void assertAgrees(String terse) throws IOException {
    String source = json(terse).toString();
    Path file = Files.writeString(directory.resolve("definition.json"), source);
    Path tool =
        Files.writeString(
            directory.resolve("t.yaml"), "kind: tool\nname: t\neffect: read\nurl: http://tool\n");

    Command first = Command.run(FIRST_RELEASE, "validate", tool, file);

    assertThat(NewerSyntax.in(Json.parse(source)).isPresent())
        .as(first.printed())
        .isEqualTo(first.exit() != 0);
  }
}
