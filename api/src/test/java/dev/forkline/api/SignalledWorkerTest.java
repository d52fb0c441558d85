package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What becomes of a command when its worker's process is killed or stopped. */
@Tag("long")
@EnabledOnOs(OS.LINUX)
class SignalledWorkerTest {
  private static final String KILL_WORKER =
      "kill -9 $(<worker); while [ -e /proc/$(<worker)/fd/0 ]; do sleep 0.05; done; ";

  private final Path directory;
  @AutoClose private final Site site;

  SignalledWorkerTest(@TempDir Path directory) {
    this.directory = directory;
    site = new Site(directory);
  }

  @Test
  void aScriptCanStillPrintOnceItsWorkerIsKilled() throws IOException {
    site.startApart(
        KILL_WORKER + "seq 100000 && seq 100000 >&2; echo $? >printed",
        "effect: write, run: [./it]");

    site.submit("effect: write, timeout: 1m");

    assertThat(site.awaitLine("printed")).isEqualTo("0");
  }

  @Test
  void andItsTimeOutStillHolds() throws IOException {
    site.startApart(
        KILL_WORKER + "setsid sleep 600 & echo $! >child; wait; touch woken",
        "effect: write, run: [./it]");

    site.submit("effect: write, timeout: 8s");

    Rig.until(() -> !site.runs("child"));
    assertThat(directory.resolve("woken")).doesNotExist();
  }

  @Test
  void anMcpServersInputEndsOnlyOnceItHasAnswered() throws IOException {
    String call =
        "sleep 600 & echo $! >service; read -r -t 1; echo $(($? > 128)) >still-open; answer";
    site.startApart(
        StdioServersTest.server("echo $$ >server", KILL_WORKER + call, ":") + "echo yes >saved",
        StdioServersTest.COMMAND);

    site.submit(StdioServersTest.FIRST + ", timeout: 5m");

    assertThat(site.runs("service")).isTrue();
    assertThat(site.awaitLine("still-open")).isEqualTo("1");
    assertThat(site.awaitLine("saved")).isEqualTo("yes");
    Rig.until(() -> !site.runs("server"));
    assertThat(site.runs("service")).isTrue();
  }

  @Test
  void aKeeperThatIsKilledHarmsNoCallAndIsReplaced() throws IOException {
    Process worker =
        site.startApart(
            "echo >began; until [ -e go ]; do sleep 0.05; done; echo whole",
            "effect: write, run: [./it]");
    String id = site.submit("effect: write, timeout: 1m");
    site.awaitLine("began");
    ProcessHandle first = keepersOf(worker).findFirst().orElseThrow();

    first.destroyForcibly();
    Rig.until(() -> keepersOf(worker).anyMatch(it -> !it.equals(first)));
    Files.createFile(directory.resolve("go"));

    assertThat(site.team.settled(id).at("/steps/0/output").asText()).isEqualTo("whole\n");
  }

  private static Stream<ProcessHandle> keepersOf(Process worker) {
    return worker.children().filter(it -> it.info().command().orElse("").endsWith("/java"));
  }

  @Test
  void aSignalToEveryProcessCutsNoReplyShort() throws IOException {
    Process worker =
        site.startApart(
            """
            trap '' TERM PIPE; echo one; echo >began
            until [ -e go ]; do sleep 0.05; done; echo two; exit 0""",
            "effect: read, run: [./it]");
    String id = site.submit("effect: read, timeout: 1m");
    site.awaitLine("began");

    worker.descendants().forEach(ProcessHandle::destroy);
    worker.destroy();
    Files.createFile(directory.resolve("go"));

    assertThat(site.team.settled(id).at("/steps/0/output").asText()).isEqualTo("one\ntwo\n");
  }

  @Test
  void theShippedUnitSignalsOnlyTheWorker() throws IOException {
    assertThat(Files.readAllLines(Path.of("../deploy/systemd/forkline-worker@.service")))
        .contains("KillMode=process");
  }
}
