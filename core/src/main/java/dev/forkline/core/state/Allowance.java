package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The most that the leader of one term can have open at tools with a {@code max_concurrency}. Reads
 * are not logged one by one, so this is all that is known of the calls of a worker that is away.
 *
 * @param workers the only ones that can have such a call
 * @param until no such call leaves a worker after this
 */
public record Allowance(long term, List<WorkerId> workers, List<Calls> tools, long until) {
  /**
   * At most {@code count} calls to one tool.
   *
   * @param pools the only ones whose workers can have any; null for none
   */
  public record Calls(
      String namespace,
      String tool,
      int maxConcurrency,
      long timeoutMillis,
      int count,
      @Since(Formats.FOURTH) @Nullable List<String> pools) {
    public Calls(String namespace, String tool, int maxConcurrency, long timeoutMillis, int count) {
      this(namespace, tool, maxConcurrency, timeoutMillis, count, null);
    }

    public boolean mayBeAt(WorkerId worker) {
      PoolId pool = worker.pool();
      return pool == null
          || (pools != null && pool.namespace().equals(namespace) && pools.contains(pool.name()));
    }
  }
}
