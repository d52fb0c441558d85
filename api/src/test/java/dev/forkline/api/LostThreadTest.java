package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.forkline.coordinator.process.Halt;
import dev.forkline.testkit.SmallJvm;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A coordinator that has lost part of itself must end, so that it is started again. */
class LostThreadTest {
  private static final String GOES_ON = "The process goes on.";

  @Test
  void aFailedStartEndsTheThreadsThatItHadStarted() throws IOException {
    assertThat(run("start")).contains("NullPointerException").doesNotContain(GOES_ON);
  }

  @Test
  void aThreadThatCannotMakeAnotherEndsTheProcess() throws IOException {
    assertThat(run("threads")).contains("Halting", "native thread").doesNotContain(GOES_ON);
  }

  @Test
  void anyOtherFailureIsOnlyPrinted() throws IOException {
    assertThat(run("stack")).contains("\"accept\" java.lang.StackOverflowError", GOES_ON);
  }

  private static String run(String failure) throws IOException {
    return SmallJvm.run(64, Node.class, failure);
  }

  static final class Node {
    private Node() {}

    public static void main(String[] words) throws InterruptedException {
      Thread main = Thread.currentThread();
      Thread.ofPlatform()
          .name("replica")
          .start(
              () -> {
                Uninterruptibles.joinUninterruptibly(main);
                System.out.println(GOES_ON);
              });
      switch (words[0]) {
        case "start" -> CoordinatorMain.main(new String[1]);
        case "threads" -> loseAThread(new OutOfMemoryError("unable to create native thread"));
        default -> loseAThread(new StackOverflowError());
      }
    }

    private static void loseAThread(Error cause) throws InterruptedException {
      Halt.onLostThreads();
      Thread.ofPlatform()
          .name("accept")
          .start(
              () -> {
                throw cause;
              })
          .join();
    }
  }
}
