package dev.forkline.coordinator.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.shard.Shards;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.history.StoredValues;
import dev.forkline.core.state.ValuePiece;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a piece of a committed value: from this node's replica if that has it, and else from the
 * shard's leader. A leader has already decided to show the value, and it never changes, so this
 * needs no round of the log, and goes on through a change of leader.
 */
public final class PieceFinder {
  /** {@code bytes} is null if the store lacks the piece. */
  @Since(Formats.SECOND)
  record PieceBytes(byte @Nullable [] bytes) {}

  private static final PeerQuestion<ValuePiece, PieceBytes> PIECE =
      new PeerQuestion<>("value", ValuePiece.class, PieceBytes.class);

  private final Peers peers;
  private final MetadataCopy metadata;
  private final Shards shards;

  public PieceFinder(Peers peers, MetadataCopy metadata, Shards shards) {
    this.peers = peers;
    this.metadata = metadata;
    this.shards = shards;
    peers.answer(PIECE, this::readAsLeader);
  }

  public CompletableFuture<byte[]> find(ValuePiece piece, long patienceMillis) {
    return read(piece)
        .exceptionally(noReplica -> new PieceBytes(null))
        .thenCompose(
            own ->
                own.bytes() != null
                    ? completedFuture(own)
                    : peers.askLeader(shardOf(piece), PIECE, () -> piece, 0, patienceMillis))
        .thenCompose(
            text ->
                text.bytes() != null
                    ? completedFuture(text.bytes())
                    : failedFuture(new UnavailableException("Its history has just been dropped.")));
  }

  /** Only a leader is sure to have applied all that has been shown. */
  private CompletableFuture<PieceBytes> readAsLeader(ValuePiece piece) {
    if (!peers.self().equals(peers.leader(shardOf(piece)))) {
      throw new UnavailableException("Its leader has just changed.");
    }
    return read(piece);
  }

  private CompletableFuture<PieceBytes> read(ValuePiece piece) {
    return shards.read(
        shardOf(piece),
        piece.key().namespace(),
        store -> new PieceBytes(StoredValues.piece(store, piece)));
  }

  private int shardOf(ValuePiece piece) {
    return piece.key().shard(metadata.requireTopology().shards());
  }
}
