package dev.forkline.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.room.MemoryShare;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LongPollsTest {
  private final LongPolls roomForOne = new LongPolls(MemoryShare.fixed(512));

  @Test
  void pastTheBoundOnlyLongPollsAreRefusedUntilOneEnds() {
    CompletableFuture<Reply> first = get(1000);

    assertThat(get(1000)).isCompletedWithValueMatching(Reply.Refused.class::isInstance);
    assertThat(get(0)).isNotDone();

    first.cancel(false);
    assertThat(get(1000)).isNotDone();
  }

  private CompletableFuture<Reply> get(long waitMillis) {
    var key = new WorkflowKey("default", "w");
    return roomForOne.ask(
        new Request.Get(key, 0, waitMillis, Status.RUNNING, 0), _ -> new CompletableFuture<>());
  }
}
