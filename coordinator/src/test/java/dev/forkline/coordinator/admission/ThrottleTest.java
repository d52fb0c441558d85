package dev.forkline.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A model of a node, in virtual time: a workflow lasts 10 s, and longer when too many are live. */
class ThrottleTest {
  private static final int READINGS_PER_SECOND = 5;

  private final Throttle throttle = new Throttle(0);
  private final Map<String, Integer> admitted = new HashMap<>();
  private double capacity = 200;
  private double live;
  private long now;
  private long worstDelayMillis;

  @Test
  void threeTimesTheCapacityFillsTheNodeAndDelaysLittle() {
    offer(30, Map.of("storm", 600));
    offer(60, Map.of("storm", 600));

    assertThat(admitted.get("storm")).isBetween(190 * 60, 205 * 60);
    assertThat(worstDelayMillis).isLessThan(200);
  }

  @Test
  void aCalmNamespaceLosesNothingToAStorm() {
    offer(30, Map.of("storm", 600, "calm", 40));
    offer(60, Map.of("storm", 600, "calm", 40));

    assertThat(admitted).containsEntry("calm", 40 * 60);
  }

  @Test
  void manySmallStormsAreHeldTogether() {
    Map<String, Integer> storms =
        IntStream.range(0, 100).boxed().collect(Collectors.toMap(i -> "team" + i, _ -> 10));
    offer(60, storms);
    offer(60, storms);

    assertThat(admitted.values()).allSatisfy(count -> assertThat(count).isBetween(100, 130));
    assertThat(worstDelayMillis).isLessThan(250);
  }

  @Test
  void theDoorOpensSoonAfterAColdNodeHasWarmedUp() {
    capacity = 60;
    offer(120, Map.of("default", 180));
    assertThat(throttle.isHolding()).isTrue();

    capacity = 200;
    offer(20, Map.of("default", 180));
    assertThat(throttle.isHolding()).isFalse();
  }

  @Test
  void theRateIsRememberedWhileABacklogDrains() {
    offer(60, Map.of("storm", 600));
    live += 3_000;
    offer(15, Map.of("storm", 600));

    offer(10, Map.of("storm", 600));
    assertThat(admitted.get("storm")).isGreaterThan(120 * 10);
  }

  private void offer(int seconds, Map<String, Integer> perSecond) {
    admitted.clear();
    worstDelayMillis = 0;
    for (int reading = 0; reading < seconds * READINGS_PER_SECOND; reading++) {
      perSecond.forEach((namespace, rate) -> submit(namespace, rate / READINGS_PER_SECOND));
      live -= Math.min(live / 10, capacity) / READINGS_PER_SECOND;
      long delayMillis = (long) Math.max(0, 1000 * (live / (10 * capacity) - 1));
      worstDelayMillis = Math.max(worstDelayMillis, delayMillis);
      now += 1000 / READINGS_PER_SECOND;
      throttle.read(delayMillis > 200, delayMillis, now);
    }
  }

  private void submit(String namespace, int workflows) {
    for (int i = 0; i < workflows; i++) {
      if (throttle.admits(namespace, true, now)) {
        live++;
        admitted.merge(namespace, 1, Integer::sum);
      }
    }
  }
}
