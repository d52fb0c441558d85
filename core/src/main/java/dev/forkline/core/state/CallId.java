package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import org.jspecify.annotations.Nullable;

/** Names one attempt at one call. A term has one leader, so no two attempts share a name. */
public record CallId(
    int shard, long term, long number, @Since(Formats.FOURTH) @Nullable Seal seal) {
  /**
   * Shows any leader of its shard that this call was ordered from a worker, since reads are in no
   * log. Only coordinators can make one.
   *
   * @param subject binds it to its read's version, or to its write
   * @param place binds a read to its tool, at which it counts after its version is forgotten
   */
  @Since(Formats.FOURTH)
  public record Seal(long subject, long place) {}

  public CallId(int shard, long term, long number) {
    this(shard, term, number, null);
  }

  public CallId sealed(long subject, long place) {
    return new CallId(shard, term, number, new Seal(subject, place));
  }
}
