package dev.forkline.coordinator.workers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.Question;
import java.util.Map;
import java.util.function.IntSupplier;

/** When this node hears no worker, asks its peers whether the workers are gone or it is cut off. */
public final class Hearing {
  public static final long EVERY_MILLIS = 500;

  /** A worker that has just started reaches some coordinators a moment before the others. */
  private static final int CHECKS_TO_BE_DEAF = 3;

  record Heard(int workers) {}

  private static final Question<Heard, Heard> WORKERS =
      new Question<>("workers-heard", Heard.class, Heard.class);

  private final Peers peers;
  private final WorkerPool pool;
  private final IntSupplier members;
  private int deafChecks;

  /** {@code members} counts the cluster's coordinators, this one included. */
  public Hearing(Peers peers, WorkerPool pool, IntSupplier members) {
    this.peers = peers;
    this.pool = pool;
    this.members = members;
    peers.answer(WORKERS, _ -> completedFuture(new Heard(pool.all().size())));
  }

  public void check() {
    if (pool.all().isEmpty()) {
      peers.askAll(WORKERS, new Heard(0), 2 * EVERY_MILLIS).thenAccept(this::judge);
    } else {
      conclude(false, false);
    }
  }

  /** Whether only other coordinators hear workers, so that any shard is better led by them. */
  public synchronized boolean isDeaf() {
    return deafChecks >= CHECKS_TO_BE_DEAF;
  }

  void judge(Map<String, Heard> answers) {
    boolean noPeerAnswered = answers.keySet().stream().allMatch(peers.self()::equals);
    boolean othersHear = answers.values().stream().anyMatch(heard -> heard.workers() > 0);
    conclude(othersHear, noPeerAnswered && members.getAsInt() > 1);
  }

  private synchronized void conclude(boolean onlyOthersHear, boolean isolated) {
    pool.setCutOff(onlyOthersHear || isolated);
    deafChecks = onlyOthersHear ? deafChecks + 1 : 0;
  }
}
