package dev.forkline.transport.stall;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.SmallJvm;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case is a process, with a limit of two seconds. */
class StallWatchdogTest {
  private static final String GOES_ON = "The process goes on.";
  private static final int LIMIT_SECONDS = 2;
  private static final Duration LONGER = Duration.ofSeconds(3 * LIMIT_SECONDS);

  @TempDir Path directory;

  @Test
  void aBeatThatStandsStillEndsTheProcessWithItsThreads() throws IOException {
    assertThat(run("stuck"))
        .contains("Halting, because the beat has not run for 2 s", "\"main\"", "Node.standStill(")
        .doesNotContain(GOES_ON);
  }

  @Test
  void soDoesOneBesideAThreadThatAwaitsAProgramsOutput() throws IOException {
    assertThat(run("stuck beside a pipe")).contains("Halting").doesNotContain(GOES_ON);
  }

  @ParameterizedTest
  @ValueSource(strings = {"paused", "starved", "disk", "disk of a virtual thread", "closed"})
  void aSilenceWithAnotherCauseDoesNot(String cause) throws IOException {
    assertThat(run(cause)).contains(GOES_ON).doesNotContain("Halting");
  }

  private String run(String cause) throws IOException {
    return SmallJvm.run(64, Node.class, cause, directory.resolve("pipe").toString());
  }

  static final class Node {
    private Node() {}

    public static void main(String[] words) throws IOException, InterruptedException {
      Path pipe = Path.of(words[1]);
      shell("mkfifo " + pipe);
      StallWatchdog.Beat beat = StallWatchdog.watch("the beat");
      switch (words[0]) {
        case "stuck" -> {
          StallWatchdog.start(LIMIT_SECONDS);
          standStill();
        }
        case "stuck beside a pipe" -> standStillBeside(FileChannel.open(pipe, READ, WRITE));
        case "paused" -> beatBeside(beat, "sleep 1; kill -STOP $PPID; sleep 6; kill -CONT $PPID");
        case "starved" -> runBetweenPauses();
        case "disk" -> waitForADisk(Thread.ofPlatform(), pipe);
        case "disk of a virtual thread" -> waitForADisk(Thread.ofVirtual(), pipe);
        default -> {
          beat.close();
          StallWatchdog.start(LIMIT_SECONDS);
          sleepUninterruptibly(LONGER);
        }
      }
      System.out.println(GOES_ON);
      Runtime.getRuntime().halt(0);
    }

    private static void standStill() {
      sleepUninterruptibly(Duration.ofMinutes(2));
    }

    private static void standStillBeside(FileChannel pipe) {
      var reading = new FutureTask<>(() -> pipe.read(ByteBuffer.allocate(1)));
      Thread.ofPlatform().name(StallWatchdog.PIPE_THREADS + "-1").start(reading);
      StallWatchdog.start(LIMIT_SECONDS);
      standStill();
    }

    private static void beatBeside(StallWatchdog.Beat beat, String fault) throws IOException {
      StallWatchdog.start(LIMIT_SECONDS);
      Process shell = new ProcessBuilder("sh", "-c", fault + "; sleep 2").start();
      while (shell.isAlive()) {
        beat.beat();
        sleepUninterruptibly(Duration.ofMillis(50));
      }
    }

    /** As in a row of long collections, it runs too briefly to get as far as its beat. */
    private static void runBetweenPauses() throws IOException, InterruptedException {
      StallWatchdog.start(LIMIT_SECONDS);
      shell(
          "for i in 1 2 3 4 5 6; do kill -STOP $PPID; sleep 1.1; kill -CONT $PPID; sleep 0.02; done");
    }

    /** To open a pipe that nobody reads blocks in the system, as a call to a hung disk does. */
    private static void waitForADisk(Thread.Builder writer, Path pipe) throws IOException {
      writer.start(
          () -> {
            try {
              new FileOutputStream(pipe.toFile()).close();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
      StallWatchdog.start(LIMIT_SECONDS);
      sleepUninterruptibly(LONGER);
      Files.readAllBytes(pipe);
    }

    private static void shell(String script) throws IOException, InterruptedException {
      new ProcessBuilder("sh", "-c", script).start().waitFor();
    }
  }
}
