package dev.forkline.coordinator.backup;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.clock.Jumps;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.peers.LinkedFutures;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.core.codec.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All that one backup holds: a checkpoint at every shard's leader, and the metadata. The leaders
 * keep their checkpoints until it is closed.
 *
 * @param at it holds all that was shown before this time on the cluster's clock
 */
record Cut(
    Cut.Request request,
    long at,
    List<Checkpoints.Taken> checkpoints,
    Metadata metadata,
    @Nullable Jumps jumps)
    implements AutoCloseable {
  static final long PATIENCE_MILLIS = 30_000;

  /** Blocks, and throws {@link UnavailableException} if no try succeeds in time. */
  static Cut take(Peers peers, MetadataCopy metadata, ClusterClock clock) {
    long lastTryAt = ClusterClock.monotonicMillis() + PATIENCE_MILLIS;
    Cut cut = null;
    while (cut == null) {
      var request = new Request(peers, UUID.randomUUID().toString());
      try {
        cut = request.cut(metadata, clock, lastTryAt);
      } catch (CompletionException e) {
        throw failed(e);
      } finally {
        if (cut == null) {
          request.tell(true);
        }
      }
    }
    return cut;
  }

  static UnavailableException failed(CompletionException e) {
    return new UnavailableException("The backup failed. " + UnavailableException.reason(e));
  }

  /** The encoded {@link Manifest}. It counts the namespaces as one more file. */
  byte[] manifest(String token) {
    int files = checkpoints.stream().mapToInt(taken -> taken.files().size()).sum();
    return Codec.encode(
        Manifest.of(at, files + 1, token, metadata.withNamespaces(Map.of()), jumps));
  }

  /** Leaders drop a checkpoint that has not been wanted for some minutes. */
  void isStillWanted() {
    request.tell(false);
  }

  @Override
  public void close() {
    request.tell(true);
  }

  /** One try. */
  record Request(Peers peers, String id) {
    /**
     * Takes checkpoints that agree on shared keys. Every shard stops hearing of keys before any is
     * copied, so whatever one copy has heard, the copy of its sender has said. The metadata is
     * copied last, and must not lack a namespace whose workflows a checkpoint may have as open.
     *
     * @return null if it was spoilt, as by a change of leader, and there is time for another try
     */
    private @Nullable Cut cut(MetadataCopy copy, ClusterClock clock, long lastTryAt) {
      // The rehearsal waits for leaders and flushes their stores, so that the pause need not.
      List<Checkpoints.Taken> rehearsed =
          copy.shardCount().ask(PATIENCE_MILLIS, this::rehearse).join();
      // A restore doubts every alert from before this time, so one wrong wall clock must not set
      // it.
      if (!clock.isAgreed()) {
        throw new UnavailableException("This node cannot date a backup. " + clock.whyNotAgreed());
      }
      long at = clock.now();
      Metadata before = requireNonNull(copy.get());
      List<Checkpoints.Taken> checkpoints;
      try {
        askAgain(rehearsed, Checkpoints.PAUSE, BackupPauses.UNUSED_MILLIS);
        checkpoints = askAgain(rehearsed, Checkpoints.TAKE, PATIENCE_MILLIS);
      } catch (CompletionException e) {
        if (ClusterClock.monotonicMillis() >= lastTryAt) {
          throw e;
        }
        return null;
      }
      if (!copy.isCurrent()) {
        throw new UnavailableException("This node cannot be sure that it has the latest catalog.");
      }
      Metadata after = requireNonNull(copy.get());
      if (after.topology().shards() != checkpoints.size()) {
        return null; // The cluster has just grown.
      }
      if (deletions(after) == deletions(before)) {
        return new Cut(this, at, checkpoints, after, clock.jumps());
      }
      if (ClusterClock.monotonicMillis() >= lastTryAt) {
        throw new UnavailableException(
            "The backup failed. Namespaces were deleted during each try.");
      }
      return null;
    }

    /** It only rises, since a deleted name is kept for ever. */
    private static int deletions(Metadata metadata) {
      return metadata.catalog().removalsSoFar().deleted().size();
    }

    private CompletableFuture<List<Checkpoints.Taken>> rehearse(int shards, long millis) {
      return LinkedFutures.all(
          IntStream.range(0, shards)
              .mapToObj(shard -> new Checkpoints.Take(id, shard, shards))
              .map(
                  take ->
                      peers.askLeader(take.shard(), Checkpoints.REHEARSE, () -> take, 0, millis))
              .toList());
    }

    /** Asks the leaders that took these checkpoints, and waits for them all. */
    private <A> List<A> askAgain(
        List<Checkpoints.Taken> rehearsed,
        PeerQuestion<Checkpoints.Take, A> question,
        long millis) {
      var answers = new ArrayList<CompletableFuture<A>>();
      for (Checkpoints.Taken taken : rehearsed) {
        var take = new Checkpoints.Take(id, taken.shard(), rehearsed.size());
        answers.add(peers.ask(taken.coordinator(), question, take, millis));
      }
      return LinkedFutures.all(answers).join();
    }

    private void tell(boolean over) {
      var interest = new Checkpoints.Interest(id, over);
      peers.live().forEach(node -> peers.send(node, Checkpoints.INTEREST, interest));
    }
  }
}
