package dev.forkline.worker.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.KnownBug;
import java.io.IOException;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A script starts a process that leaves both its session and its parent. */
@EnabledOnOs(OS.LINUX)
class DaemonsTest {
  @Test
  void oneThatKeepsItsEnvironmentIsAwaited() throws IOException {
    assertThat(isAwaitedUnder("env")).isTrue();
  }

  @Test
  @KnownBug("daemon-still-sends")
  void soIsOneThatClearsIt() throws IOException {
    assertThat(isAwaitedUnder("env -i")).isTrue();
  }

  /** The script and its daemon both run until their input ends. */
  private static boolean isAwaitedUnder(String env) throws IOException {
    String mark = "KEY=" + UUID.randomUUID();
    String text =
        "setsid -f env %s %s /bin/sh -c 'echo; read -r end'; echo; read -r end"
            .formatted(mark, env);
    Process script = new ProcessBuilder("setsid", "sh", "-c", text).start();
    try {
      script.getInputStream().skipNBytes(2);
      ProcessTree tree = ProcessTree.of(ProcessEntry.Identity.of(script));
      return !tree.whenDaemonsAreGone(mark, Set.of()).isDone();
    } finally {
      script.getOutputStream().close();
    }
  }
}
