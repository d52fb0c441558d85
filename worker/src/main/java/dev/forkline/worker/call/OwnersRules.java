package dev.forkline.worker.call;

import dev.forkline.runbook.lint.PoolSecrets;
import dev.forkline.runbook.tool.Destination;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.transport.config.CommandConfig;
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
    if (pool != null && tool.command() != null) {
      return objection(tool, pool.commands().get(tool.command()));
    }
    if (pool != null) {
      for (Destination to : tool.endpoint().destinations()) {
        if (pool.allow().stream().noneMatch(hosts -> hosts.matches(to.host(), to.port()))) {
          return "%s would call %s, which is not under \"allow\" in the config of its pool's worker"
              .formatted(tool, to);
        }
      }
    }
    return PoolSecrets.misusedBy(tool).stream()
        .map(mistake -> "in %s, %s %s".formatted(tool, mistake.cause(), mistake.fix()))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable String objection(Tool tool, @Nullable CommandConfig command) {
    String why = null;
    if (command == null) {
      why = "is unknown";
    } else if (command.writes() && tool.effect() != ToolEffect.WRITE) {
      why = "is marked as a write, and " + tool + " is a read";
    } else if (command.mcpTools() == null) {
      why = tool.mcpTool() == null ? null : "is no MCP server";
    } else if (tool.mcpTool() == null) {
      why = "is an MCP server, so " + tool + " needs mcp: {tool: NAME}";
    } else if (!command.mcpTools().contains(tool.mcpTool())) {
      why = "does not list this tool under \"tools\"";
    }
    return why == null
        ? null
        : "in the config of its pool's worker, command %s %s".formatted(tool.command(), why);
  }
}
