package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.port.Catalog.Guessing;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GuessAdmissionTest {
  @Test
  void guessesLeaveAReserveAndGiveWayToAQueue() {
    var site = new Site(3, "'max_concurrency':100", 1);
    site.latency = _ -> site.about(1_000, 0.5);
    var calls = new ArrayList<Site.Call>();
    site.run(20_000, 500, () -> site.guess(0.9, true));
    assertThat(site.mostOpen).isBetween(85, 99);

    site.run(1_000, 500, () -> calls.add(site.confirmed()));
    int before = site.sent.size();
    site.run(1_000, 500, () -> site.guess(0.9, true));

    assertThat(calls.getFirst().waited()).isLessThan(20);
    assertThat(site.sent.subList(before, site.sent.size())).isNotEmpty().isSubsetOf(calls);
    assertThat(site.statistics().throttle()).isEqualTo(Throttle.QUEUE);
  }

  @Test
  void aLoneWorkflowGetsTheIdleNodesPlacesWithinMoments() {
    var site = new Site(3, "'max_concurrency':10", 1);
    site.latency = _ -> 500;
    site.confirmed(1, "cart");
    site.run(10_000);

    site.confirmed(0, "checkout");
    int wanted = 4;
    for (int ask = 0; ask < 3; ask++) {
      for (int left = wanted; left > 0; left--) {
        wanted -= site.guess(0, new CallGate.Bid(0.9, 500, false), true) ? 1 : 0;
      }
      site.run(25);
    }

    assertThat(wanted).isZero();
  }

  @Test
  void preparationsStopBeforeGuessesMustCompeteAndSoonerIfFewFire() {
    var granted = new ArrayList<Integer>();
    var site = new Site(1, "'max_concurrency':100", 1);
    site.latency = _ -> 20_000;
    site.confirmed();
    site.run(1_000);

    for (CallGate.Bid bid :
        List.of(
            CallGate.Bid.ofPreparation(0.2),
            CallGate.Bid.ofPreparation(1),
            new CallGate.Bid(0.1, 1, false))) {
      int count = 0;
      while (site.guess(bid, true)) {
        count++;
      }
      granted.add(count);
    }

    // Guesses may fill 95 places, and the confirmed call holds one of them.
    assertThat(granted).containsExactly(8, 77, 9);
  }

  @Test
  void preparationsAloneGrowTheWindowOfAServerThatDeclaresNothing() {
    var site = new Site(3, "'timeout':'30s'", 1);
    site.latency = _ -> site.about(1_000, 0.2);
    site.run(30_000, 100, () -> site.guess(CallGate.Bid.ofPreparation(0.6), true));
    assertThat(site.mostOpen).isGreaterThan(20);
  }

  @Test
  void scarceRoomGoesToTheBestBids() {
    var site = new Site(1, "'max_concurrency':100", 1);
    site.latency = _ -> site.about(1_000, 0.5);
    var won = new ArrayList<Double>();

    site.run(
        30_000,
        400,
        () -> {
          double saved = site.random.nextDouble();
          if (site.guess(new CallGate.Bid(0.8, saved, false), true)) {
            won.add(saved);
          }
        });

    assertThat(won.stream().mapToDouble(saved -> saved).average().orElseThrow())
        .isGreaterThan(0.75);
  }

  @Test
  void guessesLeaveHalfOfABucket() {
    var site = new Site(3, "'max_rate':10,'max_burst':40", 1);
    site.run(10_000, 100, () -> site.guess(0.9, true));
    assertThat(site.sent).hasSizeBetween(80, 121);

    var calls = new ArrayList<Site.Call>();
    for (int i = 0; i < 18; i++) {
      calls.add(site.confirmed());
    }
    site.run(100);

    assertThat(calls).allMatch(call -> call.sentAt > 0);
  }

  @Test
  void anOperatorsBudgetHoldsAgainstGuessesThatClaimToBeSure() {
    var site = new Site(1, "", 1);
    site.guessing = new Guessing(true, 0.2, false);

    site.run(30_000, 100, () -> step(site, false));

    ToolStatistics seen = site.statistics();
    assertThat(seen.wasted()).isBetween(seen.confirmed() / 10, seen.confirmed() / 5 + 4);
    assertThat(seen.throttle()).isEqualTo(Throttle.BUDGET);
  }

  @Test
  void theBudgetHoldsEvenForBidsThatPromiseNothing() {
    var site = new Site(1, "", 1);

    site.run(60_000, 100, () -> hedgeOften(site));

    ToolStatistics seen = site.statistics();
    assertThat(seen.speculative() / Guessing.DEFAULT_BUDGET)
        .isBetween((double) seen.confirmed(), seen.confirmed() + 500.0);
    assertThat(seen.throttle()).isEqualTo(Throttle.BUDGET);
  }

  @Test
  void anOperatorsWordCountsAtOnce() {
    var site = new Site(1, "", 1);
    site.run(10_000, 100, site::confirmed);

    for (var off : List.of(new Guessing(false, null, false), new Guessing(true, 0.0, false))) {
      site.guessing = off;
      assertThat(site.guess(1, true)).isFalse();
    }
    site.guessing = new Guessing(true, 0.1, false);
    long before = site.statistics().confirmed();
    site.run(10_000, 100, () -> hedgeOften(site));
    long earned = (site.statistics().confirmed() - before) / 10;
    assertThat(site.statistics().speculative()).isBetween(earned - 1, earned + 2);

    site.guessing = new Guessing(true, null, true);
    site.run(10_000, 500, () -> assertThat(site.guess(1, false)).isTrue());
  }

  @Test
  void unlimitedGuessingStillKeepsADeclaredLimit() {
    var site = new Site(3, "'max_concurrency':20", 1);
    site.guessing = new Guessing(true, null, true);

    site.run(5_000, 2_000, () -> site.guess(0.1, false));

    assertThat(site.mostOpen).isEqualTo(20);
  }

  @Test
  void aRunbookThatRunsTenTimesADayGuessesAtItsSecondAskOnAnyNode() {
    var site = new Site(3, "'max_concurrency':20", 1);
    site.confirmed();

    for (int run = 0; run < 10; run++) {
      site.run(8_640_000);
      int shard = run;
      site.guess(shard, new CallGate.Bid(0.8, 800, false), true);
      site.run(25);
      assertThat(List.of(0.8, 0.6, 0.5))
          .allMatch(odds -> site.guess(shard, new CallGate.Bid(odds, 1_000 * odds, false), true));
    }
  }

  /** One step of a workflow: a guess, and a confirmed call unless the guess served. */
  private static void step(Site site, boolean right) {
    if (!site.guess(0.95, right) || !right) {
      site.confirmed();
    }
  }

  private static void hedgeOften(Site site) {
    site.confirmed();
    for (int i = 0; i < 5; i++) {
      site.guess(new CallGate.Bid(1, 1_000, true), false);
    }
  }
}
