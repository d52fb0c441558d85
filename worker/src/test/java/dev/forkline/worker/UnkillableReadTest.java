package dev.forkline.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import dev.forkline.transport.config.CommandConfig;
import dev.forkline.worker.command.Commands;
import dev.forkline.worker.http.ReplyRoom;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A command may run a program as another user, as with sudo, which its worker may not kill. */
@EnabledOnOs(OS.LINUX)
class UnkillableReadTest {
  private static final String SCRIPT = "setpriv --reuid nobody sleep 600 & echo $! >pid; wait";
  private static final Json TOOL =
      Json.parse(
          """
          {"kind": "tool", "name": "t", "effect": "read", "pool": "p", "command": "c", "timeout": "5s"}""");

  @Test
  void itsReadStillTimesOut(@TempDir Path directory) throws Exception {
    assumeTrue(System.getProperty("user.name").equals("root"), "it changes the user");
    Path printed = directory.resolve("out");
    Process worker =
        new ProcessBuilder(
                "setpriv",
                "--bounding-set",
                "-kill",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                OneRead.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(printed.toFile())
            .start();
    try {
      assertThat(worker.waitFor(120, TimeUnit.SECONDS)).as("the read has ended").isTrue();
      assertThat(printed).content(UTF_8).contains("Unknown", "5000 ms");
      assertThat(leftIn(directory).isAlive()).isTrue();
    } finally {
      worker.destroyForcibly();
      leftIn(directory).destroyForcibly();
    }
  }

  private static ProcessHandle leftIn(Path directory) throws IOException {
    return ProcessHandle.of(Long.parseLong(Files.readString(directory.resolve("pid")).strip()))
        .orElseThrow();
  }

  /** Prints the outcome of one read. */
  static final class OneRead {
    static void main(String[] words) throws Exception {
      Path directory = Path.of(words[0]);
      var command =
          new CommandConfig(
              false, List.of("sh", "-c", SCRIPT), directory, Set.of(), null, Map.of(), 1);
      var ended = new CompletableFuture<Outcome>();
      var room = ReplyRoom.unlimited();
      try (var commands =
          new Commands(Map.of("c", command), System.getenv(), "a-token", OneRead::millis)) {
        var order = CommandOutputTest.order(TOOL, directory, room, millis() + 60_000, ended);
        commands.run(order, order::sendBy);
        System.out.println(ended.get());
      }
      System.exit(0);
    }

    private static long millis() {
      return System.nanoTime() / 1_000_000;
    }
  }
}
