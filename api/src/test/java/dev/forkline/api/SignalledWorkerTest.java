package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What becomes of a command when its worker's process is killed or stopped. */
@Tag("long")
@EnabledOnOs(OS.LINUX)
class SignalledWorkerTest {
  private static final String KILL_WORKER =
      "kill -9 $(<worker); while [ -e /proc/$(<worker)/fd/0 ]; do sleep 0.05; done; ";

  private static final String AWAIT_GO = "echo $$ >script; until [ -e go ]; do sleep 0.05; done; ";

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
  void alsoIfEveryJvmOfItsWorkerIsKilledAtOnce() throws IOException {
    Process worker =
        site.startApart(
            AWAIT_GO + "seq 100000; echo $? >printed; sleep 600", "effect: write, run: [./it]");
    site.submit("effect: write, timeout: 15s");
    assertThat(site.runs("script")).isTrue();
    List<ProcessHandle> others =
        worker
            .descendants()
            .filter(it -> it.info().command().orElse("").endsWith("/java"))
            .toList();

    worker.destroyForcibly();
    others.forEach(ProcessHandle::destroyForcibly);
    Rig.until(
        () -> !worker.isAlive() && others.stream().allMatch(it -> it.info().command().isEmpty()));
    Files.createFile(directory.resolve("go"));

    assertThat(site.awaitLine("printed")).isEqualTo("0");
    Rig.until(() -> !site.runs("script"));
  }

  @Test
  void whatItLeavesGoesOnIfItSucceeds() throws IOException {
    assertThat(childOutlivesAnExitWith(0)).isTrue();
  }

  @Test
  @EnabledIf("linuxTellsExitCodes")
  void andIsKilledIfItFails() throws IOException {
    assertThat(childOutlivesAnExitWith(1)).isFalse();
  }

  static boolean linuxTellsExitCodes() {
    return Version.parse(System.getProperty("os.version").split("[^0-9.]", 2)[0])
            .compareTo(Version.parse("6.15"))
        >= 0;
  }

  private boolean childOutlivesAnExitWith(int code) throws IOException {
    Process worker =
        site.startApart(
            "sleep 600 & echo $! >child; " + AWAIT_GO + KILL_WORKER + "exit " + code,
            "effect: write, run: [./it]");
    site.submit("effect: write, timeout: 5m");
    assertThat(site.runs("child")).isTrue();
    ProcessHandle keeper = keepersOf(worker).findFirst().orElseThrow();
    Rig.until(
        () ->
            !linuxTellsExitCodes()
                || Files.isSymbolicLink(Path.of("/proc/" + keeper.pid() + "/fd/6")));

    Files.createFile(directory.resolve("go"));

    Rig.until(() -> !isKeeper(keeper));
    return site.runs("child");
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
    return worker.children().filter(SignalledWorkerTest::isKeeper);
  }

  private static boolean isKeeper(ProcessHandle process) {
    return process.info().commandLine().orElse("").contains(" keeper ");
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

  @Test
  void norDoesItsStopDeleteTheFilesOfWhatGoesOn() throws IOException {
    assertThat(Files.readAllLines(Path.of("../deploy/systemd/forkline-worker@.service")))
        .noneMatch(line -> line.startsWith("PrivateTmp="))
        .anyMatch(line -> line.startsWith("TemporaryFileSystem=/tmp:"));
  }

  @Test
  void aCommandNeedsNoTemporaryDirectory() throws IOException {
    site.startApart(
        site.configure("cat", "effect: read, run: [./it]"),
        List.of("-Djava.io.tmpdir=/proc", "-Dio.netty.native.workdir=" + directory));

    assertThat(site.run("effect: read, retry_for: 0s").at("/steps/0/output/q").asText())
        .endsWith("; x");
  }

  @Test
  void asAContainersFirstProcessItReapsWhatItsCommandsLeave() throws Exception {
    assumeTrue(new ProcessBuilder("unshare", "-pf", "--mount-proc", "true").start().waitFor() == 0);
    String script =
        "(sleep 0.2 & echo $! >orphan); while [ -e /proc/$(<orphan) ]; do sleep 0.1; done; exit 5";
    site.launch(
        site.configure(script, "effect: write, run: [./it], failed: [5]"),
        List.of(),
        "unshare",
        "-pf",
        "--mount-proc",
        "--kill-child");

    assertThat(site.run("effect: write, timeout: 40s").get("status").asText()).isEqualTo("failed");
  }
}
