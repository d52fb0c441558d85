package dev.forkline.api;

import dev.forkline.coordinator.process.Halt;
import dev.forkline.transport.config.LogFile;
import dev.forkline.transport.config.NodeConfig;
import dev.forkline.transport.stall.StallWatchdog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.Security;

/** The process of one coordinator. */
public final class CoordinatorMain {
  private CoordinatorMain() {}

  /**
   * Takes the path of a config file. Exits with 2 if that is wrong, and 1 if the node cannot start.
   */
  public static void main(String[] args) throws InterruptedException {
    Halt.onLostThreads();
    LogFile.keepBounded();
    try {
      if (args.length != 1) {
        throw new IllegalArgumentException("Give the path of a coordinator's config file.");
      }
      run(NodeConfig.read(Path.of(args[0])));
    } catch (IllegalArgumentException | IOException | UncheckedIOException e) {
      System.err.println(e.getMessage());
      System.exit(e instanceof IllegalArgumentException ? 2 : 1);
    }
  }

  /** Runs the node until the process is told to stop. It never returns normally. */
  public static void run(NodeConfig config) throws IOException, InterruptedException {
    // A pod comes back under its name at another address, which the JVM would miss for 30 s.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    ApiNode node = ApiNode.start(config);
    StallWatchdog.start();
    Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
    Thread.currentThread().join();
  }
}
