package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OfflineCommandsTest {
  @TempDir Path directory;

  @Test
  void everyCommandHasHelpAndCompletion() {
    String completion = forkline("completion").exits(0).out();
    for (String command : Forkline.commandLine().getSubcommands().keySet()) {
      assertThat(forkline(command, "--help").exits(0).out()).contains("Usage: forkline " + command);
      assertThat(completion).contains(command);
    }
  }

  @Test
  void helpIsACommandToo() {
    assertThat(forkline("help").exits(0).out()).isEqualTo(forkline("--help").out());
    assertThat(forkline("help", "run").exits(0).out()).isEqualTo(forkline("run", "--help").out());
    assertThat(forkline("help", "nothing").exits(Exit.USAGE).err()).contains("nothing");
  }

  @Test
  void initNeedsAConfigThatNamesACoordinatorForEachReplica() throws IOException {
    String config = "{id: c0, role: coordinator, data: c0, token: t, shards: 1, %s}";
    Path file = directory.resolve("c0.yaml");
    Files.writeString(file, config.formatted("coordinators: [\"127.0.0.1:7401\"]"));
    assertThat(forkline("init", file).exits(Exit.REFUSED).err()).contains("at least 3 addresses");
    assertThat(directory.resolve("c0")).doesNotExist();

    Files.writeString(file, config.formatted("replicas: 1"));
    forkline("init", file).exits(0);
    assertThat(Files.getPosixFilePermissions(directory.resolve("c0")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void mistypedCommandGetsASuggestion() {
    assertThat(forkline("stauts").exits(Exit.USAGE).err()).contains("forkline status");
  }

  @Test
  void validateListsTheWritesWhoseLostReplyNeedsAPerson() {
    String tools = "../examples/tools";

    assertThat(forkline("validate", tools).exits(0).out())
        .endsWith("waits for a person: delete-pod, slack-webhook\n");
    assertThat(
            forkline("validate", "--json", "../examples/pools/tools")
                .json()
                .path("unchecked_writes"))
        .hasToString("[\"end-session\"]");
  }

  @Test
  void validateNamesTheFileAndLineOfAMistake() throws IOException {
    String tool = "kind: tool\nname: logs\neffect: read\nurl: http://127.0.0.1:9/logs\n---\n";
    String runbook = "kind: runbook\nname: r\nsteps:\n  - {id: a, tool: %s}\n";
    Path good = Files.writeString(directory.resolve("good.yaml"), tool + runbook.formatted("logs"));
    Path bad = Files.writeString(directory.resolve("bad.yaml"), tool + runbook.formatted("lgos"));

    assertThat(forkline("validate", good).exits(0).out()).contains("runbook r is valid");
    assertThat(forkline("validate", bad).exits(1).err()).contains("bad.yaml:9", "lgos");
    assertThat(forkline("validate", "--json", bad).exits(1).json().path("errors")).hasSize(1);
    assertThat(forkline("validate", directory.resolve("none.yaml")).exits(1).err())
        .contains("does not exist");
  }

  @Test
  void busyPortIsNamedAndLeavesNoHalfMadeCluster() throws IOException {
    int port = FreePorts.inARow(3);
    try (var _ = new ServerSocket(port + 1, 1, InetAddress.getLoopbackAddress())) {
      assertThat(
              forkline("up", "--dir", directory, "--coordinators", 1, "--port", port)
                  .exits(1)
                  .err())
          .contains("Port " + (port + 1) + " is in use");
    }
    assertThat(directory.toFile().list()).containsOnly(".lock");
  }

  @Test
  void unreachableClusterHasItsOwnExitCode() {
    String address = "127.0.0.1:" + FreePorts.one();
    assertThat(
            forkline("list", "--address", address, "--token", "t", "--retry-for", "1ms")
                .exits(Exit.UNAVAILABLE)
                .err())
        .contains("cannot connect");
  }

  @Test
  void escapedJsonKeepsItsMeaningAndHoldsNoControlCharacter() {
    JsonNode hostile = JsonNodeFactory.instance.textNode("\033[2J \u009b31m \u202e \177 \n é");
    String printed = Terminal.escape(hostile.toString());

    assertThat(printed).matches("[ -~é]*");
    assertThat(Json.parse(printed).tree()).isEqualTo(hostile);
  }
}
