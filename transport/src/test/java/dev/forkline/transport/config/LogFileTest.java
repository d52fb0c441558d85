package dev.forkline.transport.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFileTest {
  @Test
  void aLogThatIsBeingWrittenKeepsItsEndAndOneOlderPart(@TempDir Path directory)
      throws IOException {
    Path log = directory.resolve("c0.log");
    try (var output = new FileOutputStream(log.toFile(), true)) {
      for (String line : List.of("the oldest part", "an older part", "the end")) {
        output.write(line.getBytes(UTF_8));
        LogFile.rotate(log, 10);
      }
    }

    assertThat(log).hasContent("the end");
    assertThat(directory.resolve("c0.log.1")).hasContent("an older part");
  }
}
