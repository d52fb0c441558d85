package dev.forkline.worker.command;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A real keeper, whose worker has died, beside a script with one child. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
class PipeKeeperTest {
  private final Process script;
  private final ProcessTree tree;
  private final PipeEnd.Pipe pipe = PipeEnd.newPipe();
  private final CountDownLatch keeperGone = new CountDownLatch(1);

  PipeKeeperTest() throws IOException {
    script =
        new ProcessBuilder("setsid", "sh", "-c", "sleep 600 & echo; read -r go; exit 1").start();
    assertThat(script.getInputStream().read()).isEqualTo('\n');
    tree = ProcessTree.of(ProcessEntry.Identity.of(script));
  }

  @AfterEach
  void stop() throws InterruptedException {
    tree.kill();
    pipe.reading().close();
  }

  @Test
  void aScriptDoesNothingPastItsTimeOutHoweverLateTheJvmStarts(@TempDir Path directory)
      throws Exception {
    String hangs =
        "#!/bin/sh\nwhile [ -e /proc/%d/exe ]; do sleep 0.1; done\n".formatted(script.pid());
    Path jvm = Files.writeString(directory.resolve("jvm"), hangs);
    assertThat(jvm.toFile().setExecutable(true)).isTrue();

    keeper(jvm.toString(), new CleanupPlan.AwaitExit(System.nanoTime())).leave();

    until(() -> running().stream().allMatch(ProcessEntry::stopped));
    assertThat(running()).hasSize(2);
  }

  @Test
  void andIsKilledIfNoJvmCanStart() throws Exception {
    keeper("false", new CleanupPlan.AwaitExit(System.nanoTime())).leave();

    assertThat(script.waitFor()).isEqualTo(128 + Linux.SIGKILL);
    until(() -> running().isEmpty());
  }

  @Test
  void aServerThatIsClosingHasNoSuchTimeOut() throws Exception {
    keeper("false", new CleanupPlan.Close()).leave();

    keeperGone.await();
    assertThat(running()).hasSize(2).noneMatch(ProcessEntry::stopped);
  }

  /** It gets no descriptor of the process, which before Linux 6.15 tells nothing. */
  @Test
  @KnownBug("SI1")
  void whatAFailedScriptLeavesIsKilledAlsoOnAnOlderLinux() throws Exception {
    PipeKeeper keeper =
        keeper(PipeKeeper.JVM, new CleanupPlan.AwaitExit(System.nanoTime() + MINUTES.toNanos(5)));
    script.getOutputStream().close();
    script.waitFor();

    keeper.leave();

    keeperGone.await();
    assertThat(running()).isEmpty();
  }

  private PipeKeeper keeper(String jvm, CleanupPlan.Wish wish) throws IOException {
    var keeper = new PipeKeeper(jvm, pipe.reading(), pipe.reading(), null);
    pipe.writing().close();
    keeper.whenGone(keeperGone::countDown);
    keeper.tell(new CleanupPlan(false, tree, wish), null);
    return keeper;
  }

  private List<ProcessEntry> running() {
    return new ProcessTable().where(it -> it.session() == script.pid());
  }

  private static void until(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(100);
    }
  }
}
