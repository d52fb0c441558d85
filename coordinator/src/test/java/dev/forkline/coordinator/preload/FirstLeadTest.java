package dev.forkline.coordinator.preload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class FirstLeadTest {
  @Test
  @KnownBug("A first lead stands still")
  void aNewProcessHasLoadedWhatLeadingNeedsBeforeItLeads() throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xlog:class+load",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                FirstLeadTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String loaded = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (!loaded.contains(".Leader ")) {
      throw new IOException("The rehearsal did not run: " + loaded);
    }

    assertThat(List.of(".LeaderShell ", ".LeaderStateImpl ")).allMatch(loaded::contains);
  }

  static void main() {
    LeaderRehearsal.play();
  }
}
