package dev.forkline.core.worker;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Some of {@code count} shards. Each stands for its heirs and its forebear too, so two ends need
 * not have heard of the same growths.
 */
@Since(Formats.SIXTH)
public record ShardSet(int count, List<Integer> shards) {
  public static final ShardSet NONE = new ShardSet(1, List.of());

  public static ShardSet of(int count, IntPredicate included) {
    return new ShardSet(count, IntStream.range(0, count).filter(included).boxed().toList());
  }

  /** Whether any of these has a workflow in common with that one of {@code among}. */
  public boolean meets(int shard, int among) {
    int fewer = Math.min(count, among);
    return shards.stream().anyMatch(own -> own % fewer == shard % fewer);
  }

  public ShardSet among(int other) {
    return other == count ? this : of(other, shard -> meets(shard, other));
  }
}
