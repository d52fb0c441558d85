package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletedToolTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "'max_rate':50"})
  void aWorkflowThatKeptALimitGetsItsPlaceWhateverWasDeclaredLast(String last) {
    var site = new Site(3, last, 1);
    site.confirmed(Site.KEEPERS_SHARD, "cart");
    site.run(1_000);

    site.deleted = true;
    site.redefine("'max_concurrency':1");
    IntStream.range(0, 3)
        .forEach(_ -> site.confirmed((Site.KEEPERS_SHARD + 1) % Site.SHARDS, "cart"));
    site.run(5_000);

    assertThat(site.sent).hasSize(4);
    assertThat(site.mostOpen).isOne();
  }
}
