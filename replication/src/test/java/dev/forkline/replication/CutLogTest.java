package dev.forkline.replication;

import static dev.forkline.replication.Cluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

/** A follower gives up entries, and takes a change of members in their place. */
class CutLogTest extends ClusterStory {
  @Test
  void aLeaderThatWasCutOffDuringAMoveDoesNotLeadTheOldMembers() throws Exception {
    cluster.electionMillis = 500;
    cluster.found("a", "b", "c");
    cluster.start("d");
    var away = cluster.wires.isolate("a");
    assertThat(succeeds(cluster.append(cluster.ledger("a"), "on a alone"))).isFalse();
    cluster.changeMembers("a", "b", "d");
    cluster.commit("moved");

    cluster.wires.remove(away);
    cluster.await("a to catch up", () -> cluster.ledger("a").entries().contains("moved"));

    assertThat(cluster.status("a").members()).isEqualTo(cluster.members("a", "b", "d"));
    var old = Set.of("a", "c");
    cluster.wires.drop(call -> old.contains(call.from()) != old.contains(call.to()));
    cluster.commit("on b and d");
    cluster.assertStays("a does not lead", () -> !cluster.leaders().contains("a"));
    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "d");
  }
}
