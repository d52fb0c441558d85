package dev.forkline.coordinator.admission;

import static dev.forkline.coordinator.admission.ModelNode.CAPACITY;
import static dev.forkline.core.state.Priority.HIGH;
import static dev.forkline.core.state.Priority.LOW;
import static dev.forkline.core.state.Priority.NORMAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.forkline.coordinator.admission.ModelNode.Flow;
import dev.forkline.core.port.Admission.Luxury;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  private static final long DISK = 1L << 40;

  private final ModelNode node = new ModelNode();
  private final AdmissionController admission = node.admission;
  private long callMillis = 300;

  @Test
  void aStormIsHeldNearCapacityAndItsNeighbourIsNeverRefused() {
    Flow storm = node.flow("storm", NORMAL, 0.5 * CAPACITY);
    Flow calm = node.flow("calm", LOW, 0.05 * CAPACITY);
    node.run(20);
    storm.rate = 3 * CAPACITY;
    node.run(3); // None of the storm's workflows has ended yet.
    assertThat(calm.refused).isZero();
    node.run(30);

    assertThat(calm.refused).isZero();
    assertThat(storm.slowdown()).isLessThan(1.15);
    assertThat(storm.ended + calm.ended).isGreaterThan((int) (0.85 * 30 * CAPACITY));
    assertThat(admission.refusing()).contains("overloaded");
    assertThat(luxury("calm")).isEqualTo(Luxury.NONE);
  }

  @Test
  void aNamespaceWhoseBulkWorkKeepsQueueingIsRefusedAloneAndByPriority() {
    admission.watchBulkWork(namespace -> namespace.equals("bulky") ? 20_000 : 0);
    assertThat(admission.refusal("bulky", LOW)).contains("reads waiting");
    assertThat(admission.refusal("bulky", NORMAL)).isNull();
    assertThat(admission.refusal("calm", LOW)).isNull();
  }

  @Test
  void refusalsEndAndGuessingResumesAfterAStorm() {
    Flow storm = node.flow("storm", NORMAL, 3 * CAPACITY);
    node.run(20);
    storm.rate = 0.4 * CAPACITY;
    node.run(15);
    node.run(5);

    assertThat(storm.refused).isZero();
    assertThat(storm.guessed).isEqualTo(storm.ended);
    assertThat(admission.isStrained()).isFalse();
  }

  @Test
  void onlyAsMuchGuessingIsDroppedAsKeepsAllWorkGoing() {
    Flow steady = node.flow("steady", NORMAL, 0.55 * CAPACITY);
    node.run(20);
    steady.rate = 0.8 * CAPACITY;
    node.run(40);

    assertThat(steady.refused).isZero();
    assertThat((double) steady.guessed / steady.ended).isBetween(0.3, 0.7);
  }

  @Test
  void stormsGetEqualTimeHoweverHardTheyPush() {
    Flow cheap = node.flow("cheap", NORMAL, 5 * CAPACITY);
    Flow dear = node.flow("dear", NORMAL, CAPACITY);
    dear.cost = 2;
    node.run(120);
    node.run(30);

    assertThat(2.0 * dear.ended).isCloseTo(cheap.ended, withinPercentage(25));
  }

  @Test
  void eachPriorityGetsWhatTheHigherOnesLeave() {
    Flow high = node.flow("storm", HIGH, 0.3 * CAPACITY);
    Flow normal = node.flow("storm", NORMAL, 0.3 * CAPACITY);
    Flow low = node.flow("storm", LOW, 2 * CAPACITY);
    node.run(20);
    node.run(10);
    assertThat(high.refused).isZero();
    assertThat(normal.refused).isZero();
    assertThat(low.ended).isPositive();

    normal.rate = 2 * CAPACITY;
    node.run(20);
    node.run(10);
    assertThat(high.refused).isZero();
    assertThat(low.ended).isZero();
    assertThat(normal.ended).isPositive();
  }

  @Test
  void workflowsThatOnlyWaitDoNotLoosenTheLimit() {
    IntStream.range(0, 50_000).forEach(_ -> admission.live("storm", 1));
    Flow storm = node.flow("storm", NORMAL, 0.5 * CAPACITY);
    node.run(120);
    storm.rate = 3 * CAPACITY;
    node.run(15);
    node.run(30);

    assertThat(storm.slowdown()).isLessThan(1.15);
    assertThat(storm.ended).isGreaterThan((int) (0.8 * 30 * CAPACITY));
  }

  @Test
  void aNamespaceThatWaitsForItselfIsLimitedAlone() {
    admitted("heavy", 500);
    admitted("calm", 500);
    for (int i = 0; i < 20; i++) {
      admission.used("heavy", 100_000_000, 3_000);
      read(delay(1, 1_000), false);
    }

    assertThat(admitted("heavy", 100)).isZero();
    assertThat(luxury("heavy")).isEqualTo(Luxury.NONE);
    assertThat(admitted("calm", 100)).isEqualTo(100);
    assertThat(luxury("calm")).isEqualTo(Luxury.GUESSES);
  }

  @Test
  void lightTrafficIsTakenHoweverSlowTheMachineIs() {
    for (int i = 0; i < 45; i++) {
      assertThat(admitted("default", 2)).isEqualTo(2);
      read(delay(5_000, 2 * i), false);
    }
    assertThat(admission.refusing()).isNull();
  }

  @Test
  void aQuietNodeWithAnUnevenDiskGoesOnGuessing() {
    IntStream.range(0, 10).forEach(_ -> read(new Load(0.1, DISK, 0, 0, 5_000, 0, 50, 1), false));

    assertThat(luxury("default")).isEqualTo(Luxury.GUESSES);
  }

  @Test
  void withLeewayAShortDelayCostsOnlyGuessesAndALongOneStillRefuses() {
    callMillis = 1_500;
    admission.bear(DelayTolerance.WITH_IDLE_CORES);
    for (int i = 0; i < 50; i++) {
      assertThat(admitted("default", 100)).isEqualTo(100);
      read(delay(400, 5_000), false);
    }
    assertThat(luxury("default")).isEqualTo(Luxury.NONE);

    IntStream.range(0, 5).forEach(_ -> read(delay(1_200, 5_000), false));
    assertThat(admitted("default", 5_000)).isLessThan(2_000);
  }

  @Test
  void aStormOfQuickCallsGetsNoLeeway() {
    admission.bear(DelayTolerance.WHILE_COMPILING);
    Flow storm = node.flow("storm", NORMAL, 0.5 * CAPACITY);
    node.run(20);
    storm.rate = 3 * CAPACITY;
    node.run(3);

    node.run(30);

    assertThat(storm.slowdown()).isLessThan(1.15);
  }

  @Test
  void callsThatAreSlowOnlyByTheNodesOwnDelayGetNoLeeway() {
    admission.bear(DelayTolerance.WHILE_COMPILING);
    for (long lag = 0; lag <= 800; lag += 20) {
      callMillis = 300 + lag;
      admitted("default", 100);
      read(delay(lag, 5_000), false);
    }
    for (int i = 0; i < 50; i++) {
      IntStream.range(0, 100).forEach(_ -> admission.called("default", callMillis));
      admitted("default", 100);
      read(delay(800, 5_000), false);
    }

    assertThat(admission.refusing()).contains("overloaded");
  }

  @Test
  void aCrowdThatHasKeptToRetryAfterIsNotLetInAllAtOnce() {
    Flow storm = node.flow("storm", NORMAL, 3 * CAPACITY);
    node.run(20);
    storm.rate = 0;
    node.run(5);

    assertThat(admitted("storm", 20_000)).isLessThan((int) (10 * CAPACITY));
  }

  @Test
  void aGrowthsCopyGivesWayToAShortDelayOnlyWhereTheCoresAreFull() {
    assertThat(admission.isPressedBy(40)).isTrue();

    admission.bear(DelayTolerance.WITH_IDLE_CORES);
    assertThat(admission.isPressedBy(40)).isFalse();
    assertThat(admission.isPressedBy(150)).isTrue();
  }

  @Test
  void onePauseIsNoOverload() {
    Flow steady = node.flow("steady", NORMAL, 0.5 * CAPACITY);
    node.run(30);
    node.now += 1_000;
    read(delay(1_000, 450), false);
    read(delay(500, 450), false);
    node.run(5);

    assertThat(steady.refused).isZero();
    assertThat(steady.guessed).isEqualTo(steady.ended);
  }

  @Test
  void theBacklogOfAFailoverIsNoSurge() {
    admitted("default", 1_000);
    read(delay(1, 1_000), false);
    IntStream.range(0, 500).forEach(_ -> admission.live("default", 1));
    admitted("default", 1_000);
    IntStream.range(0, 20).forEach(_ -> read(delay(500, 2_500), false));

    assertThat(admitted("default", 100)).isEqualTo(100);
  }

  @Test
  void shardsThatKeepChangingHandsExcuseNoLastingOverload() {
    int taken = 0;
    for (int i = 0; i < 150; i++) {
      IntStream.range(0, 200).forEach(_ -> admission.live("default", 1));
      admission.live("default", -200);
      taken = admitted("default", 1_000);
      read(delay(1_000, 5_000), true);
    }

    assertThat(taken).isLessThan(500);
  }

  @Test
  void aDelayThatIsPassingCostsGuessesButRefusesNothing() {
    for (int i = 0; i < 20; i++) {
      assertThat(admitted("default", 500)).isEqualTo(500);
      read(delay(500, 5_000), true);
    }
    assertThat(luxury("default")).isEqualTo(Luxury.NONE);
  }

  @Test
  void aFullHeapRefusesTheNamespacesThatFillIt() {
    List<String> storms = List.of("a", "b", "c", "d");
    storms.forEach(storm -> admitted(storm, 1_000));
    admitted("calm", 100);
    read(new Load(0.8, DISK, 0, 0, 0, 0, 4_100, 1), false);

    storms.forEach(storm -> assertThat(admission.refusal(storm, HIGH)).contains("memory"));
    assertThat(admission.refusal("calm", NORMAL)).isNull();
    assertThat(luxury("calm")).isEqualTo(Luxury.NONE);
  }

  @Test
  void aFullDiskRefusesEveryoneUntilThereIsRoom() {
    read(new Load(0.1, 1 << 20, 0, 0, 0, 0, 0, 1), false);
    assertThat(admission.refusal("calm", HIGH)).contains("disk");

    read(delay(0, 0), false);
    assertThat(admission.refusal("calm", NORMAL)).isNull();
  }

  @Test
  void aCrowdIsToldToWaitLongerThanALoneClient() {
    long[] waits =
        LongStream.range(0, 2_000).map(_ -> admission.retryAfterSeconds("storm")).toArray();

    assertThat(waits[0]).isEqualTo(1);
    assertThat(waits[1_999]).isBetween(10L, 20L);
    assertThat(admission.retryAfterSeconds("calm")).isEqualTo(1);
  }

  private Luxury luxury(String namespace) {
    return admission.luxury(node.submission(namespace, NORMAL));
  }

  private int admitted(String namespace, int offered) {
    int admitted = 0;
    while (admitted < offered && admission.refusal(namespace, NORMAL) == null) {
      admission.live(namespace, 1);
      admission.used(namespace, 100_000, 0);
      admission.called(namespace, callMillis);
      admitted++;
    }
    return admitted;
  }

  private static Load delay(long millis, int live) {
    return new Load(0.1, DISK, millis, 0, 0, 0, live, 1);
  }

  private void read(Load load, boolean passing) {
    node.now += Gauges.EVERY_MILLIS;
    admission.read(load, passing);
  }
}
