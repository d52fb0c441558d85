package dev.forkline.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.WorkflowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LinkPlanTest {
  private static final List<Downlink.Berth> ALL =
      IntStream.range(0, 24)
          .mapToObj(i -> new Downlink.Berth("c" + i, "r", "z" + i % 3, false, ""))
          .toList();
  private static final ShardSet FIFTH = new ShardSet(24, List.of(5));

  private final List<WorkflowKey> calls = new ArrayList<>();
  private final LinkPlan linkPlan = of("w0");
  private final List<String> homes = List.copyOf(linkPlan.wanted());
  private final Set<String> links = new TreeSet<>();
  private int dials;

  @Test
  void everyCoordinatorIsHomeToAboutItsShareAndMostlyOfItsOwnZone() {
    var residents = new TreeMap<String, Integer>();
    for (int i = 0; i < 1_000; i++) {
      var each = new LinkPlan("w" + i / 20 + "." + i % 20, "r", "z" + i % 3, Stream::empty);
      each.chooseAmong(ALL);
      String zone = "z" + i % 3;
      assertThat(each.wanted()).hasSize(3);
      assertThat(ALL)
          .filteredOn(it -> it.zone().equals(zone) && each.wanted().contains(it.id()))
          .hasSizeGreaterThanOrEqualTo(2);
      each.wanted().forEach(home -> residents.merge(home, 1, Integer::sum));
    }
    assertThat(residents.values())
        .hasSize(24)
        .allSatisfy(count -> assertThat(count).isBetween(90, 160));
  }

  @Test
  void aSilentHomeGetsAStandInUntilItReturns() {
    pass(31, homes.subList(1, 3));
    assertThat(linkPlan.wanted()).hasSize(4).containsAll(homes);
    pass(12, homes);
    assertThat(linkPlan.wanted()).containsExactlyElementsOf(homes);
  }

  @Test
  void whileNewHomesAreSlowToAnswerItKeepsAnOldOneAndDialsNoMore() {
    pass(25, List.of("old"));
    assertThat(linkPlan.wanted()).hasSize(4).contains("old");
    pass(12, List.of(homes.getFirst(), "old"));
    assertThat(linkPlan.wanted()).doesNotContain("old");
  }

  @Test
  void withEveryHomeSilentItTriesManyWithinThreeSecondsAndTheRestOneByOne() {
    pass(6, List.of());
    assertThat(linkPlan.wanted()).hasSize(12);
    pass(10, List.of());
    assertThat(linkPlan.wanted()).hasSize(14);

    pass(50, List.of());
    assertThat(linkPlan.wanted()).hasSize(24);
  }

  @Test
  void homesThatFallSilentAgainAndAgainCostOneDialForEachStandIn() {
    for (int i = 0; i < 10; i++) {
      pass(6, List.of());
      pass(20, homes);
    }

    assertThat(dials).isEqualTo(12);

    pass(100, homes);
    assertThat(links).containsExactlyElementsOf(homes);
  }

  @Test
  void leadersThatKeepChangingAreNotDialledAnewEachTime() {
    List<String> others =
        ALL.stream().map(Downlink.Berth::id).filter(id -> !homes.contains(id)).limit(8).toList();
    for (int change = 0; change < 60; change++) {
      var leader = List.of(others.get(change % others.size()));
      linkPlan.heard(homes.getFirst(), new Downlink.Directions(true, FIFTH, leader));
      pass(5, homes);
    }

    assertThat(dials).isLessThan(15);
  }

  @Test
  void aLeadersLinkIsKeptWhileNoHomeSaysThatItIsNoLongerNeeded() {
    linkPlan.heard(homes.getFirst(), new Downlink.Directions(true, FIFTH, List.of("heir")));

    pass(400, List.of());

    assertThat(links).contains("heir");
  }

  @Test
  void itIsTiedToAShardUntilTheNextLeaderHasHeardItAndItsCallsAreGone() {
    linkPlan.heard(homes.getFirst(), new Downlink.Directions(true, FIFTH, List.of()));
    pass(100, homes.subList(1, 3));
    assertThat(linkPlan.ties("any").shards()).isEqualTo(FIFTH);

    calls.add(
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> new WorkflowKey("n", "w" + i))
            .filter(it -> it.shard(24) == 5)
            .findFirst()
            .orElseThrow());
    linkPlan.heard(homes.getLast(), new Downlink.Directions(true, ShardSet.NONE, List.of("heir")));
    linkPlan.heard("heir", new Downlink.Directions(false, FIFTH, List.of("heir")));
    assertThat(linkPlan.wanted()).contains("heir");
    assertThat(linkPlan.ties("heir")).isEqualTo(new Uplink.Ties(false, FIFTH));

    calls.clear();
    pass(10, homes);
    assertThat(linkPlan.ties("any").shards().shards()).isEmpty();
    assertThat(linkPlan.wanted()).doesNotContain("heir");
  }

  @Test
  void aGrowthTiesItToEveryHeirEvenBeforeItHearsOfThat() {
    linkPlan.heard(homes.getFirst(), new Downlink.Directions(true, FIFTH, List.of()));
    assertThat(FIFTH.meets(53, 72)).isTrue();
    assertThat(FIFTH.meets(54, 72)).isFalse();
    linkPlan.heard(
        homes.getLast(), new Downlink.Directions(true, new ShardSet(72, List.of()), List.of()));
    linkPlan.heard("behind", new Downlink.Directions(false, FIFTH, List.of()));
    assertThat(linkPlan.ties("any").shards()).isEqualTo(new ShardSet(72, List.of(5, 29, 53)));
  }

  private LinkPlan of(String name) {
    var made = new LinkPlan(name, "r", "z0", calls::stream);
    made.chooseAmong(ALL);
    return made;
  }

  private void pass(int beats, List<String> answering) {
    for (int i = 0; i < beats; i++) {
      answering.forEach(
          home ->
              linkPlan.heard(
                  home, new Downlink.Directions(homes.contains(home), ShardSet.NONE, List.of())));
      linkPlan.beat();
      links.removeIf(id -> !linkPlan.keeps(id));
      linkPlan.wanted().forEach(id -> dials += links.add(id) ? 1 : 0);
    }
  }

  @Test
  void homesSpanBothBigRegionsAndLeaveTheWitnessesAlone() {
    List<Downlink.Berth> all =
        IntStream.range(0, 24)
            .mapToObj(i -> i < 18 ? "a" + i : i < 20 ? "b" + i : "w" + i)
            .map(id -> new Downlink.Berth(id, id.substring(0, 1), "z", id.startsWith("w"), ""))
            .toList();
    for (int worker = 0; worker < 50; worker++) {
      assertThat(regionsOfHomes("w" + worker, "a", all)).containsExactly("a", "a", "b");
      assertThat(regionsOfHomes("w" + worker, "b", all)).containsExactly("a", "b", "b");
      assertThat(regionsOfHomes("w" + worker, "default", all)).containsOnly("a", "b");
    }
  }

  private static Stream<String> regionsOfHomes(
      String name, String region, List<Downlink.Berth> all) {
    var made = new LinkPlan(name, region, "z", Stream::empty);
    made.chooseAmong(all);
    return made.wanted().stream().map(id -> id.substring(0, 1));
  }
}
