package dev.forkline.e2e.integration;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tutorial's commands as the page has them, but for its ports. */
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
    String page = Files.readString(Machine.ROOT.resolve("docs/tutorial.md"));
    int port = FreePorts.inARow(20);
    String commands =
        blocks(page, "sh").replace("7400", "" + port).replace("7490", "" + (port + 9));
    try (var machine = new Machine(directory)) {
      ProcessBuilder shell =
          machine.command("bash", machine.write("tutorial.sh", PRELUDE + commands));
      shell.directory(Machine.ROOT.toFile()).environment().put("TMPDIR", directory.toString());

      String printed = machine.run(shell).exits(0).out();

      assertThat(printed.lines().map(String::strip))
          .containsSubsequence(blocks(page, "text").lines().toList());
      assertThat(printed)
          .as("a guessed call in the timeline")
          .containsPattern("(?m)^who .* true +false +false$");
    }
  }

  private static String blocks(String page, String language) {
    return Pattern.compile("(?ms)^```" + language + "\n(.*?)^```$")
        .matcher(page)
        .results()
        .map(block -> block.group(1))
        .collect(joining());
  }
}
