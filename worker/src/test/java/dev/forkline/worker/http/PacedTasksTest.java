package dev.forkline.worker.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PacedTasksTest {
  @Test
  void burstRunsInOrderAndLeavesTheLoopFreeInBetween() {
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    var trickle = new PacedTasks(channel.eventLoop());
    var burst = IntStream.range(0, 3 * PacedTasks.AT_A_STRETCH).boxed().toList();
    var done = new ArrayList<Integer>();

    burst.forEach(number -> trickle.execute(ReplyRoom.unlimited(), () -> done.add(number)));

    for (int stretches = 1; stretches <= 3; stretches++) {
      assertThat(done).isEqualTo(burst.subList(0, stretches * PacedTasks.AT_A_STRETCH));
      channel.advanceTimeBy(1, MILLISECONDS);
      channel.runScheduledPendingTasks();
    }
    trickle.execute(ReplyRoom.unlimited(), done::clear);
    assertThat(done).as("a lone task does not wait").isEmpty();
  }
}
