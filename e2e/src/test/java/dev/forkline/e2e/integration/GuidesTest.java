package dev.forkline.e2e.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of the main guides as the pages have them, but for their addresses. */
@Tag("long")
class GuidesTest {
  /** Cleans up after a script that has no need to, or that fails. */
  private static final String PRELUDE =
      """
      set -euo pipefail
      PATH=%s/bin:$PATH
      trap 'status=$?; set +e; kill $(jobs -p); wait; forkline down --dir trial; forkline down; exit $status' EXIT
      """
          .formatted(Machine.ROOT);

  private final int port = FreePorts.inARow(30);

  @TempDir Path directory;

  @Test
  void aRealPrometheusAnswersTheFirstRunbookAndAPool() throws Exception {
    try (var machine = new Machine(directory)) {
      String prometheus = "127.0.0.1:" + (port + 10);
      String deadTarget = "127.0.0.1:" + (port + 11);
      servePrometheus(machine, prometheus, deadTarget);
      String pool =
          sh("guides/pools", "From nothing to a first query")
              .replace("-n acme --role admin", "-n acme --role admin >admin-token")
              .replace(
                  "export ", "( unset FORKLINE_DIR; trap 'kill $(jobs -p); wait' EXIT; export ")
              .replace("https://forkline.example.com", "http://127.0.0.1:7400")
              .replace("FORKLINE_TOKEN=...", "FORKLINE_TOKEN=$(cat admin-token)")
              .replace("prometheus.internal", "127.0.0.1");
      String commands =
          page("guides/prometheus").blocks("sh").replace("forkline down\n", pool + ")\n");

      String printed = run(machine, commands.replace("127.0.0.1:9090", prometheus));

      assertThat(printed)
          .containsPattern("\"down\" ?: ?\\[ ?\"" + deadTarget)
          .containsSubsequence("targets", "resultType");
    }
  }

  /** The cluster has no worker, so nothing calls the servers that the examples name. */
  @Test
  void anOperatorsCommandsWorkInTurnOnOneCluster() throws Exception {
    String commands =
        String.join(
            "",
            "export FORKLINE_DIR=$PWD/cluster\n",
            "forkline up --coordinators 1 --workers 0 --shards 1 --port 7400\n",
            page("reference/api").opening().blocks("sh"),
            page("guides/alerts").opening().blocks("sh"),
            page("guides/preparing").blocks("sh"),
            page("guides/faster").blocks("sh"),
            sh("guides/credentials", "Secrets"),
            sh("guides/troubleshooting", "Stopping writes"),
            page("guides/namespaces").blocks("sh"),
            page("reference/limits").blocks("sh"),
            page("guides/backups").opening().blocks("sh").replace("7420", "" + (port + 20)));
    try (var machine = new Machine(directory)) {
      Files.createSymbolicLink(directory.resolve("examples"), Machine.ROOT.resolve("examples"));

      String printed = run(machine, commands);

      assertThat(printed)
          .contains("\"status\":\"completed\"")
          .as("the restored cluster's list")
          .containsPattern("(?m)^.*inc-1 .*completed");
    }
  }

  private static void servePrometheus(Machine machine, String address, String deadTarget)
      throws Exception {
    machine.write(
        "prometheus.yml",
        """
        global: {scrape_interval: 1s}
        scrape_configs: [{job_name: shop, static_configs: [{targets: ['%s', '%s']}]}]
        """
            .formatted(address, deadTarget));
    Monitoring.startPrometheus(machine, "http://" + address, "1s");
    ProcessBuilder ask = machine.command("curl", "-s", address + "/api/v1/query?query=up==0");
    machine.until("the targets are scraped", () -> machine.run(ask).out().contains(deadTarget));
  }

  private String run(Machine machine, String commands) throws Exception {
    Path script = machine.write("guide.sh", PRELUDE + commands.replace("7400", "" + port));
    machine.variables.put("TMPDIR", directory.toString());
    return machine.run(machine.command("bash", script)).exits(0).out();
  }

  private static String sh(String page, String heading) throws IOException {
    return page(page).section(heading).blocks("sh");
  }

  private static Page page(String name) throws IOException {
    return Page.at("docs/" + name + ".md");
  }
}
