package dev.forkline.coordinator.peers;

import static dev.forkline.coordinator.peers.Listener.contact;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.placement.Topology;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** One id never has two processes that count. */
class UnknownPeersTest {
  private static final Topology MEMBERS =
      Topology.found("ours", 1, 3, List.of(contact("a", "a"), contact("b", "b")));

  @AutoClose private final Listener a = new Listener();

  UnknownPeersTest() throws IOException {
    a.mesh.swearTo("ours");
  }

  @Test
  void anEmptyNodeRemembersThatItHasHeardOfACluster() throws IOException {
    try (var empty = new Listener()) {
      empty.hears("c", "c", null, false);
      assertThat(empty.mesh.hasHeardOfACluster()).isFalse();

      empty.hears("b", "b", "ours", false);
      empty.loses("b");

      assertThat(empty.mesh.hasHeardOfACluster()).isTrue();
    }
  }

  @Test
  void anEmptyNodeWithATakenIdIsIgnoredEvenWhileTheMemberIsSilent() {
    a.mesh.countOn(MEMBERS);
    a.hears("b", "b", "ours", true);
    a.hears("b", "copy", null, false);
    assertThat(a.mesh.contacts()).containsExactly(contact("a", "a"), contact("b", "b"));

    a.loses("b");
    a.hears("b", "copy", null, false);
    assertThat(a.mesh.live()).containsExactly("a");
  }

  @Test
  void oneThatWasHeardBeforeTheMetadataNeverGivesTheMemberItsAddress() {
    a.hears("b", "copy", null, false);
    assertThat(a.mesh.contacts(null)).containsExactly(contact("a", "a"));
    assertThat(a.mesh.contacts(MEMBERS)).containsExactly(contact("a", "a"));

    a.hears("b", "b", "ours", false);
    a.hears("b", "copy", null, false);
    assertThat(a.mesh.contacts()).containsExactly(contact("a", "a"), contact("b", "b"));
  }

  @Test
  void aMemberMayLoseItsDiskOrItsAddressAndANewcomerNeedsNeither() {
    a.mesh.countOn(MEMBERS);
    a.hears("b", "b", null, false);
    a.hears("c", "c", null, false);
    assertThat(a.mesh.contacts(MEMBERS)).contains(contact("b", "b"), contact("c", "c"));

    a.loses("b");
    a.hears("b", "moved", "ours", false);
    assertThat(a.mesh.contacts(MEMBERS)).contains(contact("b", "moved"));
  }

  @Test
  void neitherACloneNorAnotherClustersNodeDisturbsTheMemberWithItsId() {
    a.hears("b", "b", "ours", true);
    a.hears("b", "clone", "ours", true);
    a.hears("b", "leftover", "theirs", true);

    assertThat(a.mesh.contacts()).containsExactly(contact("a", "a"), contact("b", "b"));
  }
}
