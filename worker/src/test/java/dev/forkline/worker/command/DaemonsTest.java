package dev.forkline.worker.command;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A script starts a process that leaves both its session and its parent. */
@EnabledOnOs(OS.LINUX)
class DaemonsTest {
  @ParameterizedTest
  @ValueSource(strings = {"env", "env -i"})
  @Timeout(value = 5, unit = MINUTES)
  void itIsAwaitedAndThenReapedWhateverItsEnvironment(String env) throws Exception {
    long began = ProcessEntry.now();
    // The daemon says its id once its parent has gone. Both run until their input ends.
    String text =
        "setsid -f %s /bin/sh -c 'read -r _; echo $$; read -r _'; echo; sleep 600".formatted(env);
    Process script = OrphanReaper.start(new ProcessBuilder("setsid", "sh", "-c", text));
    ProcessTree tree = ProcessTree.of(ProcessEntry.Identity.of(script));
    try {
      script.inputReader().readLine();
      script.outputWriter().append('\n').flush();
      Path daemon = Path.of("/proc", script.inputReader().readLine());

      var gone = tree.whenDaemonsAreGone(began, Set.of());
      assertThat(gone).isNotDone();

      script.outputWriter().close();
      while (Files.exists(daemon)) {
        Thread.sleep(10);
      }
      tree.kill();
      assertThat(gone.get()).isTrue();
    } finally {
      tree.kill();
    }
  }

  @Test
  @Timeout(value = 5, unit = MINUTES)
  void oneThatKeepsHandingOverIsAwaitedToItsLast(@TempDir Path directory) throws Exception {
    long began = ProcessEntry.now();
    Files.writeString(
        directory.resolve("relay"),
        "if [ $1 -lt 1000 ]; then setsid -f sh relay $(($1 + 1)); else : >acted; fi");
    Process script =
        OrphanReaper.start(
            new ProcessBuilder("setsid", "sh", "relay", "0").directory(directory.toFile()));
    ProcessTree tree = ProcessTree.of(ProcessEntry.Identity.of(script));
    script.waitFor();

    assertThat(tree.whenDaemonsAreGone(began, Set.of()).get()).isTrue();

    assertThat(directory.resolve("acted")).exists();
  }

  @Test
  @Timeout(value = 5, unit = MINUTES)
  void aStrayChildOfTheWorkersOwnSessionIsReapedToo() throws Exception {
    Process script = OrphanReaper.start(new ProcessBuilder("sh", "-c", "sleep 0.2 & echo $!"));
    Path stray = Path.of("/proc", script.inputReader().readLine());

    while (Files.exists(stray)) {
      Thread.sleep(10);
    }

    assertThat(script.waitFor()).isZero();
  }
}
