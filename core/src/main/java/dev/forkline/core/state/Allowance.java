package dev.forkline.core.state;

import java.util.List;

/**
 * The most that the leader of one term can have open at tools with a {@code max_concurrency}. Reads
 * are not logged one by one, so this is all that is known of the calls of a worker that is away.
 *
 * @param workers the only ones that can have such a call
 * @param until no such call leaves a worker after this
 */
public record Allowance(long term, List<WorkerId> workers, List<Calls> tools, long until) {
  /** At most {@code count} calls to one tool. */
  public record Calls(
      String namespace, String tool, int maxConcurrency, long timeoutMillis, int count) {}
}
