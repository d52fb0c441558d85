package dev.forkline.cli.workflow;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Cluster;
import dev.forkline.client.Workflows;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "resume",
    description = "Start a failed workflow again at its failed step, under a new id.")
public final class ResumeCommand extends WorkflowCommand {
  @Parameters(paramLabel = "ID", description = "The failed workflow.")
  String id;

  @Option(
      names = {"-d", "--detach"},
      description = "Print the new id once it has started.")
  boolean detach;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    Workflows workflows = cluster.workflows(namespace);
    JsonNode state = workflows.resume(id);
    String resumed = state.path("id").asText();
    return detach ? show(state, () -> terminal.line(resumed)) : follow(workflows, resumed);
  }
}
