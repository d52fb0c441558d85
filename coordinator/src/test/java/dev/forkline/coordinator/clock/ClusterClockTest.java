package dev.forkline.coordinator.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  private static final long NOON = 1_800_000_000_000L;
  private static final long DAY = 86_400_000;

  private long elapsed;
  private long delay = 25;
  private int coordinators = 3;

  @Test
  void oneWrongWallClockAmongThreeChangesNothing() {
    for (long error : new long[] {DAY, -DAY}) {
      List<ClusterClock> clocks = List.of(start(error), start(0), start(0));

      run(60_000, clocks);

      clocks.forEach(this::assertRight);
    }
  }

  @Test
  void twoThatDisagreeWaitForTheThird() {
    ClusterClock wrong = start(-DAY);
    ClusterClock right = start(0);
    run(5_000, List.of(wrong, right));
    assertThat(right.isAgreed()).isFalse();

    run(1_000, List.of(wrong, right, start(0)));

    assertRight(wrong);
    assertRight(right);
  }

  @Test
  void aNodeThatRestartsWithAWrongClockTakesTheRunningTime() {
    ClusterClock survivor = start(0);
    run(1_000, List.of(survivor, start(0), start(0)));

    ClusterClock restarted = start(DAY);
    run(60_000, List.of(restarted, survivor));

    assertRight(restarted);
    assertRight(survivor);
  }

  @Test
  void aMachineThatWasSuspendedCatchesUp() {
    var asleep = new AtomicLong();
    var sleeper = new ClusterClock(NOON, () -> elapsed - asleep.get());
    List<ClusterClock> clocks = List.of(sleeper, start(0), start(0));
    run(1_000, clocks);

    elapsed += DAY;
    asleep.set(DAY);
    run(1_000, clocks);

    clocks.forEach(this::assertRight);
  }

  @Test
  void delaysDoNotDragTheTimeBack() {
    List<ClusterClock> clocks = List.of(start(0), start(0), start(0));

    run(3_600_000, clocks);

    clocks.forEach(clock -> assertThat(clock.now()).isEqualTo(NOON + elapsed));
  }

  @Test
  void aSlowNetworkNeitherMovesAClockNorStopsItsNode() {
    List<ClusterClock> clocks = List.of(start(0), start(0), start(0));
    run(1_000, clocks);

    delay = 600;
    run(600_000, clocks);

    assertThat(clocks).allMatch(ClusterClock::isAgreed).allMatch(c -> c.now() == NOON + elapsed);
  }

  @Test
  void aClockThatIsAheadDecidesNothingUntilTheOthersReachIt() {
    ClusterClock cutOff = start(5_000);
    cutOff.align(1);
    List<ClusterClock> restarted = List.of(start(0), start(0));
    run(1_000, restarted);
    List<ClusterClock> all = List.of(cutOff, restarted.getFirst(), restarted.getLast());

    run(100, all);
    long shown = cutOff.now();
    run(4_000, all);
    assertThat(cutOff.isAgreed()).isFalse();
    assertThat(cutOff.whyNotAgreed()).contains("ahead");
    assertThat(cutOff.now()).isEqualTo(shown);

    run(1_000, all);
    all.forEach(this::assertRight);
  }

  @Test
  void ofTwoSurvivorsTheOneThatWasSuspendedCatchesUp() {
    var asleep = new AtomicLong();
    List<ClusterClock> two =
        List.of(new ClusterClock(NOON, () -> elapsed - asleep.get()), start(0));
    run(1_000, two);

    elapsed += DAY;
    asleep.set(DAY);
    run(100, two);

    two.forEach(this::assertRight);
  }

  @Test
  void aClockThatIsALittleBehindCutsNoTimerShort() {
    ClusterClock behind = start(-150);
    List<ClusterClock> clocks = List.of(behind, start(0), start(0));

    run(3_000, clocks);
    assertThat(behind.now() - NOON - elapsed).isBetween(-150L, -147L);

    run(120_000, clocks);
    assertThat(behind.now() - NOON - elapsed).isBetween(-80L, 0L);
  }

  @Test
  void aSlowClockThatBootsLateWaitsForTheOthersToDialEachOther() {
    ClusterClock early = start(0);
    ClusterClock alsoEarly = start(0);
    elapsed += 60_000; // Without the metadata, nothing is aligned.
    ClusterClock slow = start(-DAY);

    run(500, List.of(early, slow));
    run(500, List.of(early, slow, alsoEarly));

    List.of(early, slow, alsoEarly).forEach(this::assertRight);
  }

  @Test
  void ofTwoThatDisagreeTheOneBeforeTheLastRunLoses() {
    ClusterClock slowAndWiped = start(-DAY);
    ClusterClock right = start(0);
    right.recall(NOON - 60_000);

    run(30_000, List.of(slowAndWiped, right));

    List.of(slowAndWiped, right).forEach(this::assertRight);
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY, -DAY, 1_000, -1_000})
  void ofTwoThatDisagreeTheOneThatMostWorkersAreNearWins(long error) {
    List<ClusterClock> two = afterALongOutage(error);
    var workers = new WorkerClocks(List.of(NOON + error, NOON - 30, NOON + 30), List.of());
    two.getFirst().witness(NOON + error, workers);
    two.getLast().witness(NOON, workers);

    run(11_000, two);

    two.forEach(this::assertRight);
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY, -DAY})
  void twoThatDisagreeWithNoWitnessDecideNothingUntilAThirdComes(long error) {
    List<ClusterClock> two = afterALongOutage(error);
    run(600_000, two);
    assertThat(two).noneMatch(ClusterClock::isAgreed);
    assertThat(two.getLast().whyNotAgreed()).contains("clocks differ by 86");

    run(1_000, List.of(two.getFirst(), two.getLast(), start(0)));

    two.forEach(this::assertRight);
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY, -DAY})
  void twoThatDisagreeGoOnOnceTheWrongClockIsSet(long error) {
    List<ClusterClock> two = afterALongOutage(error);
    run(30_000, two);

    two.getFirst().witness(NOON + elapsed, WorkerClocks.NONE);
    run(1_000, two);

    two.forEach(this::assertRight);
  }

  @Test
  void aWorkerBesideBothDoesNotMakeAFastClockWin() {
    List<ClusterClock> two = afterALongOutage(DAY);
    var workers = new WorkerClocks(List.of(), List.of(NOON + DAY));
    two.getFirst().witness(NOON + DAY, workers);
    two.getLast().witness(NOON, workers);

    run(600_000, two);

    assertThat(two).noneMatch(ClusterClock::isAgreed);
  }

  @Test
  void aWorkerBesideBothOutvotesAFastClock() {
    List<ClusterClock> two = afterALongOutage(DAY);
    var workers = new WorkerClocks(List.of(), List.of(NOON));
    two.getFirst().witness(NOON + DAY, workers);
    two.getLast().witness(NOON, workers);

    run(11_000, two);

    two.forEach(this::assertRight);
  }

  /** Neither clock is before the time that they saved. */
  private List<ClusterClock> afterALongOutage(long errorOfFirst) {
    List<ClusterClock> two = List.of(start(errorOfFirst), start(0));
    two.forEach(clock -> clock.recall(NOON - 2 * DAY));
    return two;
  }

  @Test
  void aClusterThatOnceRanFastComesBack() {
    List<ClusterClock> clocks = List.of(start(DAY), start(0), start(0));
    clocks.forEach(clock -> clock.recall(NOON + DAY - 60_000));

    run(1_000, clocks);

    clocks.forEach(this::assertRight);
  }

  @Test
  void threeThatAgreeDoNotWaitForEverForThreeThatAreDead() {
    coordinators = 6;
    List<ClusterClock> clocks = List.of(start(0), start(0), start(0));

    run(11_000, clocks);

    clocks.forEach(this::assertRight);
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY, 2 * DAY})
  void twoSlowClocksOfFiveLoseToTheSavedTime(long second) {
    coordinators = 5;
    List<ClusterClock> three = List.of(start(-DAY), start(-second), start(0));
    three.forEach(clock -> clock.recall(NOON - 60_000));

    run(11_000, three);

    three.forEach(this::assertRight);
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY, 2 * DAY})
  void twoFastClocksOfFiveDecideNothingUntilTheOthersCome(long second) {
    coordinators = 5;
    List<ClusterClock> three = List.of(start(DAY), start(second), start(0));
    three.forEach(clock -> clock.recall(NOON - 60_000));
    run(600_000, three);
    assertThat(three).noneMatch(ClusterClock::isAgreed);
    assertThat(three.getLast().whyNotAgreed()).startsWith("Only 3 coordinators answer");

    run(1_000, Stream.concat(three.stream(), Stream.of(start(0), start(0))).toList());

    three.forEach(this::assertRight);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "1, 1", "-1, 1", "-1, -1", "1, 0", "-1, 0"})
  void ofThreeOfFiveThatDisagreeTheOneThatTheWorkersAreNearWins(long days, long otherDays) {
    coordinators = 5;
    List<Long> errors = List.of(days * DAY, otherDays * DAY, 0L);
    List<ClusterClock> three = errors.stream().map(this::start).toList();
    for (int i = 0; i < errors.size(); i++) {
      three.get(i).recall(NOON - 2 * DAY);
      three.get(i).witness(NOON + errors.get(i), new WorkerClocks(List.of(NOON), List.of()));
    }

    run(11_000, three);

    three.forEach(this::assertRight);
  }

  @Test
  void oneWrongClockOfFourNeedsNoWitnessWhileAnotherNodeIsDown() {
    coordinators = 4;
    List<ClusterClock> three = List.of(start(DAY), start(0), start(0));

    run(11_000, three);

    three.forEach(this::assertRight);
  }

  private ClusterClock start(long error) {
    return new ClusterClock(NOON + elapsed + error, () -> elapsed);
  }

  /** Each message takes {@link #delay} to arrive. */
  private void run(long millis, List<ClusterClock> clocks) {
    for (long until = elapsed + millis; elapsed < until; ) {
      long askedAt = elapsed;
      List<ClusterClock> asking = clocks.stream().filter(ClusterClock::looksAhead).toList();
      elapsed += delay;
      var readings = new HashMap<String, ClusterClock.Reading>();
      clocks.forEach(clock -> readings.put("c" + System.identityHashCode(clock), clock.read()));
      elapsed += delay;
      for (ClusterClock clock : clocks) {
        var others = new HashMap<>(readings);
        others.remove("c" + System.identityHashCode(clock));
        others.forEach(clock::heard);
        if (asking.contains(clock)) {
          clock.answered(askedAt, others);
        }
        clock.align(coordinators);
      }
    }
  }

  private void assertRight(ClusterClock clock) {
    assertThat(clock.isAgreed()).isTrue();
    assertThat(clock.now() - NOON - elapsed).isBetween(-200L, 200L);
  }
}
