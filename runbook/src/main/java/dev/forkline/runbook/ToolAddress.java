package dev.forkline.runbook;

import com.fasterxml.jackson.databind.node.TextNode;
import java.net.URI;
import java.util.Arrays;

/**
 * Where a tool's calls go, whatever the tool is called and whoever defined it.
 *
 * @param server the host and port, as in {@code prometheus:9090}
 * @param path a digest of the rest, which is equal for tools that call the same thing there
 */
public record ToolAddress(String server, String path) {
  public static ToolAddress of(Tool tool) {
    URI url = tool.url();
    Destination to = Destination.of(url);
    var added = tool.endpoint().path();
    String rest =
        Arrays.asList(url.getRawPath(), added == null ? null : added.pieces(), tool.mcpTool())
            .toString();
    return new ToolAddress(
        to.authorityHost() + ":" + to.port(), Json.of(TextNode.valueOf(rest)).digest());
  }
}
