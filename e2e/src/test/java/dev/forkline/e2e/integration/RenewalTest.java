package dev.forkline.e2e.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Terse;
import dev.forkline.e2e.rig.Workflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * The shipped renewal on a real nginx. Its issuer gives bad certificates, so each deploy must be
 * taken back.
 */
@Tag("long")
@EnabledOnOs(OS.LINUX)
class RenewalTest {
  private static final List<String> STEPS = List.of("before", "issue", "deploy", "after");
  private static final String UNDO = "undo:deploy";
  private static final String CONTESTED = "contested";

  /** It is stopped at this step, and has a site of its own. */
  private record Renewal(int round, String how, String step) {
    String id() {
      return how + "-" + step + round;
    }
  }

  private static List<Renewal> renewals(int round) {
    return Stream.of("fail", "late", "cancel")
        .flatMap(how -> STEPS.stream().map(step -> new Renewal(round, how, step)))
        .toList();
  }

  @Test
  void itAlwaysEndsWithAGoodCertificate(@TempDir Path directory) throws Exception {
    try (var machine = new Machine(directory)) {
      var sites = new ArrayList<>(List.of(CONTESTED));
      Stream.of(0, 1).flatMap(round -> renewals(round).stream()).forEach(it -> sites.add(it.id()));
      var drill = new Drill(machine, new Nginx(machine, sites));
      drill.stopAtEveryStep(0, false);
      drill.stopAtEveryStep(1, true);
      drill.startThreeAtOnce();
    }
  }

  private static final class Drill {
    private final Machine machine;
    private final Nginx nginx;
    private final LocalCluster cluster;
    private final Api api;
    private Process worker;
    private int kills;

    Drill(Machine machine, Nginx nginx) throws Exception {
      this.machine = machine;
      this.nginx = nginx;
      cluster = machine.own(new LocalCluster(machine.directory.resolve("cluster"), 3, 1));
      cluster.up();
      api = cluster.api();
      machine.write(
          "pool-token", api.put("/pools/site", "{}").is(201).json().path("token").asText());
      var config = (ObjectNode) Terse.json("{role: 'worker', id: 'web', token_file: 'pool-token'}");
      cluster.coordinators().forEach(node -> config.withArrayProperty("connect").add(node.api()));
      machine.write("worker.yaml", config.set("commands", nginx.commands()).toString());
      worker = startWorker();
      machine.own(() -> worker.destroyForcibly().waitFor());
      Path runbook = Machine.ROOT.resolve("examples/pools/runbooks/renew-certificate.yaml");
      Path hurried =
          machine.write(
              "hurried.yaml",
              Files.readString(runbook)
                  .replace("name: renew-certificate", "name: hurried")
                  .replace("deadline: 10m", "deadline: 12s"));
      cluster
          .forkline(
              "apply",
              Machine.ROOT.resolve("examples/pools/tools/certificates.yaml"),
              runbook,
              hurried)
          .exits(0);
    }

    private Process startWorker() throws IOException {
      return machine
          .command(Command.LAUNCHER, "node", "worker.yaml")
          .redirectErrorStream(true)
          .redirectOutput(
              ProcessBuilder.Redirect.appendTo(machine.directory.resolve("worker.log").toFile()))
          .start();
    }

    private void submit(String id, String runbook, String site) {
      api.put("/workflows/" + id, Terse.json("{runbook: '%s', input: {site: '%s'}}", runbook, site))
          .isCreated();
    }

    private void kill(boolean workerToo) throws Exception {
      cluster.awaitReady();
      Node node = cluster.coordinators().get(kills++ % 3);
      node.kill();
      if (workerToo) {
        worker.destroyForcibly().waitFor();
        worker = startWorker();
      }
      node.start();
    }

