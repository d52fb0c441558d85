package dev.forkline.coordinator.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A leader has no place left for a long poll. */
class FollowUpTest {
  private static final WorkflowKey KEY = new WorkflowKey("default", "sharer");
  private static final Request.Get WAIT = new Request.Get(KEY, 0, 3_000, Status.IN_DOUBT, 0);
  private static final Reply FULL = new Reply.Refused(Reply.Cause.OVERLOADED, "Too many.");
  private static final Reply STATE = new Reply.Expired(Status.COMPLETED);

  @Test
  void aChangeThatWasMadeElsewhereIsAnsweredWithoutTheWait() {
    var change = new Request.Resolve(KEY, "wake", 1, null, false, "ana");

    assertThat(Router.follow(change, FollowUpTest::leader)).isCompletedWithValue(STATE);
  }

  @Test
  void aClientsOwnLongPollIsRefused() {
    assertThat(Router.follow(WAIT, FollowUpTest::leader)).isCompletedWithValue(FULL);
  }

  private static CompletableFuture<Reply> leader(Request request) {
    return completedFuture(
        switch (request) {
          case Request.Resolve _ -> new Reply.Elsewhere(new Request.Resume(KEY, "ana"), WAIT);
          case Request.Get get when get.waitMillis() > 0 -> FULL;
          default -> STATE;
        });
  }
}
