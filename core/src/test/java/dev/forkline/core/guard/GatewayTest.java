package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** Two namespaces call one address, each at a path of its own. The first path is always healthy. */
class GatewayTest {
  private final Site site = new Site(3, "", 1);

  GatewayTest() {
    site.namespaces = 2;
    site.ownPaths = true;
  }

  @Test
  void aPathThatQueuesDoesNotTakeTheGuessesOfOneThatDoesNot() {
    site.queueBeyond(20, () -> site.about(1_000, 0.5));
    var queueing = site.latency;
    site.latency =
        open -> site.sendingShard == 0 ? site.about(1_000, 0.5) : queueing.applyAsLong(open);
    offer(120);

    assertThat(offer(60)).isGreaterThan(0.8);
  }

  @Test
  void aPathThatIsDownDoesNotTakeThemEither() {
    site.refusal = new Outcome.Unknown("503", 0);
    site.latency = _ -> site.sendingShard == 0 ? site.about(1_000, 0.5) : -1;
    offer(120);

    assertThat(offer(60)).isGreaterThan(0.8);
  }

  /** Returns the share of the first path's guesses that were let in. */
  private double offer(int seconds) {
    var admitted = new ArrayList<Boolean>();
    var bid = new CallGate.Bid(0.9, 900, false);
    site.run(
        seconds * 1_000L,
        4 * 16,
        () -> {
          switch (site.random.nextInt(4)) {
            case 0 -> site.confirmed(0, "checkout");
            case 1 -> site.confirmed(1, "checkout");
            case 2 -> site.guess(1, bid, true);
            default -> admitted.add(site.guess(0, bid, true));
          }
        });
    return admitted.stream().mapToInt(yes -> yes ? 1 : 0).average().orElseThrow();
  }
}
