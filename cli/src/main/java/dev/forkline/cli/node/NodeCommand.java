package dev.forkline.cli.node;

import dev.forkline.cli.terminal.Exit;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Checks a config, and hands bin/forkline the command line that takes over its process. */
@Command(
    name = "node",
    description = {
      "Run one coordinator or worker in the foreground.",
      "SIGTERM drains it. FORKLINE_JAVA_OPTS adds JVM flags, such as -Xmx8g."
    })
public final class NodeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "CONFIG", description = "The node's config file.")
  Path file;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = NodeConfig.read(file);
    String handover = System.getProperty("forkline.handover");
    if (handover == null) {
      throw new IllegalArgumentException("Start a node with bin/forkline, which sets up its JVM.");
    }
    var words = new ArrayList<String>();
    NodeJvm.environment(config.role()).forEach((name, value) -> words.add(name + "=" + value));
    // A link to the file itself is not followed: relative paths in it start where the link is.
    Path place = file.toAbsolutePath().resolveSibling(".").toRealPath().resolve(file.getFileName());
    words.addAll(NodeJvm.command(config.role(), place, List.of()));
    Files.writeString(Path.of(handover), String.join("\0", words) + "\0");
    return Exit.OK;
  }
}
