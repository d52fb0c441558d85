package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.core.state.Priority;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times here are virtual, with a millisecond for each message. */
class DeclaredLimitTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "24, 1", "3, 20", "24, 20", "3, 500"})
  void aLimitIsKeptAndFullyUsedByAnyNumberOfCoordinators(int coordinators, int limit) {
    var site = new Site(coordinators, "'max_concurrency':" + limit, 1);
    site.latency = _ -> 250 + site.random.nextInt(500);
    var calls = new ArrayList<Site.Call>();

    site.run(10_000, 4.0 * limit, () -> calls.add(site.confirmed()));

    assertThat(site.mostOpen).isEqualTo(limit);
    assertThat(site.sent).hasSizeGreaterThanOrEqualTo((int) (0.9 * 20 * limit));
    assertThat(calls.subList(0, 10 * limit)).allMatch(call -> call.sentAt > 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'max_concurrency':1", "'max_rate':0.01"})
  void theFirstCallOnAnIdleClusterWaitsForAFewMessages(String limit) {
    var site = new Site(24, limit, 1);
    site.run(60_000);

    Site.Call first = site.confirmed();
    site.run(200_000);
    Site.Call second = site.confirmed((first.shard + 1) % Site.SHARDS, "cart");
    site.run(1_000);

    assertThat(first.waited()).isLessThan(30);
    assertThat(second.waited()).isLessThan(30);
  }

  @Test
  void theOldestWorkflowGoesFirstWhicheverNodeLeadsIt() {
    var site = new Site(24, "'max_concurrency':1", 1);
    var calls = new ArrayList<Site.Call>();
    for (int i = 0; i < 40; i++) {
      calls.add(site.confirmed());
      site.run(30);
    }

    site.run(10_000);

    assertThat(site.sent).isEqualTo(calls);
  }

  /** The tool is idle at first. Its keeper then changes every 30 s, and a call waits for 130 s. */
  private static long waitAmidElections(boolean everyShardHasALeader) {
    var site = new Site(3, "'max_concurrency':4", 1);
    site.run(60_000);
    if (!everyShardHasALeader) {
      site.depose((Site.KEEPERS_SHARD + 1) % Site.SHARDS);
    }
    site.elect(Site.KEEPERS_SHARD, site.anyNode(), true);
    Site.Call call = site.confirmed((Site.KEEPERS_SHARD + 2) % Site.SHARDS, "cart");
    for (int change = 1; change <= 4; change++) {
      site.after(change * 30_000L, () -> site.elect(Site.KEEPERS_SHARD, site.anyNode(), true));
    }
    site.run(130_000);
    return call.waited();
  }

  @Test
  void aKeeperThatKeepsChangingHoldsUpNoCall() {
    assertThat(waitAmidElections(true)).isLessThan(1_000);
  }

  @Test
  void norForMinutesWhileAnotherShardHasNoLeader() {
    assertThat(waitAmidElections(false)).isLessThan(60_000);
  }

  @Test
  void aKeeperThatHasGrantedPlacesSinceHandsOnNoEndOfItsWait() {
    var site = new Site(3, "'max_concurrency':4", 1);
    site.latency = _ -> 25_000;
    site.run(60_000);
    int leaderless = (Site.KEEPERS_SHARD + 1) % Site.SHARDS;
    int busy = (Site.KEEPERS_SHARD + 2) % Site.SHARDS;
    site.depose(leaderless);
    site.elect(Site.KEEPERS_SHARD, site.nodes.get(0), true);
    site.elect(busy, site.nodes.get(1), true);
    site.run(50_000, 1, () -> site.confirmed(busy, "cart"));
    assertThat(site.open).hasSize(4);

    site.nodes.get(1).up = false;
    site.elect(Site.KEEPERS_SHARD, site.nodes.get(2), true);
    site.run(20_000, 1, () -> site.confirmed(Site.KEEPERS_SHARD, "cart"));

    assertThat(site.mostOpen).isEqualTo(4);
  }

  @Test
  void callsGoOnWhileTheKeepersShardHasNoLeader() {
    var site = new Site(3, "'max_concurrency':60", 1);
    site.run(3_000, 50, site::confirmed);

    site.depose(Site.KEEPERS_SHARD);
    var calls = new ArrayList<Site.Call>();
    int other = (Site.KEEPERS_SHARD + 1) % Site.SHARDS;
    site.run(5_000, 20, () -> calls.add(site.confirmed(other, "cart")));

    assertThat(calls).allMatch(call -> call.waited() == 0);
  }

  @Test
  void aKilledKeepersShareIsBackOnceItsCallsAreAdopted() {
    var site = new Site(3, "'max_concurrency':30", 1);
    site.latency = _ -> 2_000 + site.random.nextInt(4_000);
    site.run(10_000, 20, site::confirmed);

    site.kill(site.leaderOf(Site.KEEPERS_SHARD), true);
    site.run(2_000, 20, site::confirmed);

    assertThat(site.open).hasSize(30);
    assertThat(site.mostOpen).isEqualTo(30);
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void callsThatNobodyCouldAdoptCountUntilTheirTimeOut(int offset) {
    var site = new Site(3, "'max_concurrency':30", 1);
    site.latency = _ -> 25_000;
    site.run(5_000, 40, site::confirmed);

    site.kill(site.leaderOf((Site.KEEPERS_SHARD + offset) % Site.SHARDS), false);
    site.run(40_000);

    assertThat(site.mostOpen).isEqualTo(30);
    assertThat(site.open).hasSize(30);
  }

  @Test
  void aLeaseFromBeforeItsNodeLostEveryShardIsVoid() {
    var seats = new LedShards(7);
    var quota = new Quota(1, 0, 0, 30_000);
    var gate = new ToolGate(new ToolId("default", "logs"), quota, seats, () -> {});
    seats.seated(0, 1, SeatLog.UNCONTESTED);
    var late =
        new Mail.Lease(
            7, seats.revision(), 15_000, 1, 0, 0, 0, List.of(), Map.of(), Mail.Finding.NONE);
    seats.resigned(0);
    seats.seated(0, 3, SeatLog.UNCONTESTED);

    gate.obey("keeper", new Mail.Grant(gate.id, quota, new Mail.Serial(1, 1), late), 2_000);

    var target =
        new CallGate.Target(
            "default", "triage", new Site(1, "'max_concurrency':1", 1).tool, Json.NULL);
    assertThat(
            gate.confirmed(null, Lane.COMMON, Guessing.DEFAULT, target, 0, () -> {}, 2_000)
                .isGranted())
        .isFalse();
  }

  @Test
  void aDeposedLeaderStopsClaimingItsShardOnceAWorkerNamesALaterTerm() {
    Guard guard = new Site(1, "'max_concurrency':1", 1).leaderOf(0).guard;

    guard.heardOf(0, 1);
    assertThat(guard.seats.sender().seats()).hasSize(Site.SHARDS);

    guard.heardOf(0, 2);
    assertThat(guard.seats.sender().seats()).extracting(Mail.Seat::shard).doesNotContain(0);
  }

  @Test
  void aLimitOfOneMovesWithItsShard() {
    var site = new Site(3, "'max_concurrency':1", 1);
    site.latency = _ -> 1_000;
    site.confirmed(0, "cart");
    Site.Call next = site.confirmed(0, "cart");
    site.run(300);

    site.elect(0, site.nodes.get(1), true);
    site.run(3_000);

    assertThat(next.waited()).isBetween(1_000L, 1_300L);
  }

  @Test
  void aLimitThatIsDeclaredOrLoweredLaterHoldsFromThen() {
    var site = new Site(3, "", 1);
    site.run(2_000, 500, site::confirmed);

    for (int limit : List.of(20, 5)) {
      site.redefine("'max_concurrency':" + limit);
      site.run(500, 500, site::confirmed);
      site.mostOpen = 0;
      site.run(2_000, 500, site::confirmed);
      assertThat(site.mostOpen).isEqualTo(limit);
    }
    site.redefine("");
    site.run(500);
    assertThat(site.queued()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"3, 10, 1", "24, 10, 5", "3, 200, 200", "3, 0.5, 2"})
  void aRateIsKeptAndFullyUsed(int coordinators, double rate, int burst) {
    var site = new Site(coordinators, "'max_rate':" + rate + ",'max_burst':" + burst, 1);
    site.confirmed();
    site.run(10_000);

    site.run(20_000, 3 * rate, site::confirmed);

    assertKept(site.sent, rate, burst);
    assertThat(site.sent).hasSizeGreaterThan((int) (0.85 * 20 * rate));
  }

  @Test
  void oneServicesEmptyBucketHoldsUpNoOtherEvenAcrossAnElection() {
    var site = new Site(3, "'max_rate':0.01,'max_burst':2,'max_rate_per':'service'", 1);
    IntStream.range(0, 9).forEach(shard -> site.confirmed(shard, "checkout"));
    site.run(1_000);
    site.kill(site.leaderOf(Site.KEEPERS_SHARD), true);
    site.run(2_000);

    site.confirmed(1, "cart");
    site.run(100);

    assertThat(site.sent)
        .extracting(c -> c.subject)
        .containsExactly("checkout", "checkout", "cart");
    site.run(100_000);
    assertThat(site.sent).hasSize(4);
  }

  @Test
  void aDeletedToolIsForgottenButStillServesTheWorkflowsThatHaveIt() {
    var site = new Site(3, "'max_concurrency':2", 1);
    site.run(1_000, 10, site::confirmed);

    site.deleted = true;
    site.run(200_000);
    assertThat(site.nodes).allMatch(node -> node.guard.statistics(site.now).isEmpty());

    site.run(100_000, 30, site::confirmed);
    site.run(100_000);
    assertThat(site.queued()).isZero();
    assertThat(site.mostOpen).isEqualTo(2);
  }

  @Test
  void aToolThatIsMinutesBehindRefusesOnlyItsOwnRunbooks() {
    var site = new Site(1, "'max_concurrency':1", 1);
    site.latency = _ -> 29_000;
    Guard guard = site.leaderOf(0).guard;
    site.run(10_000, 300, site::confirmed);
    assertThat(guard.refusal("default", Set.of("logs"), Priority.NORMAL, site.now)).isNull();

    site.run(120_000);

    assertThat(guard.refusal("default", Set.of("logs"), Priority.NORMAL, site.now))
        .contains("logs");
    assertThat(guard.refusal("default", Set.of("page"), Priority.NORMAL, site.now)).isNull();
    assertThat(guard.refusal("default", Set.of("logs"), Priority.HIGH, site.now)).isNull();
    assertThat(guard.refusal("other", Set.of("logs"), Priority.NORMAL, site.now)).isNull();
  }

  @Test
  void noMixOfLossDelayElectionsAndKillsBreaksALimitOrStrandsACall() {
    for (int seed = 1; seed <= Integer.getInteger("seeds", 12); seed++) {
      int limit = List.of(1, 4, 20).get(seed % 3);
      var site =
          new Site(3 + seed % 4, "'max_concurrency':%d,'max_rate':%<d".formatted(limit), seed);
      site.latency = _ -> 1 + site.random.nextInt(2_000);
      site.loss = 0.1;
      site.mostDelayMillis = seed % 2 == 0 ? 5 : 300;
      for (int round = 0; round < 8; round++) {
        site.run(7_000, limit, () -> askSomehow(site));
        if (site.random.nextBoolean()) {
          site.kill(site.anyNode(), site.random.nextInt(4) > 0);
        } else {
          site.elect(round % 2 == 0 ? Site.KEEPERS_SHARD : round, site.anyNode(), true);
        }
      }
      site.loss = 0;
      site.mostDelayMillis = 1;
      site.run(150_000);

      assertThat(site.mostOpen).as("seed %d", seed).isLessThanOrEqualTo(limit);
      assertThat(site.queued()).as("seed %d", seed).isZero();
    }
  }

  private static void askSomehow(Site site) {
    site.confirmed();
    site.guess(0.9, true);
  }

  /** No stretch of time holds more calls than a full bucket and what it gains meanwhile. */
  static void assertKept(List<Site.Call> sent, double rate, int burst) {
    double tokens = burst;
    long at = 0;
    for (Site.Call call : sent) {
      tokens = Math.min(burst, tokens + (call.sentAt - at) * rate / 1_000) - 1;
      at = call.sentAt;
      assertThat(tokens).isGreaterThan(-1e-6);
    }
  }

  @Test
  void aCallThatLeftLongAfterItsPermitKeepsItsPlaceWhenItsLeaderStops() {
    var alone = new Site(1, "'max_concurrency':1,'timeout':'2s'", 1);
    int shard = (Site.KEEPERS_SHARD + 1) % Site.SHARDS;
    alone.latency = _ -> 10_000; // Nine of those seconds stand for a wait at its server's gate.
    alone.confirmed(shard, "checkout");
    alone.run(9_000);
    alone.confirmed(Site.KEEPERS_SHARD, "checkout");
    alone.depose(shard);
    alone.run(5_000);
    assertThat(alone.sent).hasSize(2);
    assertThat(alone.mostOpen).isOne();
  }
}
