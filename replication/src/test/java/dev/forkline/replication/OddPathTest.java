package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ratis reads its own settings as text, in which some characters have a meaning. */
class OddPathTest extends ClusterStory {
  @ParameterizedTest
  @ValueSource(strings = {"fast, new", "${user.name}"})
  void theLogIsKeptInADataDirectoryOfAnyName(String name) throws Exception {
    cluster.disks.put("a", root.resolve(name));
    cluster.found("a");
    cluster.commit("kept");

    cluster.restart("a");

    cluster.assertNothingLost("a");
    assertThat(root.toFile().list()).containsExactly(name);
  }
}
