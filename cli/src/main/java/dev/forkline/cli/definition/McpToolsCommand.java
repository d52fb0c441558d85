package dev.forkline.cli.definition;

import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.worker.mcp.McpListing;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "mcp-tools",
    description = {
      "Print a tool definition for each tool of an MCP server.",
      "Each is a write until you say otherwise. Edit them, then apply them."
    })
public final class McpToolsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "URL", description = "The server's streamable HTTP endpoint.")
  URI url;

  @Option(
      names = "--header",
      paramLabel = "NAME=VALUE",
      description = "Sent to the server, and left out of the definitions.")
  Map<String, String> headers = Map.of();

  @Option(names = "--ca", paramLabel = "FILE", description = "A private authority, as PEM.")
  @Nullable Path authority;

  @Mixin Terminal terminal;

  @Override
  public Integer call() throws IOException {
    McpListing.definitions(url, headers, authority).lines().forEach(terminal::line);
    return Exit.OK;
  }
}
