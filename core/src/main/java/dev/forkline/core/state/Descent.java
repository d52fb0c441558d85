package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a shard owns since the cluster last grew, and whose calls it may have taken over.
 *
 * @param forebears the shards that it was split from. Its own terms are later than theirs.
 */
@Since(Formats.FOURTH)
public record Descent(int shard, int shards, List<Forebear> forebears) {
  /** A shard that ran this one's workflows in its terms up to {@code lastTerm}. */
  @Since(Formats.FOURTH)
  public record Forebear(int shard, long lastTerm) {}

  public boolean owns(WorkflowKey key) {
    return key.shard(shards) == shard;
  }

  /** Whether a forebear made this call, which may so be for one of this shard's workflows. */
  public boolean mayInherit(CallId call) {
    for (Forebear forebear : forebears) {
      if (forebear.shard() == call.shard() && call.term() <= forebear.lastTerm()) {
        return true;
      }
    }
    return false;
  }

  /** This shard's, once there are more. */
  public Descent among(int more) {
    return new Descent(shard, more, forebears);
  }

  /** That of a shard which is split from this one in {@code term}. */
  public Descent ofChild(int child, int more, long term) {
    var parent = new Forebear(shard, term);
    return new Descent(child, more, Stream.concat(forebears.stream(), Stream.of(parent)).toList());
  }
}
