package dev.forkline.bench.tools;

import io.vertx.core.Vertx;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code forkline bench relay}. */
@Command(
    name = "relay",
    mixinStandardHelpOptions = true,
    description =
        "Stands for `bench tools` servers on a worker's machine until stopped, and prints the"
            + " addresses for `bench --relays`.")
public final class RelayCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "URL", description = "The tool servers.")
  List<URI> servers = new ArrayList<>();

  @Option(
      names = "--port",
      required = true,
      description = "The port on loopback for the first server. The others' follow it.")
  int port;

  @Override
  public Integer call() throws InterruptedException {
    var vertx = Vertx.vertx();
    try {
      for (int i = 0; i < servers.size(); i++) {
        var relay = new Relay(servers.get(i), port + i);
        vertx.deployVerticle(relay).await();
        System.out.println(relay.url());
      }
      Thread.currentThread().join();
    } finally {
      vertx.close();
    }
    return 0;
  }
}
