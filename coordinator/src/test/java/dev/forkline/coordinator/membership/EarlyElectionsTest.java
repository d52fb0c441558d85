package dev.forkline.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.clock.Pulse;
import dev.forkline.coordinator.health.DiskSpeeds;
import dev.forkline.coordinator.peers.Trio;
import dev.forkline.core.codec.Formats;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.HostConfig;
import dev.forkline.replication.Member;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EarlyElectionsTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");

  @Test
  void oneLateBeatStartsNoElection() {
    assertThat(standing(0, 3)).isEmpty();
  }

  @Test
  void theHeirsStandOneAtATimeAndEachGetsATurn() {
    List<List<String>> turns = IntStream.range(4, 10).mapToObj(p -> standing(0, p)).toList();

    assertThat(turns).allSatisfy(heirs -> assertThat(heirs).hasSize(1));
    assertThat(turns.stream().flatMap(List::stream).distinct()).containsExactlyInAnyOrder("b", "c");
  }

  @Test
  void aQuietNodesShardsGoToDifferentHeirs() {
    Stream<String> first = Stream.of(0, 6, 12, 18).flatMap(shard -> standing(shard, 4).stream());

    assertThat(first.distinct()).hasSize(2);
  }

  @Test
  void aWitnessStandsLastButDoesStand() {
    var witnessLast = Comparator.comparing((String id) -> id.equals("b"));
    for (int group = 0; group < 24; group++) {
      GroupStatus status = status(group);
      int[] firstTurns =
          Stream.of("c", "b")
              .mapToInt(
                  id ->
                      IntStream.range(0, 20)
                          .filter(pulse -> EarlyElections.isTurnOf(id, status, pulse, witnessLast))
                          .findFirst()
                          .orElseThrow())
              .toArray();
      assertThat(firstTurns[0]).isLessThan(firstTurns[1]);
    }
  }

  @Test
  void onlyANodeThatStillHearsAMajorityMayOverthrow() {
    assertThat(EarlyElections.hearsMajority(status(0), List.of("b", "c"), Set.of("a"))).isTrue();
    assertThat(EarlyElections.hearsMajority(status(0), List.of("b", "c"), Set.of("a", "c")))
        .isFalse();
    assertThat(EarlyElections.hearsMajority(status(0), List.of("b", "other"), Set.of("a")))
        .isFalse();
  }

  @Test
  void aLeaderThatOnlyRaftHasEverReachedIsOverthrownWithinFiveSeconds() throws IOException {
    try (var trio = new Trio()) {
      var host = new NotingHost();
      host.hold(status(0, "x", List.of("b", "c", "x")));
      host.hold(status(1, "a", MEMBERS));
      var succession = new EarlyElections(host, trio.mesh("b"), new DiskSpeeds());

      for (int pulse = 0; pulse < Pulse.count(4_500); pulse++) {
        trio.pulse(1);
        succession.check();
      }

      assertThat(host.notes).contains("overthrow x").allMatch(note -> note.endsWith(" x"));
    }
  }

  /** Or this build would be shut out of the replicas' port, once its cluster had its format. */
  @Test
  void replicasTellEachOtherTheFormatThatThisBuildReads() {
    assertThat(HostConfig.NEWEST_FORMAT).isEqualTo(Formats.NEWEST);
  }

  private static List<String> standing(int group, int quietPulses) {
    return MEMBERS.stream()
        .filter(id -> EarlyElections.isTurnOf(id, status(group), quietPulses, (_, _) -> 0))
        .toList();
  }

  private static GroupStatus status(int group) {
    return status(group, "a", MEMBERS);
  }

  private static GroupStatus status(int group, String leader, List<String> ids) {
    List<Member> members = ids.stream().map(id -> new Member(id, "127.0.0.1:1")).toList();
    return new GroupStatus(
        group, GroupStatus.Role.FOLLOWER, leader, 1, 1, members, true, null, Map.of());
  }
}
