package dev.forkline.cli.workflow;

import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.client.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "watch",
    description = {
      "Show a workflow's steps as they commit, until it ends.",
      "With --json, each change prints the whole state."
    })
public final class WatchCommand extends NamespaceCommand {
  @Parameters(paramLabel = "ID", description = "The workflow.")
  String id;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    var view = new WorkflowPrinter(terminal);
    return WorkflowPrinter.exitCode(
        cluster
            .workflows(namespace)
            .watch(
                id,
                state -> {
                  show(state, () -> view.show(state));
                  return true;
                }));
  }
}
