package dev.forkline.replication;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The group began on one node, as after {@code init}, so its first entries leave the others out.
 */
class GrownGroupTest extends ClusterStory {
  @BeforeEach
  void grow() throws Exception {
    cluster.electionMillis = 1_000; // A replica that stops waits this long for its keepers.
    cluster.found("a");
    cluster.start("b", "c");
    cluster.changeMembers("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aMemberThatComesBackWipedIsRefilledWhileAnotherIsDead() throws Exception {
    cluster.kill("c");
    cluster.stop("b");
    cluster.wipe("b");
    cluster.await("a to step down", () -> cluster.leaders().isEmpty());
    cluster.start("b");

    cluster.assertNothingLost("a", "b");
  }

  @Test
  void theFounderRefillsTwoThatWereWiped() throws Exception {
    cluster.kill("a", "b", "c");
    cluster.wipe("b");
    cluster.wipe("c");

    cluster.start("a", "b", "c");
    cluster.consent("b", "c");

    cluster.assertNothingLost("a", "b", "c");
  }
}
