package dev.forkline.cli.cluster;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.forkline.cli.remote.ClientCommand;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.zip.ZipFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Save a running cluster's state in one file.")
public final class BackupCommand extends ClientCommand {
  @Parameters(paramLabel = "FILE", description = "A new file, which only you will be able to read.")
  Path file;

  @Override
  protected int run(Cluster cluster) throws IOException, InterruptedException {
    if (Files.exists(file)) {
      throw new IOException(file + " exists. Name a new file.");
    }
    // Under its own name, a backup is always whole.
    Path draft = Files.createTempFile(file.resolveSibling("."), ".backup", ".part");
    draft.toFile().deleteOnExit(); // A signal skips the finally.
    try {
      cluster.download(Request.to("cluster", "backup").heldFor(Duration.ofMinutes(2)), draft);
      try (var _ = new ZipFile(draft.toFile()); // Its index comes last.
          var channel = FileChannel.open(draft, WRITE)) {
        channel.force(true);
      }
      Files.move(draft, file);
    } finally {
      Files.deleteIfExists(draft);
    }
    long bytes = Files.size(file);
    return show(
        object().put("file", file.toString()).put("bytes", bytes),
        () -> terminal.line("Saved " + bytes + " bytes in " + file));
  }
}
