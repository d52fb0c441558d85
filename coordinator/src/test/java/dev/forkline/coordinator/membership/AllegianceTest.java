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
class AllegianceTest {
  @AutoClose private final Listener a = new Listener();
  private final Allegiance allegiance;

  AllegianceTest(@TempDir Path directory) throws IOException {
    var seeds = new Seeds(a.mesh, List.of(Address.parse("silent:1")));
    allegiance = new Allegiance(directory.resolve("cluster"), seeds, null);
  }

  @Test
  void aLeftoverDiskThatIsHeardFirstWinsNobodyOver() {
    a.hears("c", "c", "old", false);
    assertThat(allegiance.clusterId()).isNull();

    a.hears("b", "b", "restored", false);
    assertThat(allegiance.clusterId()).isNull();

    a.hears("b", "b", "restored", true);
    assertThat(allegiance.clusterId()).isEqualTo("restored");
    a.hears("c", "c", "old", false);
    assertThat(a.mesh.live()).containsExactly("a", "b");
  }

  @Test
  void aFounderIsBelievedAtOnceAndOverAnyLeftovers() {
    a.hears("c", "c", "old", false);
    a.hears("b", "b", "restored", false);
    a.mesh.send("a", Allegiance.FOUNDING, new Allegiance.Founding("restored"));

    assertThat(allegiance.clusterId()).isEqualTo("restored");
  }

  @Test
  void twoDisksOfOneClusterAreBelieved() {
    a.hears("b", "b", "ours", false);
    a.hears("c", "c", "ours", false);

    assertThat(allegiance.clusterId()).isEqualTo("ours");
  }

  @Test
  void oneDiskIsBelievedOnTheOperatorsWord() {
    a.hears("b", "b", "ours", false);
    allegiance.goOn();

    assertThat(allegiance.clusterId()).isEqualTo("ours");
  }

  @Test
  void itsBeatsNameTheClusterOnlyOnceItsDiskDoes() {
    a.hears("b", "b", "ours", true);
    a.mesh.belongTo("ours");
    assertThat(a.names()).isNull();

    assertThat(allegiance.clusterId()).isEqualTo("ours");
    assertThat(a.names()).isEqualTo("ours");
  }

  @Test
  void itJoinsNothingWhileItHearsTheMemberWhoseIdItHas() {
    a.hears("b", "b", "ours", true);
    a.hears("a", "original", "ours", true);

    assertThat(allegiance.clusterId()).isNull();
  }
}
