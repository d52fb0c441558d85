package dev.forkline.core.guard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No wait, pause or restart lets a tool have more calls than its bucket allows. */
class RateThroughFaultsTest {
  private static Site site(int nodes, double rate, int burst) {
    return new Site(nodes, "'max_rate':%s,'max_burst':%d".formatted(rate, burst), 1);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 4})
  void callsThatHaveWaitedForTheirServerDoNotLeaveTogether(double rate) {
    var site = site(3, rate, 1);
    site.serverLimits = Map.of("127.0.0.1:80", 1);
    site.latency = _ -> site.sent.isEmpty() ? 20_000 : 1;
    IntStream.range(0, 9).forEach(_ -> site.confirmed());
    site.run(60_000);

    assertThat(site.sent).hasSize(9);
    DeclaredLimitTest.assertKept(site.sent, rate, 1);
  }

  @ParameterizedTest
  @CsvSource({"0.01, 2", "2, 10"})
  void aRestartOfEveryNodeFillsNoBucket(double rate, int burst) {
    var site = site(3, rate, burst);
    IntStream.range(0, 3 * burst).forEach(_ -> site.confirmed());
    site.run(1_000);
    site.restartAll();
    site.run(500_000);

    assertThat(site.sent).hasSize(3 * burst);
    DeclaredLimitTest.assertKept(site.sent, rate, burst);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.125, 2})
  void aKeeperThatWakesFromAPauseLendsNothing(double rate) {
    var site = site(2, rate, 1);
    Site.Node woken = site.leaderOf(Site.KEEPERS_SHARD);
    Site.Node other = site.leaderOf((Site.KEEPERS_SHARD + 1) % Site.SHARDS);
    var target = new CallGate.Target("default", "triage", site.tool, Json.NULL);
    site.confirmed(Site.KEEPERS_SHARD, "cart");
    site.run(200);
    CallGate.Permit next = woken.guard.confirmed(target, 0, () -> {}, site.now);
    site.run(100);

    site.pause(woken, 9_000);
    site.run(1_000);
    site.elect(Site.KEEPERS_SHARD, other, true);
    site.run(7_900);
    // It is cut off from the new keeper, and takes itself for the keeper still.
    other.up = false;
    site.believedKeeper = woken;
    site.run(1_000);

    assertThat(next.isGranted()).isFalse();
  }

  /** The pause begins at each moment of the keeper's round with its log. */
  @ParameterizedTest
  @CsvSource({"0.25, 1", "0.5, 2", "2, 4"})
  void whatAWokenKeeperLendsAndGivesBackIsNotCountedAgain(double rate, int burst) {
    for (int pausedAfter = 0; pausedAfter < 120; pausedAfter++) {
      var site = site(2, rate, burst);
      int othersShard = (Site.KEEPERS_SHARD + 1) % Site.SHARDS;
      Site.Node woken = site.leaderOf(Site.KEEPERS_SHARD);
      Site.Node other = site.leaderOf(othersShard);
      int[] lost =
          IntStream.range(0, Site.SHARDS).filter(it -> site.leaderOf(it).equals(woken)).toArray();
      var target = new CallGate.Target("default", "triage", site.tool, Json.NULL);
      site.run(100);
      CallGate.Permit write = woken.guard.confirmed(target, 0, () -> {}, site.now);
      site.confirmed(othersShard, "cart");
      site.run(pausedAfter);

      site.pauseKeepingMail(woken, 6_500);
      site.run(500);
      IntStream.of(lost).forEach(shard -> site.elect(shard, other, true));
      IntStream.range(0, 40).forEach(_ -> site.confirmed(othersShard, "cart"));
      site.run(5_990);
      site.believedKeeper = woken;
      site.run(60);
      site.believedKeeper = null;
      write.end(new Outcome.NotSent(), 0, site.now); // Its intent cannot commit.
      IntStream.of(lost).forEach(shard -> woken.guard.resigned(shard, site.now));
      site.run(20_000);

      assertThat(site.sent).hasSizeGreaterThan(burst);
      DeclaredLimitTest.assertKept(site.sent, rate, burst);
    }
  }

  @Test
  void tokensThatAreSpentAfterALongStallOfTheLogAreNotMadeAgain() {
    var site = site(2, 4, 4);
    int othersShard = (Site.KEEPERS_SHARD + 1) % Site.SHARDS;
    Site.Node other = site.leaderOf(othersShard);
    var target = new CallGate.Target("default", "triage", site.tool, Json.NULL);
    List<CallGate.Permit> writes =
        Stream.generate(() -> other.guard.confirmed(target, 0, () -> {}, site.now))
            .limit(4)
            .toList();
    site.run(1_000);
    assertThat(writes).allMatch(CallGate.Permit::isGranted);
    site.commitMillis = 60_000;
    site.run(25_000);
    site.commitMillis = 2;

    writes.forEach(CallGate.Permit::dispatched);
    long spentAt = site.now;
    site.kill(site.leaderOf(Site.KEEPERS_SHARD), true);
    IntStream.range(0, Site.SHARDS).forEach(shard -> site.elect(shard, other, true));
    List<Site.Call> next =
        Stream.generate(() -> site.confirmed(othersShard, "cart")).limit(4).toList();
    site.run(5_000);

    assertThat(next.getLast().sentAt - spentAt).isBetween(1_000L, 5_000L);
  }

  @Test
  void aBurstThatHasBeenLoweredDoesNotKeepNewBucketsEmpty() {
    var site = new Site(3, "'max_rate':2,'max_burst':20000,'max_rate_per':'service'", 1);
    site.confirmed(0, "cart");
    site.run(1_000);
    site.redefine("'max_rate':2,'max_burst':2,'max_rate_per':'service'");
    site.restartAll();
    site.confirmed(0, "cart");
    site.run(10_000);

    Site.Call fresh = site.confirmed(0, "search");
    site.run(10_000);
    assertThat(fresh.waited()).isLessThan(100);
  }

  @Test
  void aSlowLogHoldsCallsBackButStopsNone() {
    var site = site(3, 5, 1);
    site.commitMillis = 6_000;
    Site.Call call = site.confirmed();
    site.run(20_000);

    assertThat(requireNonNull(call.permit).isGranted()).isTrue();
  }
}
