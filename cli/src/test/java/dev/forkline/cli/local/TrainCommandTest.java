package dev.forkline.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
@Timeout(300)
class TrainCommandTest {
  /** On an install of its own, since training deletes the caches that there were. */
  private static final String TRAIN =
      """
      mkdir lib
      cp -r "$0/bin" .
      cp "$0"/target/lib/*.{jar,so} lib
      touch lib/client.jsa
      exec bin/forkline train
      """;

  @TempDir Path install;
  @TempDir Path scratch;

  @Test
  void aSignalEndsItsScratchClusterToo() throws Exception {
    var builder = new ProcessBuilder("bash", "-euc", TRAIN, Path.of("..").toRealPath().toString());
    builder.environment().put("JAVA_TOOL_OPTIONS", "-Djava.io.tmpdir=" + scratch);
    Path output = install.resolve("output");
    builder.directory(install.toFile()).redirectErrorStream(true).redirectOutput(output.toFile());
    Process training = builder.start();
    try {
      while (nodes(training).size() < 3) {
        assertThat(training.isAlive()).as(Files.readString(output)).isTrue();
        Thread.sleep(100);
      }
      List<ProcessHandle> nodes = nodes(training);

      training.destroy();
      training.waitFor();

      // What is left is ended as it is counted.
      assertThat(nodes.stream().filter(Processes::isRunning).map(ProcessHandle::destroyForcibly))
          .isEmpty();
      assertThat(scratch).isDirectoryNotContaining("glob:**/forkline-training-*");
      assertThat(install.resolve("lib/aot")).isEmptyDirectory();
    } finally {
      training.descendants().forEach(ProcessHandle::destroyForcibly);
      training.destroyForcibly();
    }
  }

  private static List<ProcessHandle> nodes(Process training) {
    return training
        .children()
        .filter(child -> child.info().commandLine().orElse("").contains("-Dforkline.node="))
        .toList();
  }
}
