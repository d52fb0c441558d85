package dev.forkline.worker.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RareTimersTest {
  @Test
  void eachRunsOnTimeUnlessItWasCancelledEarlyOrLate() {
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    var clock = new AtomicLong();
    var timers = new RareTimers(channel.eventLoop(), clock::get);
    var ran = new ArrayList<Long>();
    List<Long> times = List.of(5L, 2_000L, 2_700L, 130_001L);
    times.forEach(time -> timers.at(time, () -> ran.add(clock.get())));
    timers.at(2_500, () -> ran.add(-1L)).cancel();
    timers.at(2_400, timers.at(2_600, () -> ran.add(-1L))::cancel);

    while (clock.incrementAndGet() < 131_000) {
      channel.advanceTimeBy(1, MILLISECONDS);
      channel.runScheduledPendingTasks();
    }

    assertThat(ran).isEqualTo(times);
  }
}
