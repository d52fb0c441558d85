package dev.forkline.bench.tools;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code forkline bench tools}, which is also the main class of a {@link ToolProcess}. */
@Command(
    name = "tools",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = {
      "Serves simulated tools until stopped, and prints their address for `bench --tools`.",
      "It asks for no token, so keep it on a network that you trust."
    })
public final class ToolsCommand implements Callable<Integer> {
  @Option(names = "--host", description = "The address to listen on.")
  String host = "127.0.0.1";

  @Option(names = "--port", description = "The port; 0 takes a free one.")
  int port;

  @Option(
      names = "--processes",
      description = "So many servers, on consecutive ports. Each has its own limit of open files.")
  int processes = 1;

  // Ends with standard input, so that even a benchmark that was killed leaves no server behind.
  @Option(names = "--attached", hidden = true)
  boolean attached;

  public static void main(String[] args) {
    System.exit(new CommandLine(new ToolsCommand()).execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (processes > 1) {
      return serveInProcesses();
    }
    try (var server = new ToolServer(host, port)) {
      System.out.println(server.url());
      if (attached) {
        System.in.transferTo(OutputStream.nullOutputStream());
      } else {
        Thread.currentThread().join();
      }
    }
    return 0;
  }

  /** They end with this process, and it ends with the first of them. */
  private int serveInProcesses() throws IOException {
    var exits = new CompletableFuture<?>[processes];
    for (int i = 0; i < processes; i++) {
      var server = ToolProcess.start(host, port == 0 ? 0 : port + i, true);
      System.out.println(server.url());
      exits[i] = server.process().onExit();
    }
    CompletableFuture.anyOf(exits).join();
    return 1;
  }
}
