package dev.forkline.coordinator.shard;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class SideThreadsTest {
  private final BlockingQueue<String> begun = new LinkedBlockingQueue<>();
  private final Semaphore endings = new Semaphore(0);

  @Test
  void aNamespaceDoesNotWaitForAnothersLongJobs() throws InterruptedException {
    try (var side = new SideThreads(1, (_, _) -> {})) {
      side.run("heavy", () -> hold("h1"));
      side.run("heavy", () -> hold("h2"));
      assertThat(begun.poll(30, SECONDS)).isEqualTo("h1");

      side.run("quiet", () -> begun.add("q"));
      assertThat(begun.poll(30, SECONDS)).isEqualTo("q");

      var queued = new ArrayList<String>();
      side.survey((namespace, _) -> queued.add(namespace));
      assertThat(queued).containsExactly("heavy");

      endings.release(2);
      assertThat(begun.poll(30, SECONDS)).isEqualTo("h2");
    }
  }

  @Test
  void withEveryThreadTakenANewNamespaceGoesBeforeABacklog() throws InterruptedException {
    try (var side = new SideThreads(1, (_, _) -> {})) {
      for (String heavy : new String[] {"a", "b", "c", "d"}) {
        side.run(heavy, () -> hold(heavy));
        assertThat(begun.poll(30, SECONDS)).isEqualTo(heavy);
      }
      side.run("quiet", () -> begun.add("q"));
      for (String heavy : new String[] {"a", "b", "c", "d"}) {
        side.run(heavy, () -> begun.add("backlog"));
      }
      assertThat(begun).isEmpty();

      endings.release();
      assertThat(begun.poll(30, SECONDS)).isEqualTo("q");
      endings.release(3);
    }
  }

  private void hold(String name) {
    begun.add(name);
    endings.acquireUninterruptibly();
  }
}
