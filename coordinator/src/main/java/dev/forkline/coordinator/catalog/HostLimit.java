package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.tool.Destination;
import dev.forkline.runbook.tool.HostPattern;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The only hosts that a namespace's tools may call, and so send its secrets to. There is no limit
 * by default, since only an operator knows the hosts. Set one where a namespace's admins are not
 * trusted with the workers' network. See journal/reaching-tools.md.
 *
 * @param allow each as {@link HostPattern} reads it
 */
@Since(Formats.SECOND)
public record HostLimit(List<String> allow) {
  public static final int MAX_PATTERNS = 200;

  /** Why this tool may not be called, or null if it may. A pool's workers have their own list. */
  public @Nullable String objection(Tool tool) {
    if (tool.pool() != null) {
      return null;
    }
    List<HostPattern> patterns =
        allow.stream().map(HostPattern::parse).filter(Objects::nonNull).toList();
    for (Destination to : tool.endpoint().destinations()) {
      if (patterns.stream().noneMatch(pattern -> pattern.matches(to.host(), to.port()))) {
        return "%s would call %s, which an admin of the cluster has not allowed for this namespace"
            .formatted(tool, to);
      }
    }
    return null;
  }
}
