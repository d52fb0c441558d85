package dev.forkline.coordinator.sharing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.PeerTopic;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.process.Halt;
import dev.forkline.core.sharing.ShareMail;
import dev.forkline.core.sharing.SharedReads;
import java.security.SecureRandom;
import java.util.concurrent.Semaphore;

/** Carries the mail of the node's shared reads, and keeps its time. */
public final class SharingMail implements AutoCloseable {
  private static final PeerTopic<ShareMail> TOPIC = new PeerTopic<>("sharing", ShareMail.class);

  private final Peers peers;
  private final ClusterClock clock;
  private final SharedReads sharedReads;
  private final Semaphore wakeUps = new Semaphore(0);
  private volatile boolean closed;

  public SharingMail(Peers peers, ClusterClock clock) {
    this.peers = peers;
    this.clock = clock;
    long life = new SecureRandom().nextLong() | 1;
    sharedReads =
        new SharedReads(
            peers.self(), life, SharedReads.MAX_KEPT_BYTES, peers::live, wakeUps::release);
  }

  public SharedReads sharedReads() {
    return sharedReads;
  }

  public void start() {
    peers.listen(TOPIC, this::receive);
    Thread.ofPlatform().name("sharing").daemon().start(Halt.onFailure("sharing", this::run));
  }

  /** A clock that is not agreed yet may still jump, and would then misjudge a reply's age. */
  private void receive(String from, ShareMail mail) {
    if (clock.isAgreed()) {
      sharedReads.receive(from, mail, clock.now());
    }
  }

  private void run() {
    try {
      while (!closed) {
        sharedReads.work(clock.now()).forEach(each -> peers.send(each.to(), TOPIC, each.mail()));
        long now = clock.now();
        wakeUps.tryAcquire(sharedReads.dueAt(now) - now, MILLISECONDS);
        wakeUps.drainPermits();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    closed = true;
    wakeUps.release();
  }
}
