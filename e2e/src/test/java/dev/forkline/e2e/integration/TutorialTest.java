package dev.forkline.e2e.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of the tutorial and the README as the pages have them, but for their ports. */
@Tag("long")
class TutorialTest {
  /** Cleans up after a command that fails, which the page has no need to. */
  private static final String PRELUDE =
      """
      set -euo pipefail
      trap 'set +e; [[ -n ${FORKLINE_DIR:-} ]] && forkline down; kill $(jobs -p); exit 1' ERR
      """;

  @Test
  void everyCommandWorksAndPrintsWhatThePageShows(@TempDir Path directory) throws Exception {
    Page page = Page.at("docs/guides/tutorial.md");
    int port = FreePorts.inARow(20);
    String commands = page.blocks("sh").replace("7400", "" + port).replace("7490", "" + (port + 9));
    try (var machine = new Machine(directory)) {
      ProcessBuilder shell =
          machine.command("bash", machine.write("tutorial.sh", PRELUDE + commands));
      shell.directory(Machine.ROOT.toFile()).environment().put("TMPDIR", directory.toString());

      String printed = machine.run(shell).exits(0).out();

      assertThat(printed.lines().map(String::strip))
          .containsSubsequence(page.blocks("text").lines().toList());
      assertThat(printed)
          .as("a guessed call in the timeline")
          .containsPattern("(?m)^who .* true +false +false$");
    }
  }

  /** The two commands before its runbook are the tutorial's demo, and these tests. */
  @Test
  void theReadmesRunbookPagesOnce(@TempDir Path directory) throws Exception {
    String readme = Page.at("README.md").text();
    var page = new Page(readme.substring(readme.indexOf("```yaml")));
    String commands =
        page.blocks("sh")
            .replace("/tmp/forkline", directory.resolve("cluster").toString())
            .replace("forkline up", "forkline up --port " + FreePorts.inARow(20));
    var pages = new ConcurrentLinkedQueue<Json>();
    try (var machine = new Machine(directory)) {
      int port = serveTools(machine, pages::add);
      machine.write("checkout.yaml", page.blocks("yaml").replace("9000", "" + port));
      Files.createSymbolicLink(directory.resolve("bin"), Machine.ROOT.resolve("bin"));
      String script = "PATH=$PWD/bin:$PATH\n" + PRELUDE + commands + "forkline down\n";

      machine.run(machine.command("bash", machine.write("readme.sh", script))).exits(0);
    }

    assertThat(pages)
        .extracting(Json::tree)
        .containsExactly(Json.parse("{\"service\":\"db\",\"reason\":\"slow\"}").tree());
  }

  /** Stands in for the reader's own, and returns its port. */
  private static int serveTools(Machine machine, Consumer<Json> onPage) throws IOException {
    byte[] reply = "{\"culprit\":\"db\",\"hits\":240,\"signature\":\"slow\"}".getBytes(UTF_8);
    var tools = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    tools.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] args = exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestURI().getPath().equals("/page")) {
              onPage.accept(Json.parse(args));
            }
            exchange.sendResponseHeaders(200, reply.length);
            exchange.getResponseBody().write(reply);
          }
        });
    tools.start();
    machine.<AutoCloseable>own(() -> tools.stop(0));
    return tools.getAddress().getPort();
  }
}
