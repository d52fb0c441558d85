package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Someone outside the group remembers terms that its disks have forgotten. */
class SkippedTermsTest extends ClusterStory {
  @ParameterizedTest
  @ValueSource(strings = {"a", "a b c"})
  void theGroupGoesOnAboveThem(String members) throws Exception {
    String[] nodes = members.split(" ");
    cluster.found(nodes);
    cluster.commit("before");
    cluster.ledgers().forEach(replica -> replica.log.skipTerms(0, 9_000));

    cluster.await(
        "a later term",
        () -> {
          var leader = cluster.latestLeader().filter(it -> it.term <= 5_000);
          leader.ifPresent(it -> it.log.skipTerms(it.term, 5_000));
          return cluster.latestLeader().filter(it -> it.term > 5_000).isPresent();
        });

    cluster.assertNothingLost(nodes);
    assertThat(cluster.status("a").term()).as("the order for no leader").isLessThan(9_000);
  }
}
