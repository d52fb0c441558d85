package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Priority;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnusedToolTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'max_concurrency':5",
        "'max_rate':20",
        "'max_concurrency':5,'max_rate':20,'max_rate_per':'service'"
      })
  void itsLimitCostsNoMessageEvenWhenLeadersChange(String limit) {
    var site = new Site(24, limit, 1);
    site.run(5_000, 10, site::confirmed);
    site.run(30_000);
    int letters = site.letters;

    site.run(300_000);
    site.elect(Site.KEEPERS_SHARD, site.anyNode(), true);
    site.run(300_000);

    assertThat(site.letters).isEqualTo(letters);
    Site.Call next = site.confirmed();
    site.run(100);
    assertThat(next.waited()).isLessThan(30);
  }

  @Test
  void burstsThatComeWhileItsLedgerClosesNeverPassTheLimit() {
    for (int seed = 0; seed < 20; seed++) {
      var site = new Site(5, "'max_concurrency':3,'timeout':'5s'", seed);
      site.loss = 0.1;
      site.mostDelayMillis = 300;
      site.latency = _ -> 400;
      for (int burst = 0; burst < 30; burst++) {
        site.run(100, 60, site::confirmed);
        site.run(10_000 + site.random.nextInt(12_000));
        if (site.random.nextInt(5) == 0) {
          site.kill(site.anyNode(), true);
        }
      }
      site.run(60_000);

      assertThat(site.mostOpen).as("seed %d", seed).isEqualTo(3);
      assertThat(site.queued()).as("seed %d", seed).isZero();
    }
  }

  @Test
  void aBucketThatIsNotFullOutlivesTheRestartOfEveryNodeInTurn() {
    var site = new Site(3, "'max_rate':0.000277,'max_burst':1", 1);
    site.confirmed();
    site.run(120_000);
    for (Site.Node node : List.copyOf(site.nodes)) {
      site.kill(node, true);
      site.run(60_000);
    }

    site.confirmed();
    site.run(3_000_000);
    assertThat(site.sent).hasSize(1);
    site.run(400_000);
    assertThat(site.sent).hasSize(2);

    site.run(3_700_000);
    int letters = site.letters;
    site.run(600_000);
    assertThat(site.letters).isEqualTo(letters);
  }

  @Test
  void itWakesThoughAnotherShardHasNoLeader() {
    var site = new Site(3, "'max_concurrency':5", 1);
    site.elect(Site.KEEPERS_SHARD, site.nodes.getFirst(), true);
    site.confirmed();
    site.run(60_000);
    site.depose((Site.KEEPERS_SHARD + 1) % Site.SHARDS);

    Site.Call call = site.confirmed(Site.KEEPERS_SHARD, "cart");
    site.run(100);

    assertThat(call.waited()).isLessThan(30);
  }

  @Test
  void aSubmissionFetchesTheLeaseForALaterStep() {
    var site = new Site(3, "'max_concurrency':30", 1);
    site.leaderOf(0).guard.refusal("default", Set.of("logs"), Priority.NORMAL, site.now);
    site.run(100);

    assertThat(site.confirmed(0, "cart").sentAt).isEqualTo(site.now);
  }

  @Test
  void onlySoManyGatesAreKeptAndAForgottenOneServesAgain() {
    var site = new Site(2, "'max_concurrency':1", 1);
    site.confirmed(0, "cart");
    site.run(60_000);
    for (int i = 0; i < RestingGates.MAX_KEPT + 500; i++) {
      site.leaderOf(0).guard.refusal("team-" + i, Set.of("logs"), Priority.NORMAL, site.now);
    }
    site.run(60_000);

    assertThat(site.nodes)
        .allMatch(node -> node.guard.statistics(site.now).size() == RestingGates.MAX_KEPT);
    site.run(1_000, 20, site::confirmed);
    site.run(10_000);
    assertThat(site.queued()).isZero();
    assertThat(site.mostOpen).isEqualTo(1);
  }
}
