package dev.forkline.worker.call;

import dev.forkline.runbook.Destination;
import dev.forkline.runbook.Tool;
import dev.forkline.transport.config.PoolConfig;
import org.jspecify.annotations.Nullable;

/**
 * What the machine's owner lets this worker call, whatever a coordinator orders.
 *
 * @param pool null for one of the cluster's own workers
 */
public record OwnersRules(@Nullable PoolConfig pool) {
  /** Why the tool must not be called, or null if it may. */
  @Nullable String objection(Tool tool) {
    if ((pool == null) != (tool.pool() == null)) {
      return "this worker is not one of those that call " + tool;
    }
    if (pool != null) {
      for (Destination to : tool.endpoint().destinations()) {
        if (pool.allow().stream().noneMatch(hosts -> hosts.matches(to.host(), to.port()))) {
          return "%s would call %s, which is not under \"allow\" in the config of its pool's worker"
              .formatted(tool, to);
        }
      }
    }
    return null;
  }
}
