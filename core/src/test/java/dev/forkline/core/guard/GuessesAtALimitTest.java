package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Wrong guesses keep their places at a declared limit, while polls and deadlines run on. */
class GuessesAtALimitTest {
  private static final CallGate.Bid BID = new CallGate.Bid(0.9, 900, false);

  private static Site site(String limit) {
    boolean ofTool = limit.startsWith("max_");
    var site = new Site(2, ofTool ? "'" + limit + "':8" : "", 1);
    site.serverLimits = limit.equals("server") ? Map.of("127.0.0.1:80", 8) : Map.of();
    site.run(5_000, 2, () -> site.confirmed(0, "cart"));
    site.run(500);
    return site;
  }

  private static boolean guesses(Site site) {
    var admitted = new ArrayList<Boolean>();
    site.run(500, 20, () -> admitted.add(site.guess(0, BID, false)));
    return admitted.contains(true);
  }

  @ParameterizedTest
  @CsvSource({
    "max_concurrency, 0, true",
    "max_concurrency, 1, true",
    "server, 1, true",
    "max_concurrency, 1, false"
  })
  void aWaitOnAnyNodeIsPutDownToThem(String limit, int shard, boolean guessed) {
    Site site = site(limit);
    site.latency = _ -> 12_000;
    assertThat(guessed && guesses(site)).isEqualTo(guessed);
    for (int call = site.open.size(); call < 8; call++) {
      site.confirmed(0, "cart");
    }
    site.run(1_000);
    Site.Call queued = site.confirmed(shard, "cart");
    site.run(1_000);

    assertThat(queued.waited()).isEqualTo(1_000);
    assertThat(
            site.leaderOf(shard)
                .guard
                .sharedItsLimitWithExtraCalls(site.target(queued), queued.askedAt - 1_000))
        .isEqualTo(guessed);
  }

  @ParameterizedTest
  @CsvSource({
    "max_concurrency, 299, false",
    "max_concurrency, 300, true",
    "server, 299, false",
    "server, 300, true",
    "max_rate, 4, false",
    "max_rate, 5, true",
    "none, 4, true"
  })
  void noneStartsThatCouldTakeOverATenthOfADeadline(String limit, long seconds, boolean starts) {
    Site site = site(limit);
    site.deadlineMillis = 1_000 * seconds;

    assertThat(guesses(site)).isEqualTo(starts);
  }
}
