package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Reply.ok;
import static dev.forkline.e2e.rig.Terse.fill;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client commands, and the file that {@code up} writes. */
abstract class CommandLineStories extends Story {
  private static final String DEFINITIONS =
      """
      kind: tool
      name: %1$s
      effect: write
      url: %2$s
      ---
      {"kind": "runbook", "name": "%3$s",
       "steps": [{"id": "page", "tool": "%1$s", "args": {"who": "${{ input.who }}"}}]}
      """;

  @TempDir Path files;

  @Test
  void explainBlamesOnlyTheStepWhoseOwnGuessIsWrong() {
    Tool model = read().answers(call -> ok("{service: 'db', call_id: '%s'}", call.workflow()));
    String runbook =
        runbook(
            """
            steps: [{id: 'pick', tool: '%s'},
                    {id: 'search', tool: '%s', args: {service: '${{ steps.pick.service }}'}},
                    {id: 'trail', tool: '%s', args: {call: '${{ steps.pick.call_id }}'}}]
            """,
            model, read(), read());

    await("explain to name the fresh id alone")
        .until(
            () -> {
              for (int i = 0; i < 10; i++) {
                start(runbook).ends("completed");
              }
              String said = cluster.forkline("explain", runbook).exits(0);
              return said.contains("trail rests on pick") && !said.contains("search rests on");
            });
  }

  @Test
  void clusterJsonDescribesEveryNodeToItsOwnerAlone() throws IOException {
    assertThat(Files.getPosixFilePermissions(cluster.directory().resolve("cluster.json")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(cluster.coordinators()).extracting(Node::id).containsExactly("c0", "c1", "c2");
    assertThat(cluster.workers()).extracting(Node::id).containsExactly("w0", "w1");
    assertThat(cluster.nodes()).allMatch(Node::isRunning);
    assertThat(cluster.coordinators().getFirst().api())
        .isEqualTo("http://127.0.0.1:" + cluster.port());
    for (Node node : cluster.coordinators()) {
      assertThat(node.data()).isDirectory().isEqualTo(cluster.directory().resolve(node.id()));
    }
  }

  @Test
  void validateNeedsNoClusterAndExitsWith1OnABadFile() throws IOException {
    Tool tool = tools.tool(fresh("tool"));
    String text = fill(DEFINITIONS, tool, tool.url(), "paging");
    Path good = Files.writeString(files.resolve("good.yaml"), text);
    Path bad = Files.writeString(files.resolve("bad.yaml"), text.replace("effect", "efect"));
    Command.forkline("validate", good).exits(0);
    assertThat(Command.forkline("validate", bad).exits(1)).contains("bad.yaml:3", "efect");
  }

  @Test
  void validateTakesARunbookWhoseToolsAreDefinedElsewhere() throws IOException {
    Path file =
        Files.writeString(
            files.resolve("alone.json"),
            json("{kind: 'runbook', name: 'alone', steps: [{id: 'a', tool: 'logs'}]}").toString());
    Command.forkline("validate", file).exits(0);
  }

  @Test
  void runWithPreparePrintsAnIdAndStartsNoWorkflow() {
    Tool tool = write();
    String runbook = runbook("prepare: true, steps: [{id: 'a', tool: '%s'}]", tool);

    String id =
        Command.forkline("run", runbook, "--prepare", "--dir", cluster.directory())
            .exits(0)
            .strip();

    assertThat(id).startsWith(runbook);
    api.get("/workflows/" + id).is(404);
    assertThat(tool.calls()).isEmpty();
  }

  @Test
  void aPersonAppliesRunsResolvesAndCancels() throws IOException {
    Tool tool = tools.tool(fresh("tool")).answers(ok("{incident: 4711}"), Reply.status(500));
    String runbook = fresh("runbook");
    Path file =
        Files.writeString(files.resolve("a.yaml"), fill(DEFINITIONS, tool, tool.url(), runbook));
    cluster.forkline("apply", file).exits(0);
    assertThat(cluster.forkline("run", runbook, "--input", "{\"who\": \"alice\"}").exits(0))
        .contains("completed");
    assertThat(tool.calls()).extracting(Call::args).containsExactly(json("{who: 'alice'}"));

    Workflow workflow = start(runbook, "input: {who: 'bob'}");
    workflow.stops("in_doubt");
    assertThat(cluster.forkline("get", workflow.id()).printed()).contains("doubt");
    assertThat(cluster.forkline("list", "--runbook", runbook).exits(0)).contains(workflow.id());
    cluster.forkline("cancel", workflow.id()).exits(0);
    cluster.forkline("resolve", workflow.id(), "--applied", "--output", "41").exits(0);
    assertThat(cluster.forkline("watch", workflow.id()).printed()).contains("cancelled");
    assertAt(workflow.ends("cancelled"), "/steps/0/output", "41");
  }

  @Test
  void aCommandTakesAnAddressAndATokenInsteadOfADirectory() {
    String address = cluster.coordinators().getLast().api();
    // On a busy machine a node can be late for one survey, and the command rightly says so.
    Command status =
        await("the cluster is well")
            .until(
                () -> Command.forkline("status", "--address", address, "--token", cluster.token()),
                run -> run.exit() == 0);
    assertThat(status.printed()).contains("c0", "c1", "c2");
  }
}
