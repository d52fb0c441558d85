package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node that has lost shards without knowing it must not hand out a tool's one place again. */
class DeposedKeeperTest {
  private static final int OTHER_SHARD = (Site.KEEPERS_SHARD + 1) % Site.SHARDS;

  private final Site site = new Site(2, "'max_concurrency':1", 1);
  private final Site.Node stale = site.nodes.get(0);
  private final Site.Node real = site.nodes.get(1);

  private void electForAll(Site.Node node) {
    IntStream.range(0, Site.SHARDS).forEach(shard -> site.elect(shard, node, true));
  }

  @Test
  void itCannotCarryItsOwnLeaseOverToAShardThatItWins() {
    electForAll(stale);
    site.confirmed(Site.KEEPERS_SHARD, "before");
    site.run(1_000);
    site.latency = _ -> 20_000;

    stale.up = false;
    electForAll(real);
    site.confirmed(Site.KEEPERS_SHARD, "first");
    site.run(2_000);
    assertThat(site.open).hasSize(1);

    real.up = false;
    site.believedKeeper = stale;
    stale.up = true;
    site.elect(OTHER_SHARD, stale, true);
    site.run(200);
    IntStream.range(0, Site.SHARDS).forEach(shard -> stale.guard.heardOf(shard, 3));
    site.confirmed(OTHER_SHARD, "second");
    site.run(200);

    assertThat(site.mostOpen).isOne();
  }

  @Test
  void asTheNewKeeperItDoesNotTakeItsLostSeatsForTheWholeCluster() {
    site.latency = _ -> 20_000;
    electForAll(stale);
    stale.up = false;
    electForAll(real);
    site.confirmed(OTHER_SHARD, "first");
    site.run(2_000);
    assertThat(site.open).hasSize(1);

    stale.up = true;
    site.elect(Site.KEEPERS_SHARD, stale, true);
    real.up = false;
    site.confirmed(Site.KEEPERS_SHARD, "second");
    site.run(300);
    real.up = true;
    site.run(2_000);

    assertThat(site.mostOpen).isOne();
  }
}
