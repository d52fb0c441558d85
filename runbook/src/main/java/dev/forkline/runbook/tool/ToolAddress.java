package dev.forkline.runbook.tool;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Json;
import java.net.URI;
import java.util.Arrays;

/**
 * Where a tool's calls go, whatever the tool is called and whoever defined it.
 *
 * @param server the host and port, as in {@code prometheus:9090}, after the tool's pool if it has
 *     one
 * @param path a digest of the rest, which is equal for tools that call the same thing there
 */
public record ToolAddress(String server, String path) {
  /** Two namespaces may have pools of one name, and servers at one address in them. */
  public static ToolAddress of(String namespace, Tool tool) {
    ToolAddress within = of(tool);
    return tool.pool() == null
        ? within
        : new ToolAddress(namespace + "/" + within.server, within.path);
  }

  /** As its own namespace knows it. */
  public static ToolAddress of(Tool tool) {
    URI url = tool.url();
    Destination to = Destination.of(url);
    var added = tool.endpoint().path();
    String rest =
        Arrays.asList(url.getRawPath(), added == null ? null : added.pieces(), tool.mcpTool())
            .toString();
    String pool = tool.pool() == null ? "" : tool.pool() + "/";
    String server = tool.command() != null ? tool.command() : to.authorityHost() + ":" + to.port();
    return new ToolAddress(pool + server, Json.of(TextNode.valueOf(rest)).digest());
  }
}
