package dev.forkline.coordinator.learning;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.PeerTopic;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.process.ChecksummedFile;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.core.speculation.Speculator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gossips the planner's lessons to the other coordinators, and saves those in memory to a file. */
public final class Lessons implements AutoCloseable {
  record Bytes(byte[] bytes) {}

  record Wanted() {}

  private static final Logger LOG = LoggerFactory.getLogger(Lessons.class);
  private static final PeerTopic<Bytes> GOSSIP = new PeerTopic<>("lessons", Bytes.class);
  private static final PeerQuestion<Wanted, Bytes> ALL =
      new PeerQuestion<>("all-lessons", Wanted.class, Bytes.class);
  private static final long GOSSIP_MILLIS = 250;
  private static final long SAVE_MILLIS = 60_000;
  private static final long ARCHIVE_MILLIS = 5_000;
  private static final long FETCH_MILLIS = 10_000;
  private static final int MAX_QUEUED_GOSSIP = 256;
  private static final double CORES_FOR_GOSSIP = 0.025 * Runtime.getRuntime().availableProcessors();

  /** How far ahead of its share it may run, so that a cold JVM or a burst loses nothing. */
  private static final long SAVED_NANOS = 30_000_000_000L;

  private final Speculator speculator;
  private final LessonHomes homes;
  private final Peers peers;
  private final ClusterClock clock;
  private final Path file;
  private final ScheduledExecutorService thread = Threads.pool("lessons", 1);
  private final Semaphore room = new Semaphore(MAX_QUEUED_GOSSIP);
  private boolean blank = true;
  private boolean unsaved;
  private Set<String> forgotten = Set.of();
  private long paidAtNanos = System.nanoTime();

  public Lessons(
      Speculator speculator, LessonHomes homes, Peers peers, ClusterClock clock, Path file) {
    this.speculator = speculator;
    speculator.reportFailuresTo(
        (workflow, bug) ->
            LOG.error(
                "{} goes on without guesses, after a bug in its planner.", workflow.key(), bug));
    this.homes = homes;
    this.peers = peers;
    this.clock = clock;
    this.file = file;
  }

  public void start() {
    thread.execute(guarded(this::load));
    peers.listen(GOSSIP, (_, gossip) -> absorb(gossip));
    peers.answer(
        ALL, _ -> CompletableFuture.supplyAsync(() -> new Bytes(speculator.save()), thread));
    peers.answer(
        LessonHomes.QUESTION,
        wanted ->
            CompletableFuture.supplyAsync(
                () -> new LessonHomes.Known(speculator.save(wanted.namespace(), wanted.runbook())),
                thread));
    homes.deliverTo(saved -> thread.execute(guarded(() -> speculator.load(saved))));
    thread.scheduleWithFixedDelay(guarded(this::tidy), 0, ARCHIVE_MILLIS, MILLISECONDS);
    thread.scheduleWithFixedDelay(guarded(this::gossip), 0, GOSSIP_MILLIS, MILLISECONDS);
    thread.scheduleWithFixedDelay(guarded(this::save), SAVE_MILLIS, SAVE_MILLIS, MILLISECONDS);
  }

  @Override
  public void close() {
    thread.execute(guarded(this::save));
    thread.close();
  }

  private void load() throws IOException {
    Bytes saved = ChecksummedFile.read(file, Bytes.class);
    if (saved != null) {
      speculator.load(saved.bytes());
      blank = false;
    }
  }

  private void save() throws IOException {
    if (unsaved) {
      ChecksummedFile.write(file, new Bytes(speculator.save()));
      unsaved = false;
    }
  }

  @SuppressWarnings("ReferenceEquality") // The catalog replaces the set whenever it grows.
  private void tidy() {
    Set<String> deleted = homes.deletedNamespaces();
    if (deleted != forgotten) {
      speculator.forget(deleted::contains);
      deleted.stream().filter(name -> !forgotten.contains(name)).forEach(homes::erase);
      unsaved |= !deleted.isEmpty();
      forgotten = deleted;
    }
    speculator.archiveIdle();
  }

  private void gossip() {
    speculator.shareGossipAmong(peers.live().size());
    byte[] news = speculator.gossip();
    if (news != null) {
      unsaved = true;
      peers.broadcast(GOSSIP, new Bytes(news));
    }
    if (blank) {
      peers.live().stream().filter(id -> !id.equals(peers.self())).findAny().ifPresent(this::fetch);
    }
  }

  /** A new or wiped node starts from what a peer has learned. */
  private void fetch(String peer) {
    blank = false;
    peers
        .ask(peer, ALL, new Wanted(), FETCH_MILLIS)
        .thenAcceptAsync(all -> speculator.load(all.bytes()), thread);
  }

  private void absorb(Bytes gossip) {
    if (clock.isAgreed() && room.tryAcquire()) {
      thread.execute(
          guarded(
              () -> {
                room.release();
                learnIfAffordable(gossip);
              }));
    }
  }

  /** Gossip grows with the whole cluster's load, and must not take this node's CPU with it. */
  private void learnIfAffordable(Bytes gossip) {
    long began = System.nanoTime();
    if (paidAtNanos - began < SAVED_NANOS) {
      unsaved = true;
      speculator.absorb(gossip.bytes(), clock.now());
      long owed = (long) ((System.nanoTime() - began) / CORES_FOR_GOSSIP);
      paidAtNanos = began + Math.max(0, paidAtNanos - began) + owed;
    }
  }

  private interface Job {
    void run() throws IOException;
  }

  private static Runnable guarded(Job job) {
    return () -> {
      try {
        job.run();
      } catch (IOException | RuntimeException e) {
        // Only the kind of a failure is logged, since a parser's message may quote a guessed value.
        LOG.warn(
            "Lessons were lost ({}). Guesses may be worse for a while.", e.getClass().getName());
      }
    };
  }
}
