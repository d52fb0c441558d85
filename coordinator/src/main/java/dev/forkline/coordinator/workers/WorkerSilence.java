package dev.forkline.coordinator.workers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** When this node hears no worker, asks its peers whether the workers are gone or it is cut off. */
public final class WorkerSilence {
  public static final long EVERY_MILLIS = 500;

  /** A worker that has just started reaches some coordinators a moment before the others. */
  private static final int CHECKS_TO_BE_DEAF = 3;

  /**
   * Five minutes. A member that is silent may hear the workers, or be as dead as they are. Waiting
   * holds up no call, since there is no worker to make one.
   */
  static final int CHECKS_FOR_A_SILENT_MEMBER = 600;

  record Heard(int workers) {}

  private static final PeerQuestion<Heard, Heard> WORKERS =
      new PeerQuestion<>("workers-heard", Heard.class, Heard.class);

  private final Peers peers;
  private final WorkerPool pool;
  private final Supplier<Set<String>> members;
  private int deafChecks;

  /** Those with a member silent, since a worker was last heard by anyone. */
  private int unsureChecks;

  /** {@code members} names the cluster's coordinators, this one included. */
  public WorkerSilence(Peers peers, WorkerPool pool, Supplier<Set<String>> members) {
    this.peers = peers;
    this.pool = pool;
    this.members = members;
    peers.answer(WORKERS, _ -> completedFuture(new Heard(pool.all().size())));
  }

  public void check() {
    if (pool.all().isEmpty()) {
      peers.askAll(WORKERS, new Heard(0), 2 * EVERY_MILLIS).thenAccept(this::judge);
    } else {
      onWorkerHeard(false);
    }
  }

  /** Whether only other coordinators hear workers, so that any shard is better led by them. */
  public synchronized boolean isDeaf() {
    return deafChecks >= CHECKS_TO_BE_DEAF;
  }

  synchronized void judge(Map<String, Heard> answers) {
    if (answers.values().stream().anyMatch(heard -> heard.workers() > 0)) {
      onWorkerHeard(true);
      return;
    }
    boolean someSilent =
        members.get().stream().anyMatch(id -> !id.equals(peers.self()) && !answers.containsKey(id));
    boolean noPeerAnswered = answers.keySet().stream().allMatch(peers.self()::equals);
    boolean waits = someSilent && unsureChecks < CHECKS_FOR_A_SILENT_MEMBER;
    if (waits) {
      unsureChecks++;
    }
    deafChecks = 0;
    pool.setCutOff(waits || (someSilent && noPeerAnswered));
  }

  private synchronized void onWorkerHeard(boolean onlyByOthers) {
    pool.setCutOff(onlyByOthers);
    deafChecks = onlyByOthers ? deafChecks + 1 : 0;
    unsureChecks = 0;
  }
}
