package dev.forkline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher, with a Java that only says in which locale it was started. */
class LocaleTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "LANG=C",
        "LANG=xx_XX.UTF-8",
        "LC_CTYPE=UTF-8",
        "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"
      })
  void javaGetsALocaleThatIsInstalledAndNotAscii(String names, @TempDir Path install)
      throws IOException {
    Files.createDirectories(install.resolve("bin"));
    Files.copy(Path.of("../bin/forkline"), install.resolve("bin/forkline"));
    Files.writeString(install.resolve("bin/jdk.sh"), "find_jdk() { JAVA_HOME=$root; }");
    Path java =
        Files.writeString(install.resolve("bin/java"), "#!/bin/sh\necho \"locale $LC_ALL\"");
    assertThat(java.toFile().setExecutable(true)).isTrue();
    var launcher =
        new ProcessBuilder(
            "sh", "-c", "exec env -i \"PATH=$PATH\" " + names + " bash bin/forkline sim");

    byte[] said = launcher.directory(install.toFile()).start().getInputStream().readAllBytes();

    assertThat(new String(said, UTF_8)).contains("locale C.UTF-8");
  }
}
