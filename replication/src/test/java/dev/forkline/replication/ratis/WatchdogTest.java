package dev.forkline.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WatchdogTest {
  @Test
  void onlyOneThatIsLeftOpenActs() {
    var closed = new CompletableFuture<Void>();
    var open = new CompletableFuture<Void>();
    new Watchdog(1, Duration.ofSeconds(1), () -> closed.complete(null)).close();

    try (var _ = new Watchdog(3, Duration.ofMillis(500), () -> open.complete(null))) {
      assertThat(open).succeedsWithin(Duration.ofMinutes(1));
    }

    assertThat(closed).isNotDone();
  }
}
