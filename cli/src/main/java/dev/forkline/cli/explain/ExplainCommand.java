package dev.forkline.cli.explain;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.forkline.cli.definition.DefinitionFiles;
import dev.forkline.cli.definition.StoredDefinitions;
import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.client.Cluster;
import dev.forkline.core.explain.Explanation;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.model.Runbook;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "explain",
    description = {
      "Show a runbook's dependencies, its critical path, and what keeps it from going faster.",
      "A cluster adds what it has learned. With files, one is asked only if an option names it."
    },
    footer = "%nExample: forkline explain error-triage examples/tools examples/runbooks")
public final class ExplainCommand extends NamespaceCommand {
  @Parameters(index = "0", paramLabel = "RUNBOOK", description = "The runbook's name.")
  String runbook;

  @Parameters(
      index = "1..*",
      paramLabel = "FILE",
      description = "Files or directories that define it and its tools. Default: the cluster's.")
  List<Path> paths = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!Names.NAME.matcher(runbook).matches()) {
      throw terminal.misuse("Give the runbook's name first, and then any files.");
    }
    return paths.isEmpty() || connection.isGiven()
        ? super.call()
        : explain(DefinitionFiles.program(paths, runbook), MissingNode.getInstance());
  }

  @Override
  protected int run(Cluster cluster) throws IOException, InterruptedException {
    Program program = paths.isEmpty() ? applied(cluster) : DefinitionFiles.program(paths, runbook);
    return explain(program, cluster.send(route("statistics")));
  }

  private Program applied(Cluster cluster) throws InterruptedException {
    Json source = document(cluster, "runbooks", runbook);
    var tools = new HashMap<String, Json>();
    for (String name : Runbook.of(source).tools()) {
      tools.put(name, document(cluster, "tools", name));
    }
    return Program.of(source, tools);
  }

  private Json document(Cluster cluster, String kind, String name) throws InterruptedException {
    return StoredDefinitions.sourceIn(cluster.send(route(kind, name)));
  }

  private int explain(Program program, JsonNode statistics) {
    var explanation = Explanation.of(program, statistics);
    return show(
        new ObjectMapper().valueToTree(explanation),
        () -> ExplanationPrinter.print(explanation, terminal));
  }
}
