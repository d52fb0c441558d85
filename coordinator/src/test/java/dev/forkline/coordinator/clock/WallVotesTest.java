package dev.forkline.coordinator.clock;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Running coordinators whose wall clocks move, while their monotonic clocks do not. */
class WallVotesTest {
  private static final long NOON = 1_800_000_000_000L;
  private static final long HOUR = 3_600_000;
  private static final long DELAY = 25;

  private final class Node {
    long error;
    long slept;
    final ClusterClock clock;

    Node(long error) {
      this.error = error;
      clock = new ClusterClock(NOON + elapsed + error, () -> elapsed - slept);
      clock.voteWith(() -> NOON + elapsed + this.error);
    }
  }

  private final List<Node> nodes = new ArrayList<>();
  private long elapsed;
  private int coordinators;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void allCatchUpIfTheyWereSuspendedTogether(int count) {
    start(count);

    elapsed += 2 * HOUR;
    nodes.forEach(node -> node.slept = 2 * HOUR);
    run(500);

    assertAheadBy(0);
  }

  @ParameterizedTest
  @CsvSource({"2, 0, 0", "-2, 0, 0", "1, 2, 0", "2, -2, 0"})
  void clocksThatMakeNoAgreeingMajorityChangeNothing(long first, long second, long third) {
    start(3);

    setHours(first, second, third);
    run(10_000);

    assertAheadBy(0);
    assertThat(nodes).allMatch(node -> node.clock.leadOverWallsMillis() == 0);
  }

  @Test
  void twoOfFiveAreNoMajorityThoughOnlyOneOtherIsHeard() {
    start(5);
    nodes.subList(3, 5).clear();
    nodes.forEach(node -> List.of("c3", "c4").forEach(node.clock::forget));

    setHours(2, 2, 0);
    run(10_000);

    assertAheadBy(0);
  }

  @Test
  void aMajorityTakesTheThirdAlong() {
    start(3);

    setHours(2, 2, 0);
    run(500);

    assertAheadBy(2 * HOUR);
  }

  @Test
  void theTimeNeverGoesBackButKnowsItsLead() {
    start(3);
    setHours(2, 2, 2);
    run(500);

    setHours(0, 0, 2);
    run(500);

    assertAheadBy(2 * HOUR);
    assertThat(nodes).allMatch(node -> node.clock.leadOverWallsMillis() == 2 * HOUR);
  }

  @Test
  void aSleepMovesTheTimeThoughItHasALead() {
    start(3);
    setHours(24, 24, 24);
    run(500);
    setHours(0, 0, 24);
    run(500);
    setHours(0, 0, 0);
    run(500);

    setHours(2, 2, 2);
    run(500);

    assertAheadBy(26 * HOUR);
    assertThat(nodes).allMatch(node -> node.clock.leadOverWallsMillis() == 24 * HOUR);
  }

  @Test
  void clocksThatGoBackWronglyAndReturnMoveNothing() {
    start(3);
    setHours(-2, -2, -2);
    run(500);

    setHours(0, 0, 0);
    run(500);

    assertAheadBy(0);
    assertThat(nodes).allMatch(node -> node.clock.leadOverWallsMillis() == 0);
  }

  @Test
  void aDecisionAfterAJumpWaitsToHearFromThePeers() {
    start(3);
    setHours(2, 2, 2);
    ClusterClock first = nodes.getFirst().clock;
    nodes.get(1).clock.align(3);
    ClusterClock.Reading news = nodes.get(1).clock.read();

    var decidedAt =
        CompletableFuture.supplyAsync(
            () -> {
              first.settle();
              return first.now();
            });
    first.heard("c1", news);

    assertThat(decidedAt.join()).isEqualTo(NOON + elapsed + 2 * HOUR);
  }

  @Test
  @Timeout(30)
  void itWaitsOnlyForAMomentIfTheirsHaveNotJumped() {
    start(3);
    setHours(2, 0, 0);

    nodes.getFirst().clock.settle();

    assertAheadBy(0);
  }

