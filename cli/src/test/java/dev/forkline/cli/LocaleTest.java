package dev.forkline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.cli.terminal.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text reaches the command as it was typed, or not at all. */
class LocaleTest {
  @Test
  void anArgumentThatIsNotTextIsRefused() throws Exception {
    var builder =
        new ProcessBuilder(
            "sh",
            "-c",
            "exec \"$@\" validate \"$(printf 'Z\\374rich')\"",
            "sh",
            ProcessHandle.current().info().command().orElseThrow(),
            "-cp",
            System.getProperty("java.class.path"),
            Forkline.class.getName());
    builder.environment().put("LC_ALL", "C.UTF-8");
    Process process = builder.redirectErrorStream(true).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("LC_ALL");
    assertThat(process.waitFor()).isEqualTo(Exit.USAGE);
  }

  /** The launcher is given a Java that only says in which locale it was started. */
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
