package dev.forkline.core.guard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A token that pays for no call goes back to its bucket, which here takes minutes to earn one. */
class UnusedTokenTest {
  private static final String SLOW = "'max_rate':0.001,'max_burst':6";

  @Test
  void aCallThatIsNotSentGivesItsTokenBack() {
    var site = new Site(3, SLOW, 1);
    site.latency = _ -> 2_000;
    for (int i = 0; i < 4; i++) {
      Site.Call late = site.confirmed();
      site.run(500);
      requireNonNull(late.permit).end(new Outcome.NotSent(), 0, site.now);
      late.permit = null;
    }
    site.sent.clear();

    assertThat(burst(site)).isEqualTo(6);
  }

  @Test
  void aNodeThatLosesItsShardsGivesItsTokensBack() {
    var site = new Site(3, SLOW, 1);
    site.confirmed();
    site.run(5_000);

    Site.Node keeper = site.leaderOf(Site.KEEPERS_SHARD);
    IntStream.range(0, Site.SHARDS)
        .filter(shard -> !site.leaderOf(shard).equals(keeper))
        .forEach(shard -> site.elect(shard, keeper, true));

    assertThat(burst(site)).isEqualTo(6);
  }

  @Test
  void aTokenThatComesBackLateDoesNotLetTwoCallsThroughAtOnce() {
    var site = new Site(1, "'max_rate':1,'max_burst':1", 1);
    site.latency = _ -> 10_000;
    Site.Call late = site.confirmed();
    site.run(3_000);
    Site.Call first = site.confirmed();
    Site.Call second = site.confirmed();
    site.run(100);

    requireNonNull(late.permit).end(new Outcome.NotSent(), 0, site.now);
    site.run(2_000);

    assertThat(second.sentAt - first.sentAt).isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void theNextKeeperKnowsThatIdleNodesGaveTheirTokensBack() {
    var site = new Site(3, SLOW + ",'max_rate_per':'service'", 1);
    site.guess(0.9, true);
    site.run(60_000);

    site.kill(site.leaderOf(Site.KEEPERS_SHARD), true);
    site.run(10_000);

    assertThat(burst(site)).isEqualTo(6);
  }

  @Test
  void aChangeOfKeeperDuringABurstCostsNoToken() {
    assertThat(LongStream.range(0, 300).mapToObj(UnusedTokenTest::sentAcrossAHandOver))
        .containsOnly(6);
  }

  private static int sentAcrossAHandOver(long seed) {
    var site = new Site(3, SLOW, seed);
    site.mostDelayMillis = 50;
    for (int i = 0; i < 6; i++) {
      site.after(site.random.nextInt(2_000), site::confirmed);
    }
    site.after(
        site.random.nextInt(2_000), () -> site.elect(Site.KEEPERS_SHARD, site.anyNode(), true));
    site.run(60_000);
    return site.sent.size();
  }

  @Test
  void aFirstGuessSendsForSpareTokens() {
    var site = new Site(3, SLOW, 1);
    site.confirmed();
    site.run(60_000);
    var bid = new CallGate.Bid(0.99, 1_000, false);

    long began = site.now;
    while (!site.guess(0, bid, true) && site.now - began < 200) {
      site.run(20);
    }

    assertThat(site.sent).hasSize(2);
  }

  @Test
  void aDeadNodeTakesNoRareTokenWithIt() {
    var site = new Site(3, SLOW, 1);
    site.confirmed();
    site.run(1_000);

    site.kill(site.leaderOf(Site.KEEPERS_SHARD + 1), true);
    site.run(10_000);

    assertThat(burst(site)).isEqualTo(6);
  }

  @Test
  void norDoesOneThatHasAskedForAGuess() {
    var site = new Site(3, SLOW, 1);
    int shard = (Site.KEEPERS_SHARD + 1) % Site.SHARDS;
    site.guess(shard, new CallGate.Bid(0.9, 900, false), true);
    site.run(2_000);

    site.kill(site.leaderOf(shard), true);
    site.run(10_000);

    assertThat(burst(site)).isEqualTo(6);
  }

  private static int burst(Site site) {
    IntStream.range(0, 12).forEach(_ -> site.confirmed());
    site.run(30_000);
    return site.sent.size();
  }
}
