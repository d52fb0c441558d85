package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.replication.GroupStatus.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of two replicas is lost, as when a group that spreads loses its newcomer. */
class PairTest extends ClusterStory {

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void theOtherGoesOnWithEverythingThoughThatOneWasOnlyCutOff(String leader) throws Exception {
    cluster.found("a", "b");
    cluster.lead(leader);
    cluster.commit("before");
    var cut = cluster.wires.isolate("b");
    awaitLeaderless();

    assertThat(goesOnAlone()).isTrue();

    cluster.await("a to lead", () -> cluster.ledger("a").term >= 0);
    cluster.assertNothingLost("a");
    cluster.wires.remove(cut);
    cluster.start("c");
    cluster.changeMembers("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void notAfterARestart() throws Exception {
    cluster.found("a", "b");
    cluster.kill("a", "b");
    cluster.start("a");
    cluster.awaitWaiting("a", "an answer from b");

    assertThatThrownBy(this::goesOnAlone).hasMessageContaining("silent: [b]");
  }

  @Test
  void neverAsOneOfThree() throws Exception {
    cluster.found("a", "b", "c");
    cluster.kill("b", "c");
    awaitLeaderless();

    assertThatThrownBy(this::goesOnAlone).hasMessageContaining("a majority must answer");
  }

  private void awaitLeaderless() throws Exception {
    cluster.await("a to step down", () -> cluster.status("a").role() != Role.LEADER);
  }

  private boolean goesOnAlone() throws Exception {
    cluster.unheard.addAll(List.of("b", "c"));
    return cluster.ledger("a").log.goOnAlone().get();
  }
}
