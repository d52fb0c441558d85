package dev.forkline.cli.access;

import dev.forkline.client.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "audit", description = "Show who changed definitions, tokens and controls.")
public final class AuditCommand extends ScopedCommand {
  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Up to 1000. Default: ${DEFAULT-VALUE}.")
  int limit = 50;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    return showList(
        cluster.send(scoped("audit").with("limit", limit)),
        "entries",
        "at",
        "by",
        "namespace",
        "action");
  }
}
