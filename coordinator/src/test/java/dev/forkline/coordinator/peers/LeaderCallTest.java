package dev.forkline.coordinator.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LeaderCallTest {
  @Test
  void aRequestFollowsItsLeaderOnAnotherThreadThanTheOneThatCarriesTheBeats() {
    var directory = new Directory();
    var atOld = new CompletableFuture<Thread>();
    directory.update("old", () -> Map.of(0, 1L));
    var call =
        new LeaderCall<>(
            directory,
            0,
            () -> false,
            List::of,
            leader ->
                leader.equals("old")
                    ? atOld
                    : CompletableFuture.completedFuture(Thread.currentThread()),
            60_000);
    CompletableFuture<Thread> askedOn = call.start(0);

    directory.update("new", () -> Map.of(0, 2L));

    assertThat(askedOn.join()).isNotSameAs(Thread.currentThread());
    assertThat(atOld).isCancelled();
  }
}
