package dev.forkline.cli.node;

import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.backup.BackupSource;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Like init, but the new cluster starts with what a backup holds.",
      "It needs a new token, and empty data directories. It holds every write until `forkline release cluster`.",
      "The backup's tokens get 503, and that release is refused, until `forkline token keep` or `forkline token drop`.",
      "A write that the old cluster may have made then waits, in doubt, for `forkline resolve` or `forkline cancel`.",
      "For a cluster on this machine, use `up --restore`."
    })
public final class RestoreCommand implements Callable<Integer> {
  private static final Duration ROLL_CALL = Duration.ofSeconds(3);

  @Parameters(
      index = "0",
      paramLabel = "BACKUP",
      description =
          "A file from `forkline backup`, or s3://bucket/prefix for the newest whole backup there. Credentials and any AWS_ENDPOINT_URL come from the environment.")
  String address;

  @Parameters(
      index = "1",
      paramLabel = "CONFIG",
      description = "This machine's coordinator's config file.")
  Path file;

  @Option(
      names = "--with",
      paramLabel = "CONFIG",
      arity = "1..*",
      description =
          "Copies of the other coordinators' config files. Each coordinator then needs room for only its own shards.")
  List<Path> others = List.of();

  @Option(
      names = "--plan",
      paramLabel = "PLAN",
      description = "On each of those others: what the run with --with has printed.")
  @Nullable String planned;

  @Option(
      names = "--before",
      paramLabel = "TIME",
      description =
          "From a bucket: take the newest backup up to this time, such as 2027-01-10T09:00:00Z.")
  @Nullable OffsetDateTime before;

  @Mixin Terminal terminal;

  @Override
  public Integer call() throws IOException {
    if (planned != null && !others.isEmpty()) {
      throw new IllegalArgumentException(
          "Give --with on the first machine, and --plan on the others.");
    }
    NodeConfig config =
        planned == null && others.isEmpty() ? Founder.readLoneFounder(file) : NodeConfig.read(file);
    BackupPlace place = BackupPlace.of(address);
    RestorePlan given = planned == null ? null : RestorePlan.parse(planned);
    BackupSource backup =
        given == null ? place.newest(before, terminal) : place.named(given.inBucket(), terminal);
    RestorePlan plan =
        given == null
            ? RestorePlan.of(config, others.stream().map(NodeConfig::readRemote).toList(), backup)
            : given;
    plan.requireFits(config, backup);
    // That nobody answers is what is hoped for.
    System.setProperty("org.slf4j.simpleLogger.log.dev.forkline.transport", "error");
    Coordinator.requireStopped(config, backup, ROLL_CALL);
    Coordinator.restore(config, plan.founders(), backup, plan.at());
    terminal.line("Restored, with every write held. The old cluster may have made some of them.");
    if (!others.isEmpty()) {
      terminal.line("Before any node starts, run this on each other founder, with its own config:");
      terminal.line(
          "  forkline restore " + place.onAnotherMachine() + " CONFIG --plan " + plan.text());
    }
    terminal.line(Founder.NEXT);
    terminal.line(
        "Revoke any token or grant that was revoked after the backup, and run `forkline token keep`. Or run `forkline token drop`.");
    terminal.line("Then `forkline release cluster` lets new work through.");
    terminal.line(
        "Ids and shared keys that were first used after the backup are free again, so submitting one again repeats its writes.");
    terminal.line("`forkline list --status in_doubt` then shows what you must decide.");
    return Exit.OK;
  }
}
