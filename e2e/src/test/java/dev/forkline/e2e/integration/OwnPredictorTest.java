package dev.forkline.e2e.integration;

import static dev.forkline.e2e.rig.Reply.ok;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.ToolServer;
import dev.forkline.e2e.rig.Workflow;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Builds examples/predictor as docs/internals/predictor.md says, and starts a cluster with it. */
class OwnPredictorTest {
  private static final Path JDK = Path.of(System.getProperty("java.home"), "bin");
  private static final String RUNBOOK =
      """
      {steps: [{id: 'find', tool: 'find'},
               {id: 'look', tool: 'look', args: {at: '${{ steps.find.culprit }}'}}]}
      """;

  @TempDir Path directory;

  private Path buildJar() {
    Path classes = directory.resolve("classes");
    Path jar = directory.resolve("own predictor.jar");
    String example = "../examples/predictor";
    String classPath = System.getProperty("java.class.path");
    Command.run(JDK.resolve("javac"), "-cp", classPath, "-d", classes, example + "/Suspect.java")
        .exits(0);
    Command.run(JDK.resolve("jar"), "cf", jar, "-C", classes, ".", "-C", example, "META-INF")
        .exits(0);
    return jar;
  }

  private static Command up(LocalCluster cluster, Path jar) {
    return Command.run(
        "env",
        "FORKLINE_PREDICTOR=" + jar,
        "../bin/forkline",
        "up",
        "--dir",
        cluster.directory(),
        "--coordinators",
        1,
        "--workers",
        1,
        "--port",
        cluster.port());
  }

  private static Workflow start(Api api, String id, String input) {
    var workflow = new Workflow(api, id);
    api.put(workflow.path(), json("{runbook: 'triage', input: %s}", input)).isCreated();
    return workflow;
  }

  @Test
  void itsGuessesAreFollowedFromTheFirstRun() {
    try (var tools = new ToolServer(0);
        var cluster = new LocalCluster(directory.resolve("cluster"), 1, 1)) {
      up(cluster, buildJar()).exits(0);
      cluster.up(); // Starts nothing, and reads cluster.json.
      Api api = cluster.api();
      Tool find = tools.tool("find").answers(ok("{culprit: 'db'}")).hold();
      Tool look = tools.tool("look");
      api.put("/tools/find", json("{effect: 'read', url: '%s'}", find.url())).isCreated();
      api.put("/tools/look", json("{effect: 'read', url: '%s'}", look.url())).isCreated();
      api.put("/runbooks/triage", json(RUNBOOK)).isCreated();

      Workflow first = start(api, "first", "{suspect: 'db'}");
      assertThat(look.awaitCalls(1).getFirst().isSpeculative()).isTrue();
      find.release();
      first.ends("completed");
      assertThat(look.calls()).hasSize(1);
    }
  }

  @Test
  void jarThatIsNotThereIsNamed() {
    try (var cluster = new LocalCluster(directory.resolve("cluster"), 1, 1)) {
      Command refused = up(cluster, directory.resolve("typo.jar"));

      assertThat(refused.exit()).isNotZero();
      assertThat(refused.printed()).contains("FORKLINE_PREDICTOR", "typo.jar");
    }
  }
}
