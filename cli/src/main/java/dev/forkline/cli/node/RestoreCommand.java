package dev.forkline.cli.node;

import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Like init, but the new cluster starts with what a backup holds.",
      "It needs a new token, and empty data directories. It holds every write until `forkline release cluster`.",
      "A write that the old cluster may have made then waits, in doubt, for `forkline resolve` or `forkline cancel`.",
      "For a cluster on this machine, use `up --restore`."
    })
public final class RestoreCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "BACKUP", description = "A file from `forkline backup`.")
  Path backup;

  @Parameters(
      index = "1",
      paramLabel = "CONFIG",
      description = "The first coordinator's config file.")
  Path file;

  @Mixin Terminal terminal;

  @Override
  public Integer call() throws IOException {
    Founder.restore(List.of(Founder.readLoneFounder(file)), backup);
    terminal.line("Restored, with every write held. The old cluster may have made some of them.");
    terminal.line(Founder.NEXT);
    terminal.line("Then `forkline release cluster` lets new work through, and repeats no write.");
    terminal.line("`forkline list --status in_doubt` then shows what you must decide.");
    return Exit.OK;
  }
}
