package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;

/** A write holds its token while its intent commits, and its bucket does not fill meanwhile. */
class LateTokenTest {
  private final Site site = new Site(3, "'max_rate':0.25,'max_burst':1", 1);

  /** The time from a write that waited 3 s for a slow log to the next call. */
  private long gap(boolean keeperChanges) {
    int shard = (Site.KEEPERS_SHARD + 1) % Site.SHARDS;
    var target = new CallGate.Target("default", "triage", site.tool, Json.NULL);
    CallGate.Permit write = site.leaderOf(shard).guard.confirmed(target, 0, () -> {}, site.now);
    while (!write.isGranted()) {
      site.run(10);
    }
    site.commitMillis = 3_000;
    site.run(3_000);
    site.commitMillis = 2;
    if (keeperChanges) {
      site.elect(Site.KEEPERS_SHARD, site.leaderOf((shard + 1) % Site.SHARDS), true);
    }
    long sentAt = site.now;
    write.dispatched();
    write.end(new Outcome.Succeeded(Json.NULL, null), 0, sentAt);

    Site.Call next = site.confirmed(shard, "cart");
    site.run(10_000);
    return next.sentAt - sentAt;
  }

  @Test
  void theNextCallKeepsItsDistance() {
    assertThat(gap(false)).isBetween(3_900L, 6_000L);
  }

  @Test
  void alsoIfItsKeeperChangesJustThen() {
    assertThat(gap(true)).isBetween(3_900L, 6_000L);
  }
}
