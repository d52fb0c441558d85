package dev.forkline.replication.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.replication.Member;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/**
 * An interrupt closes a call's connection, so a member that is slow to greet would never be heard.
 */
class GroupCallsTest {
  private static final Member SLOW = new Member("slow", "127.0.0.1:1");
  private static final Message.Request QUESTION = new Message.Reassign(List.of());

  private final AtomicInteger calls = new AtomicInteger();
  private final CountDownLatch called = new CountDownLatch(1);
  private final CountDownLatch awake = new CountDownLatch(1);
  private final CompletableFuture<String> firstCall = new CompletableFuture<>();
  private final GroupCalls peers = new GroupCalls((_, _, _, _) -> answerOnceAwake(), 0, 20);

  private Message.Reply answerOnceAwake() throws IOException {
    calls.incrementAndGet();
    called.countDown();
    try {
      awake.await();
    } catch (InterruptedException e) {
      firstCall.complete("interrupted");
      throw new InterruptedIOException();
    }
    firstCall.complete("answered");
    return new Message.Done();
  }

  @Test
  void aLateMemberKeepsItsCallAndGetsNoOtherMeanwhile() throws Exception {
    for (int round = 0; round < 5; round++) {
      assertThat(peers.callAll(List.of(SLOW), QUESTION)).isEmpty();
    }
    called.await();
    assertThat(calls).hasValue(1);

    awake.countDown();

    assertThat(firstCall.get()).isEqualTo("answered");
    while (peers.callAll(List.of(SLOW), QUESTION).isEmpty()) {
      Thread.onSpinWait();
    }
  }

  @Test
  void aCallOutlivesTheRoundThatAwaitsIt() throws Exception {
    var round = new FutureTask<>(() -> peers.await(SLOW, () -> peers.call(SLOW, QUESTION)));
    Thread candidate = Thread.ofPlatform().start(round);
    called.await();

    candidate.interrupt();

    assertThatThrownBy(round::get).hasCauseInstanceOf(InterruptedIOException.class);
    awake.countDown();
    assertThat(firstCall.get()).isEqualTo("answered");
  }
}
