package dev.forkline.replication;

import static dev.forkline.replication.Cluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ResignedTermTest extends ClusterStory {
  /** Ratis still leads for a moment after the machine has been deposed. */
  @Test
  void anAppendInNoTermIsRefusedAndBringsNoTermBack() throws Exception {
    cluster.found("a");
    Ledger a = cluster.ledger("a");
    long term = a.term;
    var appended = new CompletableFuture<CompletableFuture<Long>>();
    a.whenDeposed =
        () -> {
          appended.complete(cluster.append(a, "late"));
          a.log.resign(a.term);
        };

    a.log.resign(term);

    assertThat(succeeds(appended.get())).isFalse();
    cluster.await("another term", () -> a.term >= 0);
    assertThat(a.term).isGreaterThan(term);
  }
}
