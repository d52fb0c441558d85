package dev.forkline.replication;

import static dev.forkline.replication.Cluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.wire.Message;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** A group that holds nothing is founded anew, though most of its old members were only cut off. */
class GenerationTest extends ClusterStory {
  @Test
  void theSurvivorFollowsNoLeaderOfTheOldGroupEvenAfterARestart() throws Exception {
    cluster.found("b", "a", "c");
    var cut = cluster.wires.isolate("a");
    cluster.host("a").found(new GroupName(GROUP, 1), cluster.members("a"));
    cluster.restart("a");
    cluster.awaitReady("a");

    var replies = new CopyOnWriteArrayList<Message.Reply>();
    cluster.wires.add(
        (call, delivery) -> {
          Message.Reply reply = delivery.deliver();
          if (call.to().equals("a")) {
            replies.add(reply);
          }
          return reply;
        });
    cluster.wires.remove(cut);
    cluster.await("the old members to call a", () -> replies.size() > 5);

    assertThat(replies).allMatch(Message.Absent.class::isInstance);
    assertThat(cluster.host("a").logs()).map(Log::generation).containsExactly(1);
    assertThat(cluster.status("a").members()).isEqualTo(cluster.members("a"));
  }
}
