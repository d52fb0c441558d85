package dev.forkline.coordinator.metadata;

import dev.forkline.coordinator.catalog.VolumeIndex;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's standing question to the metadata leader. It acknowledges the version that the node
 * holds, and is answered when there is a newer one or a longer lease.
 *
 * @param founding from a founder that has no copy yet, in case the group is still empty
 * @param lineage the copy's {@link Metadata#lineage}
 */
record Sync(
    String coordinator,
    long version,
    @Nullable Metadata founding,
    @Since(Formats.THIRD) @Nullable String lineage) {
  static final PeerQuestion<Sync, Answer> QUESTION =
      new PeerQuestion<>("sync", Sync.class, Answer.class);

  /** Outlasts an election, yet bounds how long a change waits for a node that has just died. */
  static final long LEASE_MILLIS = 4_000;

  static final long RENEW_MILLIS = 500;

  /**
   * The updates after the version that was asked about.
   *
   * @param leaseMillis counted from when the question was sent. Until then, no change that this
   *     node lacks will be answered.
   * @param outline the namespaces of an {@link Update.Whole} that has been sent without them
   */
  record Answer(
      List<Update> updates,
      long leaseMillis,
      @Since(Formats.SECOND) @Nullable VolumeIndex outline) {}
}
