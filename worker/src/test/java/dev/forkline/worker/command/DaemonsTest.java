package dev.forkline.worker.command;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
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
    Process script = Orphans.start(new ProcessBuilder("setsid", "sh", "-c", text));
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
}
