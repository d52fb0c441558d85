package dev.forkline.cli.cluster;

import dev.forkline.cli.remote.ClientCommand;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import dev.forkline.coordinator.process.ChecksummedFile;
import java.io.IOException;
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
      new ZipFile(draft.toFile()).close(); // Its index comes last.
      ChecksummedFile.sync(draft);
      Files.move(draft, file);
      ChecksummedFile.sync(file.resolveSibling("."));
    } finally {
      Files.deleteIfExists(draft);
    }
    long bytes = Files.size(file);
    return show(
        object().put("file", file.toString()).put("bytes", bytes),
        () -> terminal.line("Saved " + bytes + " bytes in " + file));
  }
}
