package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a shard answers for, by its own log.
 *
 * <pre>
 * a parent:  Serving --> Sealed --> Serving, with the same count or the greater one
 * a child:   Filling --> Filled --> Serving
 *            Filling or Filled --> Spare, or Filling afresh, if its attempt is abandoned
 * </pre>
 */
public sealed interface Remit {

  /** {@code descent} is null if the cluster has never grown. */
  @Since(Formats.FOURTH)
  record Serving(@Nullable Descent descent) implements Remit {
    /** Of a log that holds none. Whether such a shard has begun is for the metadata to say. */
    public static final Serving FIRST = new Serving(null);
  }

  /** It decides, answers and releases nothing until the metadata says how the attempt ended. */
  @Since(Formats.FOURTH)
  record Sealed(long attempt, int shards, @Nullable Descent descent) implements Remit {}

  /** It holds so many consignments of the copy that its parent began in a term. */
  @Since(Formats.FOURTH)
  record Filling(long attempt, long parentsTerm, long consignments) implements Remit {}

  /** It holds all that is to be its own, as its parent had it when that was sealed. */
  @Since(Formats.FOURTH)
  record Filled(long attempt, Descent descent) implements Remit {}

  /** It is empty, and takes nothing of this attempt or an earlier one. */
  @Since(Formats.FOURTH)
  record Spare(long attempt) implements Remit {}

  /**
   * Whether a stored workflow is still this shard's. Those that have left stay until they expire.
   */
  default boolean shows(WorkflowKey key) {
    return !(this instanceof Serving(var descent)) || descent == null || descent.owns(key);
  }

  /** Whether it has all that one who counts so many shards expects. Null is the first count. */
  default boolean servesAmong(@Nullable Integer shards) {
    return this instanceof Serving(var descent)
        && (descent == null || Objects.equals(descent.shards(), shards));
  }
}
