package dev.forkline.cli.access;

import dev.forkline.cli.remote.CommandInputs;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "audit", description = "Show who approved, cancelled, started or changed what.")
public final class AuditCommand extends ScopedCommand {
  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Up to 1000. Default: ${DEFAULT-VALUE}.")
  int limit = 50;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Only since 2h ago, say, or since 2027-01-04T03:00:00Z.")
  @Nullable String since;

  @Option(names = "--by", paramLabel = "NAME", description = "Only what this person or token did.")
  @Nullable String by;

  @Option(names = "--all", description = "Every entry, fetched --limit at a time.")
  boolean all;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    Request request =
        scoped("audit")
            .with("limit", limit)
            .with("since", since == null ? null : CommandInputs.moment(since))
            .with("by", by);
    return showList(
        all ? cluster.sendForAll(request, "entries") : cluster.send(request),
        "entries",
        "at",
        "by",
        "namespace",
        "action",
        "target");
  }
}
