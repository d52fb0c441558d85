package dev.forkline.e2e.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Terse;
import dev.forkline.e2e.rig.Workflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A write and its check are both commands of a pool's worker. */
@Tag("long")
@EnabledOnOs(OS.LINUX)
class SettledCommandTest {
  private static final String WRITE =
      """
      echo "$FORKLINE_WORKFLOW" >>runs
      [ "$FORKLINE_WORKFLOW" = idle ] || echo "$FORKLINE_IDEMPOTENCY_KEY" >>receipts
      [ "$FORKLINE_WORKFLOW" != orphaned ] || while kill -0 $PPID; do sleep 0.1; done
      exit 3
      """;
  private static final String WORKER =
      """
      role: worker
      token_file: pool-token
      commands:
        change: {effect: write, run: [sh, write.sh]}
        receipts: {effect: read, run: [cat, receipts]}
      """;
  private static final String DOCUMENTS =
      """
      {kind: tool, name: receipts, effect: read, pool: site, command: receipts, replies: text}
      ---
      kind: tool
      name: change
      effect: write
      pool: site
      command: change
      timeout: 5m
      settle: {tool: receipts, applied: found.contains(idempotency_key), output: "'seen'", for: 3s}
      ---
      {kind: runbook, name: change, steps: [{id: change, tool: change}]}
      """;

  @Test
  void onlyACommandThatLeftNoReceiptWaitsForAPerson(@TempDir Path directory) throws Exception {
    try (var machine = new Machine(directory)) {
      var cluster =
          machine.own(new LocalCluster(directory.resolve("cluster"), 1, 1, "--replicas", 1));
      cluster.up();
      Api api = cluster.api();
      machine.write(
          "pool-token", api.put("/pools/site", "{}").is(201).json().path("token").asText());
      machine.write("write.sh", WRITE);
      Path receipts = machine.write("receipts", "");
      String config =
          WORKER + "connect: ['%s']\n".formatted(cluster.coordinators().getFirst().api());
      Process first = startWorker(machine, "first", config);
      cluster.forkline("apply", machine.write("change.yaml", DOCUMENTS)).exits(0);

      var orphaned = start(api, "orphaned");
      machine.until("the command has taken effect", () -> Files.size(receipts) > 0);
      startWorker(machine, "second", config);
      machine.until(
          "both workers are linked", () -> api.get("/pools").json().toString().contains("second"));
      first.destroyForcibly().waitFor();
      assertSettled(orphaned);

      assertSettled(start(api, "crashed"));
      start(api, "idle").entersDoubt();
      assertThat(directory.resolve("runs")).hasContent("orphaned\ncrashed\nidle");
    }
  }

  private static Process startWorker(Machine machine, String id, String config) throws IOException {
    Path file = machine.write(id + ".yaml", config + "id: " + id);
    Process worker =
        machine
            .command(Command.LAUNCHER, "node", file)
            .redirectErrorStream(true)
            .redirectOutput(machine.directory.resolve(id + ".log").toFile())
            .start();
    machine.own(() -> worker.destroyForcibly().waitFor());
    return worker;
  }

  private static Workflow start(Api api, String id) {
    var workflow = new Workflow(api, id);
    api.put(workflow.path(), Terse.json("{runbook: 'change'}")).isCreated();
    return workflow;
  }

  private static void assertSettled(Workflow workflow) {
    JsonNode entry = workflow.ends("completed").at("/steps/0");
    assertThat(entry.path("settled_by").asText()).isEqualTo("receipts");
    assertThat(entry.path("output").asText()).isEqualTo("seen");
  }
}
