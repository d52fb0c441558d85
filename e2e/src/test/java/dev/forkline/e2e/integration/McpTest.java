package dev.forkline.e2e.integration;

import static dev.forkline.e2e.integration.Site.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.testkit.FreePorts;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The MCP project's own reference server, and an awkward one on its SDK. */
@Tag("long")
class McpTest {
  /** The server has no option for it, and would listen on every interface. */
  private static final String LOOPBACK_ONLY =
      """
      const server = require("net").Server.prototype, listen = server.listen;
      server.listen = function (port, done) { return listen.call(this, port, "127.0.0.1", done); };
      """;

  private static final String RUNBOOK =
      """
      {kind: tool, name: weather, effect: read, url: "URL", mcp: {tool: get-structured-content}}
      ---
      kind: runbook
      name: forecast
      steps:
        - {id: city, tool: weather, args: {location: "${{ input.city }}"}}
        - {id: say, tool: echo, args: {message: "${{ steps.city.temperature }} °C"}}
      output: ${{ steps.say }}
      """;

  @Test
  void aWorkflowPassesOneToolsResultToAnotherThatWasListed(@TempDir Path directory)
      throws Exception {
    try (var machine = new Machine(directory)) {
      String url =
          serve(machine, Machine.SERVERS.resolve("mcp/node_modules/.bin/mcp-server-everything"));
      var site = new Site(machine);
      String listed =
          machine
              .run(machine.command(Machine.ROOT.resolve("bin/forkline"), "mcp-tools", url))
              .exits(0)
              .out();
      assertThat(listed.lines().filter(line -> line.startsWith("effect:")))
          .as("no hint makes a tool a read")
          .hasSizeGreaterThan(5)
          .allMatch(line -> line.startsWith("effect: write"));
      machine.write("definitions/listed.yaml", listed);
      machine.write("definitions/forecast.yaml", RUNBOOK.replace("URL", url));
      site.apply("default");

      JsonNode state = site.run("chicago", "forecast", "{'city': 'Chicago'}");
      assertStatus(state, "completed");
      JsonNode temperature = state.at("/steps/0/output/temperature");
      assertThat(temperature.isNumber()).isTrue();
      assertThat(state.path("output").asText()).isEqualTo("Echo: " + temperature + " °C");

      JsonNode refused = site.run("atlantis", "forecast", "{'city': 'Atlantis'}");
      assertStatus(refused, "failed");
      assertThat(refused.path("steps")).hasSize(1);
    }
  }

  @Test
  void aWriteIsAppliedOnceWhateverTheServerDoesWithItsStream(@TempDir Path directory)
      throws Exception {
    try (var machine = new Machine(directory)) {
      String url = serve(machine, Machine.ROOT.resolve("e2e/src/test/resources/mcp/awkward.cjs"));
      var site = new Site(machine);
      List<String> tools = List.of("closes", "pings", "pingsAside", "throws");
      for (String tool : tools) {
        machine.write(
            "definitions/" + tool + ".yaml",
            """
            {kind: tool, name: NAME, effect: write, url: "URL", mcp: {tool: NAME}}
            ---
            kind: runbook
            name: NAME
            steps: [{id: act, tool: NAME, idempotency_key: one, idempotency_window: 1h}]
            output: ${{ steps.act }}
            """
                .replace("NAME", tool)
                .replace("URL", url));
      }
      site.apply("default");

      for (String tool : tools) {
        for (int i = 0; i < 3; i++) {
          JsonNode state = site.run(tool + i, tool, "{}");
          assertStatus(state, tool.equals("throws") ? "in_doubt" : "completed");
          assertThat(state.path("output").asText()).isEqualTo(tool.equals("throws") ? "" : "whole");
        }
      }
      assertThat(Files.readAllLines(directory.resolve("effects"))).isEqualTo(tools);
    }
  }

  @Test
  void aServerWithNoHandshakeIsListedAndCalledOverHttpAndAsACommand(@TempDir Path directory)
      throws Exception {
    try (var machine = new Machine(directory)) {
      Path script = Machine.ROOT.resolve("e2e/src/test/resources/mcp/stateless.cjs");
      String url = serve(machine, script);
      var site = new Site(machine);
      Path forkline = Machine.ROOT.resolve("bin/forkline");
      assertThat(machine.run(machine.command(forkline, "mcp-tools", url)).exits(0).out())
          .contains("{tool: \"owners\"}", "{tool: \"page\"}");
      machine.write("token", site.forkline("pool", "create", "dc").exits(0).out());
      String config =
          """
          {role: worker, id: w0, connect: ["%s"], token_file: token, commands: {
            reads: {effect: read, mcp: &run [node, "%s"], tools: [owners], env: &env {NODE_PATH: "%s", EFFECTS: effects}},
            writes: {effect: write, mcp: *run, tools: [page], env: *env}}}
          """
              .formatted(site.apis.getFirst(), script, Machine.SERVERS.resolve("mcp/node_modules"));
      machine.serve(machine.command(forkline, "node", machine.write("worker.yaml", config)));
      String definitions =
          """
          {kind: tool, name: owners-WAY, effect: read, %s, mcp: {tool: owners}}
          ---
          {kind: tool, name: page-WAY, effect: write, %s, mcp: {tool: page}}
          ---
          kind: runbook
          name: WAY
          steps:
            - {id: owners, tool: owners-WAY, args: {site: "${{ input.site }}"}}
            - {id: page, tool: page-WAY, args: {site: "${{ steps.owners[0] }}"}}
          output: ${{ steps.page }}
          """;
      String address = "url: '" + url + "'";
      machine.write(
          "definitions/http.yaml", definitions.replace("WAY", "http").formatted(address, address));
      machine.write(
          "definitions/stdio.yaml",
          definitions
              .replace("WAY", "stdio")
              .formatted("pool: dc, command: reads", "pool: dc, command: writes"));
      site.apply("default");

      for (String way : List.of("http", "stdio")) {
        JsonNode state = site.run(way, way, "{'site': 'Zürich'}");
        assertStatus(state, "completed");
        assertThat(state.path("output").asText()).isEqualTo("paged");
      }
      assertThat(Files.readAllLines(directory.resolve("effects")))
          .containsExactly("team of Zürich", "team of Zürich");
    }
  }

  private static String serve(Machine machine, Path script) throws Exception {
    int port = FreePorts.one();
    ProcessBuilder command =
        machine.command(
            "node",
            "--require",
            machine.write("loopback.cjs", LOOPBACK_ONLY),
            script,
            "streamableHttp");
    command.environment().put("NODE_PATH", Machine.SERVERS.resolve("mcp/node_modules").toString());
    command.environment().put("EFFECTS", machine.directory.resolve("effects").toString());
    command.environment().put("PORT", Integer.toString(port));
    machine.serve(command);
    machine.until(
        "it listens",
        () -> {
          new Socket("127.0.0.1", port).close();
          return true;
        });
    return "http://127.0.0.1:" + port + "/mcp";
  }
}
