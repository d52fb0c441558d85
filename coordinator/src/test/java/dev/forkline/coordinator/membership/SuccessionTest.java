package dev.forkline.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.Member;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SuccessionTest {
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
  void onlyANodeThatStillHearsAMajorityMayOverthrow() {
    assertThat(Succession.hearsMajority(status(0), List.of("b", "c"), Set.of("a"))).isTrue();
    assertThat(Succession.hearsMajority(status(0), List.of("b", "c"), Set.of("a", "c"))).isFalse();
    assertThat(Succession.hearsMajority(status(0), List.of("b", "other"), Set.of("a"))).isFalse();
  }

  private static List<String> standing(int group, int quietPulses) {
    return MEMBERS.stream()
        .filter(id -> Succession.isTurnOf(id, status(group), quietPulses))
        .toList();
  }

  private static GroupStatus status(int group) {
    List<Member> members = MEMBERS.stream().map(id -> new Member(id, "127.0.0.1:1")).toList();
    return new GroupStatus(
        group, GroupStatus.Role.FOLLOWER, "a", 1, 1, members, true, null, Map.of());
  }
}
