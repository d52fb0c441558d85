package dev.forkline.replication;

import static dev.forkline.replication.Cluster.GROUP;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.GroupStatus.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node deletes its replica, or is about to. */
class RemovalTest extends ClusterStory {
  @Test
  void aReplicaIsStoppedForTheProofAndWithoutOneGoesOnAsIfItHadNotBeen() throws Exception {
    cluster.found("a", "b", "c");
    cluster.commit("before");
    cluster.kill("c"); // So b could not recover from a restart.
    Log b = requireNonNull(cluster.host("b").log(GROUP));
    var whileAsking = new ArrayList<Role>();

    boolean deleted =
        cluster
            .host("b")
            .removeIf(
                GROUP,
                () -> {
                  whileAsking.add(b.status().role());
                  return List.of();
                });

    assertThat(deleted).isFalse();
    assertThat(whileAsking).containsExactly(Role.STOPPED);
    cluster.assertNothingLost("a", "b");
  }

  @Test
  void aMemberWhoseReplicaWasDeletedComesBackThoughTheLogHasNotGrown() throws Exception {
    cluster.found("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
    cluster.kill("a", "b");
    cluster.host("c").remove(GROUP, cluster.members("a", "b"));
    cluster.placed.add("c");

    cluster.start("a", "b");

    cluster.assertNothingLost("a", "b", "c");
  }
}
