package dev.forkline.coordinator.workers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.Question;
import java.util.Map;

/** When this node hears no worker, asks its peers whether the workers are gone or it is cut off. */
public final class Hearing {
  public static final long EVERY_MILLIS = 500;

  record Heard(int workers) {}

  private static final Question<Heard, Heard> WORKERS =
      new Question<>("workers-heard", Heard.class, Heard.class);

  private final Peers peers;
  private final WorkerPool pool;
  private final boolean alone;

  /** {@code alone} says that the cluster has no other coordinator to ask. */
  public Hearing(Peers peers, WorkerPool pool, boolean alone) {
    this.peers = peers;
    this.pool = pool;
    this.alone = alone;
    peers.answer(WORKERS, _ -> completedFuture(new Heard(pool.all().size())));
  }

  public void check() {
    if (pool.all().isEmpty()) {
      peers
          .askAll(WORKERS, new Heard(0), 2 * EVERY_MILLIS)
          .thenAccept(answers -> pool.setCutOff(isCutOff(answers)));
    } else {
      pool.setCutOff(false);
    }
  }

  private boolean isCutOff(Map<String, Heard> answers) {
    boolean noPeerAnswered = answers.keySet().stream().allMatch(peers.self()::equals);
    return (noPeerAnswered && !alone)
        || answers.values().stream().anyMatch(heard -> heard.workers() > 0);
  }
}
