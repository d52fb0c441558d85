package dev.forkline.core.sharing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class NodeSharingTest {
  private static final Json REPLY = Json.parse("{\"cpu\":1}");
  private static final List<String> NAMES = List.of("c0", "c1", "c2");

  /** The second clock is far ahead, and the third far behind. */
  private final Nodes nodes = new Nodes(SharedReads.MAX_KEPT_BYTES, 0, 400, -400);

  private static SharedQuery query(int number) {
    return new SharedQuery("default", "tool", "args" + number);
  }

  /** One for each keeper. */
  static Stream<SharedQuery> queries() {
    return NAMES.stream().map(NodeSharingTest::keptBy);
  }

  private static SharedQuery keptBy(String node) {
    return IntStream.range(0, 100)
        .mapToObj(NodeSharingTest::query)
        .filter(query -> new SharingPeers("c0").keeperOf(query, NAMES, 0).equals(node))
        .findFirst()
        .orElseThrow();
  }

  @ParameterizedTest
  @MethodSource("queries")
  void hotQueryCostsOneCallAndAFewMessagesForEachNode(SharedQuery query) {
    var reads = new ArrayList<Nodes.Read>();
    for (int wave = 0; wave < 10; wave++) {
      IntStream.range(0, 300)
          .forEach(i -> reads.add(nodes.want(NAMES.get(i % 3), query, null, 10_000)));
      nodes.pass(10);
      if (wave == 5) {
        nodes.callers.getFirst().answer(REPLY);
      }
    }

    assertThat(nodes.callers).hasSize(1);
    assertThat(reads).filteredOn(read -> read.guidance instanceof Guidance.Take).hasSize(2_999);
    assertThat(nodes.sent).hasSizeLessThan(12);
  }

  @ParameterizedTest
  @MethodSource("queries")
  void hotQueryOfReadsThatEachFollowAWriteIsGathered(SharedQuery query) {
    for (int millis = 0; millis < 200; millis++) {
      NAMES.forEach(node -> nodes.want(node, query, nodes.milestone(node), 10_000));
      nodes.pass(1);
    }

    assertThat(nodes.callers).hasSizeBetween(2, 11);
  }

  @ParameterizedTest
  @MethodSource("queries")
  void callFromBeforeAWriteIsRefusedThoughItsOwnersClockPutsItLater(SharedQuery query) {
    Nodes.Read older = nodes.want("c1", query, null, 10_000);
    nodes.pass(10);
    Nodes.Read afterWrite = nodes.want("c2", query, nodes.milestone("c2"), 10_000);

    older.answer(REPLY);
    nodes.pass(50);

    assertThat(nodes.callers).containsExactly(older, afterWrite);
  }

  @ParameterizedTest
  @MethodSource("queries")
  void callFromAfterAWriteIsUsedThoughItsOwnersClockPutsItEarlier(SharedQuery query) {
    Milestone written = nodes.milestone("c1");
    nodes.pass(10);
    nodes.want("c2", query, null, 10_000);
    nodes.pass(10);

    Nodes.Read afterWrite = nodes.want("c1", query, written, 10_000);
    nodes.pass(10);

    assertThat(afterWrite.guidance).isInstanceOf(Guidance.Join.class);
  }

  @Test
  void milestonesOfAnEarlierLifeProveNothing() {
    IntStream.range(0, 5).forEach(_ -> nodes.milestone("c1"));
    nodes.pass(10);
    nodes.want("c2", keptBy("c0"), null, 10_000);
    nodes.pass(10);

    nodes.restart("c1");
    nodes.want("c1", keptBy("c0"), nodes.milestone("c1"), 10_000);
    nodes.pass(50);

    assertThat(nodes.callers).hasSize(2);
  }

  @ParameterizedTest
  @MethodSource("queries")
  void ageOfAReplyDoesNotDependOnHowTheClocksStand(SharedQuery query) {
    Nodes.Read owner = nodes.want("c1", query, null, 0);
    nodes.pass(10);
    owner.answer(REPLY);
    nodes.pass(200);

    Nodes.Read strict = nodes.want("c2", query, null, 190);
    nodes.pass(50);
    Nodes.Read lenient = nodes.want("c0", query, null, 270);
    nodes.pass(10);

    assertThat(nodes.callers).containsExactly(owner, strict);
    assertThat(lenient.guidance).isInstanceOf(Guidance.Take.class);
  }

  @ParameterizedTest
  @MethodSource("queries")
  void longCallIsAwaitedUntilItsOwnerFallsSilent(SharedQuery query) {
    Nodes.Read owner = nodes.want("c1", query, null, 0);
    nodes.pass(10);
    Nodes.Read joiner = nodes.want("c2", query, null, 0);
    nodes.pass(20_000);
    assertThat(nodes.callers).containsExactly(owner);

    nodes.paused.add("c1");
    nodes.pass(2_500);

    assertThat(nodes.callers).containsExactly(owner, joiner);
  }

  @ParameterizedTest
  @MethodSource("queries")
  void callIsAwaitedUntilItsLastJoinerAnywhereHasLeft(SharedQuery query) {
    Nodes.Read owner = nodes.want("c1", query, null, 0);
    nodes.pass(10);
    List<Nodes.Read> joiners =
        NAMES.stream().map(node -> nodes.want(node, query, null, 0)).toList();
    nodes.pass(10);

    for (Nodes.Read joiner : joiners) {
      assertThat(owner.isCallAwaited()).isTrue();
      joiner.leave();
    }

    assertThat(owner.isCallAwaited()).isFalse();
  }

  @ParameterizedTest
  @MethodSource("queries")
  void callThatItsKeeperNeverHeardOfIsNotAwaited(SharedQuery query) {
    nodes.paused.addAll(List.of("c0", "c2"));
    Nodes.Read owner = nodes.want("c1", query, null, 0);
    nodes.pass(700);
    nodes.paused.clear();

    assertThat(nodes.callers).containsExactly(owner);
    assertThat(owner.isCallAwaited()).isFalse();
  }

  @Test
  void silentKeeperCostsAMomentAndTheOthersStillShare() {
    nodes.paused.add("c0");
    List.of("c1", "c2").forEach(node -> nodes.want(node, keptBy("c0"), null, 0));

    nodes.pass(450);

    assertThat(nodes.callers).hasSize(1);
  }

  @Test
  void keeperThatIsFloodedWithQueriesStillClearsThem() {
    var lone = new Nodes(SharedReads.MAX_KEPT_BYTES, 0);
    IntStream.range(0, 25_000).forEach(number -> lone.want("c0", query(number), null, 0));
    lone.pass(2);
    Nodes.Read last = lone.want("c0", query(24_999), null, 0);
    lone.pass(1);

    assertThat(lone.callers).hasSize(25_000);
    assertThat(last.guidance).isInstanceOf(Guidance.Join.class);
  }

  @Test
  void repliesAreKeptWithinTheirBoundAndThenForgotten() {
    var small = new Nodes(100_000, 0, 0);
    Json large = Json.parse("\"" + "x".repeat(30_000) + "\"");
    for (int number = 0; number < 20; number++) {
      Nodes.Read read = small.want("c0", query(number), null, 10_000);
      small.pass(5);
      read.answer(large);
    }
    small.pass(5);
    assertThat(List.of("c0", "c1"))
        .allSatisfy(
            node -> assertThat(small.commons(node).keptBytes()).isBetween(60_000L, 100_000L));

    small.pass(13_000);

    assertThat(small.commons("c0").keptBytes() + small.commons("c1").keptBytes()).isZero();
    assertThat(small.commons("c0").queries()).isZero();
  }
}
