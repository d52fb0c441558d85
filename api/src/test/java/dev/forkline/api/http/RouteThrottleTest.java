package dev.forkline.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RouteThrottleTest {
  @Test
  void aNamespaceThatAsksOnceDoesNotWaitBehindAllOfAnothersRequests() {
    var turns = new RouteThrottle(1, Duration.ofHours(1));
    var served = new ArrayList<String>();
    for (String holder : List.of("crowd", "crowd", "crowd", "quiet")) {
      turns.take(holder).thenRun(() -> served.add(holder));
    }
    assertThat(served).containsExactly("crowd");

    turns.pass();
    turns.pass();

    assertThat(served).containsExactly("crowd", "crowd", "quiet");
  }

  @Test
  void oneThatHasWaitedTooLongIsRefusedAndLosesNoTurn() {
    var turns = new RouteThrottle(1, Duration.ofMillis(1));
    turns.take("a").join();

    assertThatThrownBy(() -> turns.take("a").join()).hasCauseInstanceOf(ProblemException.class);
    turns.pass();

    assertThat(turns.take("a")).isCompleted();
  }
}
