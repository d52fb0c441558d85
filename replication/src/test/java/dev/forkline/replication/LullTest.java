package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.wire.Message;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Idle groups share their heartbeats. */
class LullTest extends ClusterStory {
  private final List<Wires.Call> calls = new CopyOnWriteArrayList<>();

  @BeforeEach
  void found() throws Exception {
    cluster.format = 4;
    cluster.electionMillis = 600;
    cluster.wires.watcher = calls::add;
    cluster.found("a", "b", "c");
    cluster.commit("step");
  }

  @Test
  void theyKeepAnIdleGroupFromElecting() throws Exception {
    // A busy machine may cause a pre-vote, so the quiet stretch need not be the first.
    cluster.await(
        "four election time-outs with only shared heartbeats",
        () -> {
          List<Wires.Call> all = List.copyOf(calls);
          return all.reversed().stream()
                  .takeWhile(call -> call.request() instanceof Message.Heartbeats)
                  .count()
              >= 2 * 3 * 4;
        });
  }

  @Test
  void aLeaderThatIsCutOffInALullIsReplaced() throws Exception {
    String leader = awaitLull().from();

    cluster.wires.isolate(leader);

    cluster.assertNothingLost(
        List.of("a", "b", "c").stream()
            .filter(node -> !node.equals(leader))
            .toArray(String[]::new));
  }

  @Test
  void aFollowerAgreesOnlyWithItsOwnTermAndLog() throws Exception {
    Wires.Call call = awaitLull();
    Message.Unchanged real = ((Message.Heartbeats) call.request()).claims().getFirst();
    var claims =
        List.of(
            new Message.Unchanged(real.group(), real.term() - 1, real.lastIndex()),
            new Message.Unchanged(real.group(), real.term(), real.lastIndex() + 1),
            new Message.Unchanged(real.group() + 1, real.term(), real.lastIndex()));

    Message.Reply reply =
        cluster.wires.send(
            call.from(), cluster.members(call.to()).getFirst(), new Message.Heartbeats(claims));

    assertThat(reply).isEqualTo(new Message.Agreed(new BitSet()));
  }

  @Test
  void noneIsSentDuringAnUpgrade() throws Exception {
    cluster.kill("a", "b", "c");
    cluster.format = 3;
    cluster.start("a", "b", "c");
    cluster.awaitReady("a", "b", "c");
    calls.clear();

    cluster.await("twenty messages", () -> calls.size() >= 20);

    assertThat(shared()).isEmpty();
  }

  private Wires.Call awaitLull() throws Exception {
    calls.clear();
    cluster.await("a lull", () -> !shared().isEmpty());
    return calls.stream()
        .filter(call -> call.request() instanceof Message.Heartbeats)
        .findFirst()
        .orElseThrow();
  }

  private List<Message.Heartbeats> shared() {
    return calls.stream()
        .map(Wires.Call::request)
        .filter(Message.Heartbeats.class::isInstance)
        .map(Message.Heartbeats.class::cast)
        .toList();
  }
}
