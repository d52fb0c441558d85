package dev.forkline.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.peers.Listener;
import dev.forkline.coordinator.peers.Seeds;
import dev.forkline.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which cluster an empty coordinator joins, while one of its seeds is silent. */
class ClusterBindingTest {
  @AutoClose private final Listener a = new Listener();
  private final ClusterBinding clusterBinding;

  ClusterBindingTest(@TempDir Path directory) throws IOException {
    var seeds = new Seeds(a.mesh, List.of(Address.parse("silent:1")));
    clusterBinding = new ClusterBinding(directory.resolve("cluster"), seeds, null);
  }

  @Test
  void aLeftoverDiskThatIsHeardFirstWinsNobodyOver() {
    a.hears("c", "c", "old", false);
    assertThat(clusterBinding.clusterId()).isNull();

    a.hears("b", "b", "restored", false);
    assertThat(clusterBinding.clusterId()).isNull();

    a.hears("b", "b", "restored", true);
    assertThat(clusterBinding.clusterId()).isEqualTo("restored");
    a.hears("c", "c", "old", false);
    assertThat(a.mesh.live()).containsExactly("a", "b");
  }

  @Test
  void aFounderIsBelievedAtOnceAndOverAnyLeftovers() {
    a.hears("c", "c", "old", false);
    a.hears("b", "b", "restored", false);
    a.mesh.send("a", ClusterBinding.FOUNDING, new ClusterBinding.Founding("restored"));

    assertThat(clusterBinding.clusterId()).isEqualTo("restored");
  }

  @Test
  void twoDisksOfOneClusterAreBelieved() {
    a.hears("b", "b", "ours", false);
    a.hears("c", "c", "ours", false);

    assertThat(clusterBinding.clusterId()).isEqualTo("ours");
  }

  @Test
  void oneDiskIsBelievedOnTheOperatorsWord() {
    a.hears("b", "b", "ours", false);
    clusterBinding.goOn();

    assertThat(clusterBinding.clusterId()).isEqualTo("ours");
  }

  @Test
  void itsBeatsNameTheClusterOnlyOnceItsDiskDoes() {
    a.hears("b", "b", "ours", true);
    a.mesh.belongTo("ours");
    assertThat(a.names()).isNull();

    assertThat(clusterBinding.clusterId()).isEqualTo("ours");
    assertThat(a.names()).isEqualTo("ours");
  }

  @Test
  void itJoinsNothingWhileItHearsTheMemberWhoseIdItHas() {
    a.hears("b", "b", "ours", true);
    a.hears("a", "original", "ours", true);

    assertThat(clusterBinding.clusterId()).isNull();
  }
}
