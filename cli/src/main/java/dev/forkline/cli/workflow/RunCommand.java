package dev.forkline.cli.workflow;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.cli.remote.CommandInputs;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.client.Workflows;
import dev.forkline.core.state.Priority;
import dev.forkline.runbook.file.Documents;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "run",
    description = {
      "Start a workflow, and show its steps as they commit.",
      "It returns when the workflow ends or needs a person. Ctrl-C leaves the workflow running."
    },
    footer = "%nExample: forkline run checkout-errors service=checkout minutes:=15")
public final class RunCommand extends WorkflowCommand {
  enum Mode {
    SPECULATIVE,
    PARALLEL,
    SERIAL
  }

  @Parameters(index = "0", paramLabel = "RUNBOOK", description = "The runbook's name.")
  String runbook;

  @Parameters(
      index = "1..*",
      paramLabel = "KEY=VALUE",
      description = "An input field: KEY=TEXT, or KEY:=JSON for a number, a list and so on.")
  List<String> fields = List.of();

  @Option(names = "--input", paramLabel = "JSON", description = "The input, which fields add to.")
  @Nullable String inputText;

  @Option(
      names = {"-f", "--input-file"},
      paramLabel = "FILE",
      description = "The same from a YAML or JSON file, or - for standard input.")
  @Nullable Path inputFile;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Running the same id again starts nothing new. Default: a fresh id.")
  @Nullable String id;

  @Option(
      names = "--mode",
      paramLabel = "MODE",
      description = "speculative (the default), parallel or serial.")
  Mode mode = Mode.SPECULATIVE;

  @Option(
      names = "--priority",
      paramLabel = "PRIORITY",
      description = "high, normal (the default) or low.")
  Priority priority = Priority.NORMAL;

  @Option(
      names = {"-l", "--label"},
      paramLabel = "NAME=VALUE",
      description = "A label to find it by, beside the runbook's.")
  List<String> labels = List.of();

  @Option(
      names = "--version",
      paramLabel = "N",
      description = "Of the runbook. Only an admin may name another than the latest.")
  @Nullable Integer version;

  @Option(names = "--dry-run", description = "Make the reads, and stop at the first write.")
  boolean dryRun;

  @Option(
      names = {"-d", "--detach"},
      description = "Print the id once the workflow has started.")
  boolean detach;

  @Option(
      names = "--prepare",
      description =
          "Only start its first reads, and print the id. Run it with that --id within a minute.")
  boolean prepare;

  @Override
  protected int run(Cluster cluster) throws IOException, InterruptedException {
    ObjectNode submission =
        object().put("runbook", runbook).put("mode", mode.name().toLowerCase(Locale.ROOT));
    submission.set("input", input());
    if (priority != Priority.NORMAL) {
      submission.put("priority", priority.name().toLowerCase(Locale.ROOT));
    }
    if (dryRun) {
      submission.put("dry_run", true);
    }
    if (!labels.isEmpty()) {
      submission.set("labels", CommandInputs.labels(labels));
    }
    if (version != null) {
      submission.put("version", version);
    }
    String workflow =
        id != null
            ? id
            : runbook + "-" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    Workflows workflows = cluster.workflows(namespace);
    if (prepare) {
      workflows.prepare(workflow, submission);
      return show(object().put("id", workflow), () -> terminal.line(workflow));
    }
    try {
      JsonNode state = workflows.submit(workflow, submission);
      return detach ? show(state, () -> terminal.line(workflow)) : follow(workflows, workflow);
    } catch (ForklineException.Unavailable e) {
      terminal.note("It may have started. To try again without a second run, add --id " + workflow);
      throw e;
    }
  }

  private JsonNode input() throws IOException {
    if (inputText != null && inputFile != null) {
      throw terminal.misuse("Give --input or --input-file, not both.");
    }
    JsonNode base =
        inputFile != null
            ? Documents.readInput(CommandInputs.read(inputFile)).tree()
            : CommandInputs.json("--input", requireNonNullElse(inputText, "{}"));
    if (fields.isEmpty()) {
      return base;
    }
    if (!(base instanceof ObjectNode given)) {
      throw terminal.misuse("KEY=VALUE can add only to an input that is an object.");
    }
    ObjectNode input = given.deepCopy();
    for (String field : fields) {
      String[] parts = field.split("=", 2);
      if (parts.length < 2 || parts[0].matches(":?")) {
        throw terminal.misuse("\"" + field + "\" is not KEY=TEXT or KEY:=JSON.");
      }
      if (parts[0].endsWith(":")) {
        String key = parts[0].substring(0, parts[0].length() - 1);
        input.set(key, CommandInputs.json("The value of " + key, parts[1]));
      } else {
        input.put(parts[0], parts[1]);
      }
    }
    return input;
  }
}