  @Test
  void nothingGrowsOlderByAJumpEvenOnANodeThatMissedIt() {
    start(3);
    long written = NOON + elapsed;
    nodes.removeLast();
    setHours(1000, 1000);
    run(1_000);
    nodes.add(new Node(0));
    run(1_000);

    for (Node node : nodes) {
      long now = node.clock.now();
      assertThat(node.clock.before(now, 3_000)).isCloseTo(written - 1_000, within(200L));
      assertThat(node.clock.before(now, 1_000)).isEqualTo(now - 1_000);
    }
  }

  @Test
  void oneMachinesSleepIsNoJumpOfTheClusters() {
    start(3);

    elapsed += HOUR;
    nodes.getFirst().slept = HOUR;
    nodes.getFirst().clock.align(3);
    run(500);

    assertAheadBy(0);
    assertThat(nodes).allMatch(node -> node.clock.jumps() == null);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 5", "2, 1"})
  @Timeout(60)
  void aRestartOfAllOnMendedClocksDoesNotGoBackThoughOnlyOneRecallsTheJump(
      long errorAtTheStop, long hoursDown, @TempDir Path directory) throws Exception {
    start(3);
    setHours(2, 2, 2);
    run(500);
    setHours(errorAtTheStop, errorAtTheStop, errorAtTheStop);
    run(500);
    Path file = directory.resolve("time");
    try (var _ = new TimeFile(nodes.getFirst().clock, file)) {
      while (!Files.exists(file)) {
        Thread.sleep(20);
      }
    }

    elapsed += hoursDown * HOUR;
    nodes.replaceAll(_ -> new Node(0));
    new TimeFile(nodes.getFirst().clock, file).close();
    run(1_000);

    assertAheadBy(2 * HOUR);
    assertThat(nodes).allMatch(node -> node.clock.leadOverWallsMillis() == 2 * HOUR);
  }

  @Test
  void wallClocksThatWereSlowLeaveNoLeadForTheNextStart() {
    start(3);
    setHours(-2, -2, -2);
    run(500);
    Jumps saved = requireNonNull(nodes.getFirst().clock.jumps());

    nodes.replaceAll(_ -> new Node(0));
    nodes.forEach(node -> node.clock.recall(saved));
    run(1_000);

    assertAheadBy(0);
    assertThat(nodes).allMatch(node -> node.clock.leadOverWallsMillis() == 0);
  }

  @Test
  void manyJumpsTakeBoundedRoomAndStillAgeNothing() {
    Jumps all =
        LongStream.range(0, 100)
            .mapToObj(i -> Jumps.NONE.with(new Jumps.Span(i * HOUR + 1, (i + 1) * HOUR)))
            .reduce(Jumps.NONE, Jumps::and);

    assertThat(all.spans()).hasSizeLessThan(50);
    assertThat(all.before(100 * HOUR, 100)).isNotPositive();
  }

  private void start(int count) {
    coordinators = count;
    for (int i = 0; i < count; i++) {
      nodes.add(new Node(0));
    }
    run(1_000);
  }

  private void setHours(long... errors) {
    for (int i = 0; i < errors.length; i++) {
      nodes.get(i).error = errors[i] * HOUR;
    }
  }

  private void run(long millis) {
    for (long until = elapsed + millis; elapsed < until; elapsed += DELAY) {
      List<ClusterClock.Reading> readings = nodes.stream().map(node -> node.clock.read()).toList();
      elapsed += DELAY;
      for (Node node : nodes) {
        for (int i = 0; i < readings.size(); i++) {
          if (i != nodes.indexOf(node)) {
            node.clock.heard("c" + i, readings.get(i));
          }
        }
        node.clock.align(coordinators);
      }
    }
  }

  private void assertAheadBy(long millis) {
    for (Node node : nodes) {
      assertThat(node.clock.isAgreed()).isTrue();
      assertThat(node.clock.now() - NOON - elapsed).isCloseTo(millis, within(200L));
    }
  }
}
