package dev.forkline.api.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class AuditNoteTest {
  @Test
  void itIsProposedAgainUntilALeaderTakesIt() {
    var tries = new AtomicInteger();
    CompletableFuture<String> added =
        AuditNote.add(
            () ->
                tries.incrementAndGet() < 3
                    ? failedFuture(new IOException("no leader"))
                    : completedFuture("noted"));

    assertThat(added.join()).isEqualTo("noted");
    assertThat(tries).hasValue(3);
  }

  @Test
  void theAnswerWaitsForItButNotForEver() {
    long began = System.nanoTime();
    assertThat(AuditNote.add(CompletableFuture<String>::new)).isNotDone();
    assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofSeconds(1));
  }
}
