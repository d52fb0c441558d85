package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.cli.terminal.Exit;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(300)
class OutputTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void aResultThatCannotBeWrittenIsAFailure() throws Exception {
    Process command = version().redirectOutput(new File("/dev/full")).start();

    assertThat(command.errorReader().readAllAsString()).contains("could not be written");
    assertThat(command.waitFor()).isEqualTo(Exit.REFUSED);
  }

  @Test
  void aReaderThatHasHadEnoughIsNone() throws Exception {
    Process command = version().start();
    command.getInputStream().close();

    assertThat(command.waitFor()).isEqualTo(Exit.OK);
  }

  @Test
  void jsonKeepsHalfOfACharacter() throws IOException {
    try (var node = new StandInNode(_ -> "{'status': 'completed', 'output': '😀 \\uD83D'}")) {
      assertThat(
              forkline("get", "w", "--json", "--address", node.address(), "--token", "t")
                  .exits(0)
                  .out())
          .contains("😀 \\ud83d");
    }
  }

  private static ProcessBuilder version() {
    return new ProcessBuilder(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-cp",
        System.getProperty("java.class.path"),
        Forkline.class.getName(),
        "--version");
  }
}
