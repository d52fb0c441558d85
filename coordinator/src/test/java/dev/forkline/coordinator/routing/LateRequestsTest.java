package dev.forkline.coordinator.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.peers.Tries;
import dev.forkline.coordinator.peers.Trio;
import dev.forkline.coordinator.shard.Shards;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.WorkflowKey;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A request's first try lies in a link that drops packets, while its second takes a detour. */
class LateRequestsTest {
  private static final int SHARD = 7;
  private static final Reply BUSY = new Reply.Refused(Reply.Cause.OVERLOADED, "Too many.");

  @AutoClose private final Trio trio = new Trio();

  LateRequestsTest() throws IOException {
    trio.mesh("b").answer(Shards.REQUEST, _ -> completedFuture(BUSY));
    trio.mesh("b").claim(SHARD, 1);
    trio.deliver();
  }

  @Test
  void aRefusalIsPassedOnOnlyIfNoTryIsAstray() {
    assertThat(trio.await(resume())).isCompletedWithValue(BUSY);

    trio.cut("a", "b");
    CompletableFuture<Reply> retried = resume();
    trio.pulse(50);

    assertThat(trio.await(retried)).isCompletedExceptionally();
    assertThat(retried.exceptionNow()).hasMessageContaining("may take effect");
  }

  private CompletableFuture<Reply> resume() {
    var request = new Request.Resume(new WorkflowKey("default", "w"), "ana");
    return Router.change(trio.mesh("a"), SHARD, request, new Tries(), 60_000);
  }
}
