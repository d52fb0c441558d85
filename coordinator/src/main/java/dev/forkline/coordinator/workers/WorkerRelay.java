package dev.forkline.coordinator.workers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.PeerTopic;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks a write's sender through another coordinator, when this one does not hear that worker. A
 * worker tells whoever asks what became of an attempt, so it knows nothing of the way round.
 */
public final class WorkerRelay {
  public static final long EVERY_MILLIS = 200;

  @Since(Formats.SECOND)
  record Roll(List<WorkerId> workers) {}

  @Since(Formats.SECOND)
  record Order(WorkerId worker, ToWorker message) {}

  @Since(Formats.SECOND)
  record Report(WorkerId worker, FromWorker message) {}

  private static final PeerQuestion<Roll, Roll> HEARD =
      new PeerQuestion<>("which-workers-heard", Roll.class, Roll.class);
  private static final PeerTopic<Order> ORDER = new PeerTopic<>("order", Order.class);
  private static final PeerTopic<Report> REPORT = new PeerTopic<>("report", Report.class);
  private static final long ANSWER_MILLIS = 1_000;

  /** Past this, the oldest is forgotten. Its leader asks again. */
  private static final int MAX_REMEMBERED = 20_000;

  private final Peers peers;
  private final WorkerPool pool;
  private final Set<WorkerId> sought = ConcurrentHashMap.newKeySet();
  private final LinkedHashMap<WorkerId, String> hearers = new LinkedHashMap<>();
  private final LinkedHashMap<CallId, String> askers = new LinkedHashMap<>();

  /** {@code leaders} gets the answers that other coordinators bring back. */
  WorkerRelay(Peers peers, WorkerPool pool, WorkerPool.Listener leaders) {
    this.peers = peers;
    this.pool = pool;
    peers.answer(
        HEARD,
        roll -> completedFuture(new Roll(roll.workers().stream().filter(pool::hears).toList())));
    peers.listen(ORDER, this::passOn);
    peers.listen(REPORT, (_, report) -> leaders.reported(report.worker(), report.message()));
  }

  /**
   * Finds out who hears the workers that were asked for. Every node must read the second format.
   */
  public void search() {
    var roll = new Roll(List.copyOf(sought));
    if (!roll.workers().isEmpty()) {
      roll.workers().forEach(sought::remove);
      // One by one, so that a peer which has just died holds up no other's answer.
      for (String peer : peers.live()) {
        peers.ask(peer, HEARD, roll, ANSWER_MILLIS).thenAccept(heard -> found(peer, roll, heard));
      }
    }
  }

  /** Takes an order for a worker that this node does not hear. Only writes are worth the way. */
  void send(WorkerId worker, ToWorker message) {
    if (message instanceof ToWorker.Inquire || message instanceof ToWorker.Acknowledge) {
      sought.add(worker);
      String hearer = hearer(worker);
      if (hearer != null) {
        peers.send(hearer, ORDER, new Order(worker, message));
      }
    }
  }

  /** Takes each report from this node's own workers, and returns those that others asked for. */
  void reported(WorkerId worker, FromWorker message) {
    String asker =
        switch (message) {
          case FromWorker.WriteEnded ended -> takeAsker(ended.call());
          case FromWorker.WriteOpen open -> takeAsker(open.call());
          default -> null;
        };
    if (asker != null) {
      peers.send(asker, REPORT, new Report(worker, message));
    }
  }

  private void passOn(String from, Order order) {
    if (pool.hears(order.worker())) {
      if (order.message() instanceof ToWorker.Inquire inquiry) {
        remember(askers, inquiry.call(), from);
      }
      pool.send(order.worker(), order.message());
    }
  }

  private synchronized void found(String peer, Roll asked, Roll heard) {
    asked.workers().forEach(worker -> hearers.remove(worker, peer));
    heard.workers().forEach(worker -> remember(hearers, worker, peer));
  }

  private synchronized @Nullable String hearer(WorkerId worker) {
    return hearers.get(worker);
  }

  private synchronized @Nullable String takeAsker(CallId call) {
    return askers.remove(call);
  }

  private synchronized <K> void remember(SequencedMap<K, String> map, K key, String coordinator) {
    map.put(key, coordinator);
    if (map.size() > MAX_REMEMBERED) {
      map.pollFirstEntry();
    }
  }
}
