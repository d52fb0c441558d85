package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator's one limit for a server that eight namespaces share. */
class ServerLimitTest {
  private static Site site(String toolsLimits, int limit, long seed) {
    var site = new Site(3, toolsLimits, seed);
    site.namespaces = 8;
    site.serverLimits = Map.of("127.0.0.1:80", limit);
    site.latency = _ -> 250 + site.random.nextInt(500);
    return site;
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 1", "0, 20, 20", "5, 20, 20", "1, 20, 8"})
  void theLowerOfTheServersLimitAndItsToolsIsKeptAndUsed(int each, int limit, int most) {
    Site site = site(each == 0 ? "" : "'max_concurrency':" + each, limit, 1);

    site.run(20_000, 4.0 * limit, site::confirmed);

    assertThat(site.mostOpen).isEqualTo(most);
    assertThat(site.sent).hasSizeGreaterThan((int) (0.85 * 40 * most));
  }

  @Test
  void guessesUseItFromTheStartAndLeaveAReserve() {
    Site site = site("", 100, 1);
    site.latency = _ -> 5_000;

    site.run(2_000, 500, () -> site.guess(0.9, true));

    assertThat(site.mostOpen).isBetween(85, 99);
  }

  @Test
  void liftingItLetsTheQueueGo() {
    Site site = site("", 1, 1);
    site.run(5_000, 20, site::confirmed);
    assertThat(site.queued()).isGreaterThan(50);

    site.serverLimits = Map.of();
    site.run(1_000);

    assertThat(site.queued()).isZero();
  }

  @Test
  void noMixOfLossElectionsAndKillsBreaksItOrStrandsACall() {
    for (int seed = 1; seed <= 8; seed++) {
      Site site = site(seed % 2 == 0 ? "" : "'max_concurrency':2", 5, seed);
      site.loss = 0.1;
      var calls = new ArrayList<Site.Call>();
      for (int round = 0; round < 8; round++) {
        site.run(
            7_000,
            8,
            () -> {
              calls.add(site.confirmed());
              site.guess(0.9, true);
            });
        if (site.random.nextBoolean()) {
          site.kill(site.anyNode(), site.random.nextInt(4) > 0);
        } else {
          site.elect(ToolId.ofServer("127.0.0.1:80").shard(Site.SHARDS), site.anyNode(), true);
        }
      }
      site.loss = 0;
      site.run(150_000);

      assertThat(site.mostOpen).as("seed %d", seed).isEqualTo(5);
      assertThat(calls).as("seed %d", seed).allMatch(call -> call.sentAt > 0);
    }
  }
}