    void stopAtEveryStep(int round, boolean workerToo) throws Exception {
      List<Renewal> all = renewals(round);
      cluster.awaitReady();
      for (Renewal each : all) {
        Files.createFile(nginx.gate(each.id(), each.step(), "shut"));
        Files.createFile(nginx.gate(each.id(), UNDO, "shut"));
        if (each.how().equals("fail")) {
          Files.createFile(nginx.gate(each.id(), each.step(), "fails"));
        }
        submit(each.id(), each.how().equals("late") ? "hurried" : "renew-certificate", each.id());
        awaitGate(each.id(), each.step());
      }
      kill(workerToo);
      for (Renewal each : all) {
        var workflow = new Workflow(api, each.id());
        if (each.how().equals("cancel")) {
          api.post(workflow.path() + "/cancel", "{\"undo\": true}").is(200);
        } else if (each.how().equals("late")) {
          Instant due = Instant.parse(workflow.state().path("started_at").asText()).plusSeconds(13);
          machine.until("its deadline has passed", () -> Instant.now().isAfter(due));
        }
        Files.delete(nginx.gate(each.id(), each.step(), "shut"));
      }
      for (Renewal each : all) {
        awaitGate(each.id(), UNDO);
      }
      kill(workerToo);
      for (Renewal each : all) {
        Files.delete(nginx.gate(each.id(), UNDO, "shut"));
        checkEnd(each);
      }
    }

    private void awaitGate(String id, String step) throws Exception {
      machine.until(
          id + " is at " + step,
          () -> Files.exists(nginx.gate(id, step, "reached")) || attend(id).has("ended_at"));
    }

    /** Settles a doubt by the receipt that its key names. */
    private JsonNode attend(String id) throws IOException {
      JsonNode state = new Workflow(api, id).state();
      JsonNode doubt = state.path("in_doubt");
      String key = state.at("/next_step/idempotency_key").asText();
      if (doubt.isObject() && !key.isEmpty()) {
        String verdict =
            nginx
                .receipt(state.at("/input/site").asText(), key)
                .map(reply -> "outcome: 'applied', output: " + reply)
                .orElse("outcome: 'not_applied', force: true");
        api.post(
                "/workflows/" + id + "/resolve",
                Terse.json(
                    "{step: %s, attempt: %s, %s}",
                    doubt.get("step"), doubt.get("attempt"), verdict))
            .is(200, 409);
        System.out.println(id + " had a doubt at " + doubt.get("step"));
      }
      return state;
    }

    private void checkEnd(Renewal renewal) throws Exception {
      String id = renewal.id();
      machine.until(id + " ends", () -> attend(id).has("ended_at"));
      JsonNode state =
          new Workflow(api, id).ends(renewal.how().equals("cancel") ? "cancelled" : "failed");
      boolean deployed = state.at("/steps/2/status").asText().equals("completed");
      assertThat(deployed || renewal.how().equals("late") || !renewal.step().equals("after"))
          .as("%s", state)
          .isTrue();
      assertThat(state.path("undone").findValuesAsText("status"))
          .as("%s", state)
          .isEqualTo(deployed ? List.of("completed") : List.of());
      machine.until(
          id + " has its first certificate", () -> nginx.served(id).path("first").asBoolean());
      System.out.println(id + (deployed ? " was undone" : " had deployed nothing"));
    }

    /** The first gets a good certificate. Each of the others must come back to that one. */
    void startThreeAtOnce() throws Exception {
      nginx.promiseGoodCertificate(CONTESTED);
      Files.createFile(nginx.gate("second", "after", "shut"));
      Stream.of("first", "second", "third")
          .forEach(id -> submit(id, "renew-certificate", CONTESTED));
      awaitGate("second", "after");
      machine.until(
          "the bad one is served", () -> !nginx.served(CONTESTED).path("trusted").asBoolean());
      kill(true);
      assertThat(cluster.forkline("get", "third").exits(0))
          .contains("holds the lock site/contested", "Its holder is second");
      Files.delete(nginx.gate("second", "after", "shut"));
      JsonNode good = new Workflow(api, "first").ends("completed").at("/output/to");
      for (String id : List.of("second", "third")) {
        machine.until(id + " ends", () -> attend(id).has("ended_at"));
        assertThat(new Workflow(api, id).ends("failed").at("/undone/0/args/serial"))
            .isEqualTo(good);
      }
      machine.until(
          "the good one is served",
          () -> nginx.served(CONTESTED).equals(Terse.json("{trusted: true, first: false}")));
    }
  }
}
