package dev.forkline.coordinator.limits;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.peers.PeerTopic;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.process.Halt;
import dev.forkline.core.growth.Growth;
import dev.forkline.core.guard.Guard;
import dev.forkline.core.guard.LeaseProtocol;
import dev.forkline.core.guard.Mail;
import dev.forkline.core.port.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The node's guard, and the thread that carries its mail. */
public final class Limiter implements AutoCloseable {
  private record Letter(String from, Mail mail) {}

  private static final PeerTopic<Mail> TOPIC = new PeerTopic<>("limits", Mail.class);

  /** Mail past this is dropped, which only idles a share until the next report. */
  private static final int MAX_UNREAD = 10_000;

  private final Peers peers;
  private final MetadataCopy metadata;
  private final ClusterClock clock;
  private final Guard guard;
  private final LeaseProtocol leaseProtocol;
  private final BlockingQueue<Letter> unread = new ArrayBlockingQueue<>(MAX_UNREAD);
  private final Semaphore wakeUps = new Semaphore(0);

  private volatile boolean closed;

  public Limiter(Catalog catalog, Peers peers, MetadataCopy metadata, ClusterClock clock) {
    this.peers = peers;
    this.metadata = metadata;
    this.clock = clock;
    guard = new Guard(catalog, ThreadLocalRandom.current().nextLong(), this::wake);
    leaseProtocol = new LeaseProtocol(guard, new View());
  }

  public Guard guard() {
    return guard;
  }

  public void start() {
    peers.listen(
        TOPIC,
        (from, mail) -> {
          if (unread.offer(new Letter(from, mail))) {
            wake();
          }
        });
    Thread.ofPlatform().name("limits").daemon().start(Halt.onFailure("limits", this::run));
  }

  private void wake() {
    wakeUps.release();
  }

  private void run() {
    try {
      carryMail();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void carryMail() throws InterruptedException {
    while (!closed) {
      var letters = new ArrayList<Letter>();
      unread.drainTo(letters);
      long pauseMillis = 100;
      if (clock.isAgreed() && metadata.topology() != null) {
        letters.forEach(letter -> leaseProtocol.receive(letter.from(), letter.mail(), clock.now()));
        leaseProtocol.send(clock.now()).forEach((node, mail) -> peers.send(node, TOPIC, mail));
        pauseMillis = leaseProtocol.dueAt() - clock.now();
      }
      wakeUps.tryAcquire(pauseMillis, MILLISECONDS);
      wakeUps.drainPermits();
    }
  }

  @Override
  public void close() {
    closed = true;
    wake();
  }

  private final class View implements LeaseProtocol.Cluster {
    @Override
    public int shards() {
      return metadata.requireTopology().shards();
    }

    @Override
    public @Nullable Integer grownCount() {
      Growth growth = metadata.growth();
      return growth == null ? null : growth.grownCount();
    }

    @Override
    public List<String> live() {
      return peers.live();
    }

    @Override
    public @Nullable String leader(int shard) {
      return peers.leader(shard);
    }
  }
}
