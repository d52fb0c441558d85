package dev.forkline.core.guard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tools that declare nothing. A call takes about 1.1 s, so 100 a second keep about 113 open. */
class FoundLimitTest {
  private final Site site = new Site(3, "", Long.getLong("seed", 1));
  private final List<Site.Call> confirmed = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"0, 20", "0.5, 30", "1.2, 100"})
  void aHealthyToolTakesItsGuessesSoonAfterAColdStartOrARamp(double sigma, int seconds) {
    site.latency = _ -> site.about(2_000, sigma);

    for (int rate : List.of(100, 5, 20, 300, 10)) {
      offer(seconds, rate);
      assertThat(offer(20, rate)).isGreaterThan(0.97);
    }

    assertThat(confirmed).allMatch(call -> call.waited() == 0);
  }

  @Test
  void aSlowStartIsNotTakenForALimit() {
    long start = site.now;
    site.latency =
        _ -> {
          long age = site.now - start;
          return site.about(1_000, 0.5) + Math.max(0, Math.min(age, 40_000 - age)) / 10;
        };
    for (int second = 1; second <= 50; second++) {
      site.run(1_000, Math.min(100, 5 * second), site::confirmed);
    }
    offer(20, 100);

    assertThat(offer(20, 100)).isGreaterThan(0.9);
  }

  @Test
  void aServerThatHasShownNothingGetsFourCallsAtMostFromGuesses() {
    var site = new Site(1, "", 1);
    site.latency = _ -> 5_000;

    site.run(4_000, 100, () -> site.guess(0.9, true));

    assertThat(site.mostOpen).isEqualTo(4);
  }

  @Test
  void aToolThatOnlyQueuesIsFoundOutAndItsSpareRoomUsed() {
    site.queueBeyond(160, () -> site.about(1_000, 0.5));
    offer(30, 30);
    offer(30, 100);

    double admitted = offer(120, 100);

    assertThat(site.statistics().limit()).isBetween(135, 175);
    assertThat(admitted).isBetween(0.2, 0.45);
    assertThat(site.open).hasSizeLessThan(185);
    assertThat(confirmed).allMatch(call -> call.waited() == 0);
  }

  @Test
  void aLongOverloadNeverBecomesNormal() {
    site.queueBeyond(100, () -> site.about(1_000, 0.5));
    offer(30, 30);

    // Callers that each wait for an answer keep the queue at a steady length.
    long before = 0;
    for (int tenth = 0; tenth < 6_000; tenth++) {
      before = tenth == 300 ? site.statistics().speculative() : before;
      confirmed.retainAll(site.open);
      while (confirmed.size() < 200) {
        confirmed.add(site.confirmed());
      }
      site.run(100, 50, () -> site.guess(0.9, true));
    }

    assertThat(site.statistics().limit()).isBetween(60, 125);
    assertThat(site.statistics().speculative() - before)
        .isLessThan(site.statistics().confirmed() / 20);
    offer(20, 30);
    assertThat(offer(10, 30)).isGreaterThan(0.9);
  }

  @ParameterizedTest
  @CsvSource({"1300, 100, 60", "2000, 100, 60", "5000, 100, 60", "3000, 10, 100"})
  void aToolThatIsSimplySlowerGetsItsGuessesBack(int medianMillis, int rate, int seconds) {
    site.latency = _ -> site.about(1_000, 0.5);
    offer(60, rate);

    site.latency = _ -> site.about(medianMillis, 0.5);
    offer(seconds, rate);

    assertThat(offer(20, rate)).isGreaterThan(0.95);
  }

  @Test
  void aSlowSpellThatNoGuessCausedCostsGuessesOnlyWhileItLasts() {
    long[] median = {1_000};
    site.queueBeyond(200, () -> site.about(median[0], 0.5));
    offer(30, 30);
    offer(60, 110);
    double before = offer(30, 110);

    median[0] = 1_150;
    site.run(90_000, 110, site::confirmed);
    median[0] = 1_000;
    site.run(10_000, 110, site::confirmed);

    assertThat(offer(10, 110)).isGreaterThan(0.7 * before);
  }

  @Test
  void callsThatAllTakeUntilTheirTimeOutNeverBecomeNormal() {
    site.latency = _ -> site.about(1_000, 0.5);
    offer(30, 30);

    site.latency = _ -> -1;
    site.refusal = new Outcome.Unknown("time-out", 0);
    site.refusalMillis = 30_000;
    offer(60, 30);

    assertThat(offer(240, 30)).isZero();
  }

  @Test
  void aSmallToolKeepsItsLimitThoughItsQueueOutlastsTheGuesses() {
    site.queueBeyond(55, () -> site.about(4_000, 0.5));
    offer(120, 10);

    for (int second = 0; second < 600; second++) {
      offer(1, 10);
      assertThat(site.open).hasSizeLessThan(130);
    }
  }

  @Test
  void aToolThatHasShrunkIsBelieved() {
    site.queueBeyond(220, () -> site.about(1_000, 0.5));
    offer(30, 30);
    offer(60, 110);

    site.queueBeyond(160, () -> site.about(1_000, 0.5));
    offer(60, 110);

    for (int second = 0; second < 60; second++) {
      offer(1, 110);
      assertThat(site.statistics().limit()).isBetween(130, 180);
      assertThat(site.open).hasSizeLessThan(200);
    }
  }

  @Test
  void aStormAtAToolWhoseLimitIsKnownGetsNoGuessesOnTrial() {
    site.queueBeyond(160, () -> site.about(1_000, 0.5));
    offer(30, 30);
    offer(60, 100);

    offer(5, 300);

    assertThat(offer(40, 140)).isLessThan(0.01);
  }

  @Test
  void aFloodOf429sDoesNotRaiseTheLimit() {
    site.latency = open -> open > 160 ? -1 : site.about(1_000, 0.5);
    offer(20, 100);

    offer(10, 400);

    assertThat(site.statistics().limit()).isBetween(135, 170);
  }

  @Test
  void after429sGuessesStayBelowWhereTheyBeganUntilTheToolHasGrown() {
    site.latency = open -> open > 160 ? -1 : site.about(1_000, 0.5);
    offer(20, 100);
    site.refused = 0;

    assertThat(offer(120, 100)).isBetween(0.2, 0.45);
    assertThat(site.refused).isLessThan(24);

    site.latency = _ -> site.about(1_000, 0.5);
    offer(200, 100);
    assertThat(offer(10, 100)).isEqualTo(1);
  }

  @Test
  void noConfirmedCallWaitsAtTheGateForAToolThatKeepsRefusingThem() {
    site.latency = open -> open > 50 ? -1 : site.about(1_000, 0.5);

    site.run(20_000, 200, site::confirmed);

    assertThat(site.queued()).isZero();
    assertThat(site.sent).hasSizeGreaterThan(800).allMatch(call -> call.waited() == 0);
    assertThat(site.refused).isGreaterThan(site.sent.size());
    assertThat(site.guess(0.9, true)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 17})
  void aToolThatRefusesSomeCallsWhateverItsLoadIsNotChoked(long seed) {
    var site = new Site(3, "", seed);
    site.latency = _ -> site.random.nextInt(4) == 0 ? -1 : site.about(1_000, 0.5);

    site.run(30_000, 200, site::confirmed);

    assertThat(site.queued()).isLessThan(20);
  }

  @Test
  void aNewKeeperRemembersWhatWasFound() {
    site.latency = open -> open > 160 ? -1 : site.about(1_000, 0.5);
    offer(10, 100);
    int found = site.statistics().limit();

    Site.Node keeper = site.leaderOf(Site.KEEPERS_SHARD);
    site.elect(Site.KEEPERS_SHARD, site.nodes.get((site.nodes.indexOf(keeper) + 1) % 3), true);
    site.run(5_000, 10, site::confirmed);

    assertThat(site.statistics().limit()).isPositive().isEqualTo(found);
  }

  @Test
  void whatWasFoundSurvivesARestartOfEveryNode() {
    site.latency = open -> open > 160 ? -1 : site.about(1_000, 0.5);
    offer(30, 100);
    var restarted = new Site(3, "", 2);
    restarted.now = site.now + 10_000;
    restarted.latency = _ -> 5_000;
    for (int i = 0; i < 3; i++) {
      restarted.nodes.get(i).guard.servers().recall(site.nodes.get(i).guard.servers().memory());
    }

    restarted.run(2_000, 200, () -> restarted.guess(0.9, true));

    assertThat(restarted.mostOpen).isBetween(120, 160);
  }

  @ParameterizedTest
  @ValueSource(strings = {"503", "no connection", "silence"})
  void everyKindOfFailureHoldsGuessesBackAsA429Does(String kind) {
    site.latency = open -> open > 160 ? -1 : site.about(1_000, 0.2);
    site.refusal =
        kind.equals("no connection")
            ? new Outcome.NotApplied(kind, 0, false)
            : new Outcome.Unknown(kind, 0);
    site.refusalMillis = kind.equals("silence") ? 30_000 : 1;
    offer(30, 100);
    int refusedWhileFinding = site.refused;

    assertThat(offer(90, 100)).isGreaterThan(0.1);
    assertThat(site.refused - refusedWhileFinding).isLessThan(confirmed.size() / 200);
    assertThat(confirmed).allMatch(call -> call.waited() == 0);
  }

  @Test
  void failuresThatHaveNothingToDoWithLoadCostNoGuesses() {
    site.latency = _ -> site.random.nextInt(100) == 0 ? -1 : site.about(1_000, 0.5);
    site.refusal = new Outcome.Unknown("503", 0);
    offer(60, 100);

    assertThat(offer(240, 100)).isGreaterThan(0.97);
  }

  @Test
  void guessesStopWhileEveryCallFailsAndReturnAfterwards() {
    site.refusal = new Outcome.Unknown("503", 0);
    site.latency = _ -> site.about(1_000, 0.5);
    offer(60, 30);

    site.latency = _ -> -1;
    offer(5, 30);
    assertThat(offer(60, 30)).isZero();

    site.latency = _ -> site.about(1_000, 0.5);
    offer(60, 30);
    assertThat(offer(20, 30)).isGreaterThan(0.95);
  }

  @Test
  void aPauseCostsNoGuessesOnceItsCallsAreAnsweredThoughSomeCallsAlwaysFail() {
    long[] pausedUntil = {0};
    site.refusal = new Outcome.Unknown("503", 0);
    site.latency =
        _ ->
            site.random.nextInt(200) == 0
                ? -1
                : Math.max(pausedUntil[0] - site.now, site.about(200, 0.4));
    offer(30, 300);

    pausedUntil[0] = site.now + 2_000;
    offer(12, 300);

    assertThat(offer(20, 300)).isGreaterThan(0.97);
  }

  @Test
  void aServerIsIdleWhileItHasFewCallsAndHasNotBeenFull() {
    site.queueBeyond(160, () -> site.about(1_000, 0.5));
    assertThat(busyness()).isOne();
    offer(30, 30);
    assertThat(busyness()).isOne();
    offer(10, 1);
    assertThat(busyness()).isLessThan(0.25);

    offer(60, 100);
    offer(10, 1);
    assertThat(busyness()).isOne();
  }

  private double busyness() {
    return site.nodes
        .getFirst()
        .guard
        .busyness("default", requireNonNull(site.tool("default", "logs")), site.now);
  }

  @Test
  void anIdleToolCostsNoMessage() {
    offer(10, 100);
    site.run(5_000);
    int letters = site.letters;

    site.run(600_000);

    assertThat(site.letters).isEqualTo(letters);
  }

  /** Offers so many confirmed calls a second, and as many guesses. Returns the guesses' luck. */
  private double offer(int seconds, int rate) {
    var admitted = new ArrayList<Boolean>();
    site.run(
        seconds * 1_000L,
        2 * rate,
        () -> {
          if (site.random.nextBoolean()) {
            confirmed.add(site.confirmed());
          } else {
            admitted.add(site.guess(0.9, true));
          }
        });
    return admitted.stream().mapToInt(yes -> yes ? 1 : 0).average().orElseThrow();
  }
}
