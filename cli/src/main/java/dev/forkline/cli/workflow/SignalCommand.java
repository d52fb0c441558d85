package dev.forkline.cli.workflow;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.remote.CommandInputs;
import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.client.Cluster;
import dev.forkline.runbook.file.Documents;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "signal", description = "Send the signal that a step waits for, or will.")
public final class SignalCommand extends NamespaceCommand {
  @Parameters(index = "0", paramLabel = "ID", description = "The workflow.")
  String id;

  @Parameters(index = "1", paramLabel = "STEP", description = "Its signal step.")
  String step;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "JSON",
      description = "The step's output. Default: null.")
  @Nullable String text;

  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      description = "Read that from a file, or - for standard input.")
  @Nullable Path file;

  @Override
  protected int run(Cluster cluster) throws IOException, InterruptedException {
    if (file != null && text != null) {
      throw new IllegalArgumentException("Give the JSON or --file, and not both.");
    }
    JsonNode body =
        file != null
            ? Documents.readInput(CommandInputs.read(file)).tree()
            : CommandInputs.json("The signal", text == null ? "null" : text);
    cluster.workflows(namespace).signal(id, step, body);
    return show(object(), () -> terminal.line("Step " + step + " has its signal."));
  }
}
