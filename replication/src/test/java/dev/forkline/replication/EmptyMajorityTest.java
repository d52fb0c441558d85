package dev.forkline.replication;

import static dev.forkline.replication.Cluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups of which most replicas come back with nothing. */
class EmptyMajorityTest extends ClusterStory {
  private void lose(String... nodes) throws Exception {
    cluster.kill(nodes);
    for (String node : nodes) {
      cluster.wipe(node);
    }
  }

  private void assertAwaitsConsent(String... empty) throws Exception {
    for (String node : empty) {
      cluster.awaitWaiting(node, GroupStatus.CONSENT);
    }
    cluster.await("any leader to step down", () -> cluster.leaders().isEmpty());
    cluster.assertStays("no leader", () -> cluster.leaders().isEmpty());
  }

  private void found(String... nodes) throws Exception {
    cluster.found(nodes);
    cluster.commit("step");
    cluster.assertNothingLost(nodes);
  }

  private long era(String node) throws Exception {
    return Era.of(cluster.status(node).term());
  }

  @Test
  void twoOfThreeWaitBesideASurvivorThatRanThroughout() throws Exception {
    found("a", "b", "c");
    cluster.wires.isolate("c");
    lose("a", "b");
    cluster.start("a", "b");
    cluster.wires.heal();
    assertAwaitsConsent("a", "b");

    cluster.consent("a", "b");

    cluster.assertNothingLost("a", "b", "c");
    assertThat(era("c")).isOne();
  }

  @Test
  void threeOfFiveWaitThroughARestartOfAll() throws Exception {
    found("a", "b", "c", "d", "e");
    cluster.kill("d", "e");
    lose("a", "b", "c");
    cluster.start("a", "b", "c", "d", "e");
    assertAwaitsConsent("a", "b", "c");
    cluster.kill("a", "b", "c", "d", "e");
    cluster.start("a", "b", "c", "d", "e");
    assertAwaitsConsent("a", "b", "c");

    cluster.consent("a", "b", "c");

    cluster.assertNothingLost("a", "b", "c", "d", "e");
    assertThat(era("e")).isOne();
  }

  @Test
  void twoOfFiveNeedNoConsent() throws Exception {
    found("a", "b", "c", "d", "e");
    cluster.kill("c", "d", "e");
    lose("a", "b");

    cluster.start("a", "b", "c", "d", "e");

    cluster.assertNothingLost("a", "b", "c", "d", "e");
    assertThat(era("e")).isZero();
  }

  @Test
  void theNewEraIsLaterThanOneThatTheSurvivorMissed() throws Exception {
    found("a", "b", "c");
    cluster.kill("c");
    lose("a", "b");
    cluster.start("a", "b", "c");
    cluster.lastEra = OptionalLong.empty();
    assertAwaitsConsent("a", "b");
    assertThat(succeeds(cluster.ledger("a").log.forceResume())).isFalse();

    cluster.lastEra = OptionalLong.of(4);
    cluster.consent("a", "b");

    cluster.assertNothingLost("a", "b", "c");
    assertThat(era("c")).isEqualTo(5);
  }

  @Test
  void consentIsRefusedWhileANodeOfAnOlderReleaseCouldLead() throws Exception {
    found("a", "b", "c");
    cluster.kill("c");
    lose("a", "b");
    cluster.start("a", "b", "c");
    cluster.unawareOfEras = List.of("c");
    assertAwaitsConsent("a", "b");
    assertThat(succeeds(cluster.ledger("a").log.forceResume())).isFalse();

    cluster.unawareOfEras = List.of();
    cluster.consent("a", "b");

    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void onceTheSurvivorIsLostTooNoConsentStartsTheGroupAfresh() throws Exception {
    found("a", "b", "c");
    cluster.kill("c");
    lose("a", "b");
    cluster.start("a", "c");
    cluster.awaitWaiting("a", "an answer from b");
    lose("c");

    cluster.start("b", "c");

    cluster.assertStays(
        "no other replica",
        () -> cluster.host("b").logs().isEmpty() && cluster.host("c").logs().isEmpty());
    assertThat(succeeds(cluster.ledger("a").log.forceResume())).isFalse();
  }

  private void goOnWithoutC(String asked) throws Exception {
    cluster.awaitWaiting("a", "an answer from c");
    cluster.awaitWaiting("b", "an answer from c");
    cluster.await("the order", () -> succeeds(cluster.ledger(asked).log.forceResume()));
    cluster.assertNothingLost("a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void oneEmptyAndOneWrittenOffAreAMajorityToo(String asked) throws Exception {
    found("a", "b", "c");
    cluster.kill("b", "c");
    lose("a");
    cluster.start("a", "b");

    goOnWithoutC(asked);

    assertThat(era("b")).isOne();
    cluster.start("c");
    cluster.assertNothingLost("a", "b", "c");
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void afterAPowerCutOnlyAnOperatorCanSayThatNoDiskIsOld(boolean vouches, long era)
      throws Exception {
    found("a", "b", "c");
    cluster.kill("a", "b", "c");
    cluster.start("a", "b");
    cluster.disksAreVouchedFor = vouches;

    goOnWithoutC("a");

    assertThat(era("b")).isEqualTo(era);
  }

  @Test
  void aGroupThatHasNeverServedStaysInItsEra() throws Exception {
    found("a", "b", "c");
    cluster.holdsNothingYet = true;
    cluster.kill("b", "c");
    lose("a");
    cluster.start("a", "b");

    goOnWithoutC("a");

    assertThat(era("b")).isZero();
  }
}
