package dev.forkline.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.placement.Contact;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With one replica, the metadata stays on the founder, which asks the others at each start. */
class SoleReplicaTest {
  @Test
  void theFounderSaysWhomItWaitsForAndWaitsForNoneThatWasRemoved(@TempDir Path directory)
      throws IOException {
    try (var cluster = new TestCluster(directory, 2)) {
      Contact other = cluster.contacts().getLast();
      Coordinator.found(
          cluster.configs().getFirst(),
          new Founding("test", List.of(cluster.contacts().getFirst()), 1, 1));
      RunningCoordinator founder = cluster.start("c0");
      String reason = "an answer from " + other.linkAddress();
      TestCluster.await(
          "the reason",
          () ->
              ("The metadata group: " + reason).equals(founder.whyNotReady())
                  ? null
                  : founder.whyNotReady());
      assertThat(requireNonNull(founder.status().join().metadata()).waitingFor()).contains(reason);
      cluster.start("c1");
      cluster.awaitReady();

      founder.removeCoordinator("c1", "removal").join();
      cluster.stop("c1");
      cluster.stop("c0");
      cluster.start("c0");

      cluster.awaitReady();
    }
  }
}
