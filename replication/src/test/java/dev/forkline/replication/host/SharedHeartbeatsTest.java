package dev.forkline.replication.host;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.Member;
import dev.forkline.replication.ratis.Lull;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class SharedHeartbeatsTest {
  private record OneBeat(Member follower, CompletableFuture<Boolean> agreed) implements Lull {
    OneBeat(String follower) {
      this(new Member(follower, "127.0.0.1:1"), new CompletableFuture<>());
    }

    @Override
    public Message.Unchanged claim(int group) {
      return new Message.Unchanged(group, 1, 7);
    }

    @Override
    public boolean isOver() {
      return agreed.isDone();
    }

    @Override
    public void heard() {
      agreed.complete(true);
    }

    @Override
    public void end() {
      agreed.complete(false);
    }
  }

  @Test
  void aPeerGetsOneMessageAndEachGroupItsOwnAnswer() throws Exception {
    var sent = new CopyOnWriteArrayList<Message.Request>();
    var heartbeats =
        new SharedHeartbeats(
            30,
            (to, _, request, _) -> {
              if (to.id().equals("dead")) {
                throw new IOException("no answer");
              }
              sent.add(request);
              return new Message.Agreed(BitSet.valueOf(new long[] {0b10}));
            });
    var lulls = List.of(new OneBeat("b"), new OneBeat("b"), new OneBeat("dead"));

    synchronized (heartbeats) {
      for (int group = 0; group < lulls.size(); group++) {
        heartbeats.add(group, lulls.get(group));
      }
    }

    assertThat(lulls.get(0).agreed().get(30, SECONDS)).isFalse();
    assertThat(lulls.get(1).agreed().get(30, SECONDS)).isTrue();
    assertThat(lulls.get(2).agreed().get(30, SECONDS)).isFalse();
    assertThat(sent)
        .containsExactly(
            new Message.Heartbeats(List.of(lulls.get(0).claim(0), lulls.get(1).claim(1))));
  }
}
