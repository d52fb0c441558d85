package dev.forkline.cli.workflow;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.client.Workflows;

/** A command whose result is a workflow's state. */
abstract class WorkflowCommand extends NamespaceCommand {
  final int showState(JsonNode state) {
    return show(state, () -> new WorkflowPrinter(terminal).show(state));
  }

  /** Shows steps as they commit, until the workflow ends or needs a person. */
  final int follow(Workflows workflows, String id) throws InterruptedException {
    var view = new WorkflowPrinter(terminal);
    JsonNode last =
        workflows.watch(
            id,
            state -> {
              if (!json) {
                view.show(state);
              }
              return !WorkflowPrinter.needsPerson(state);
            });
    show(last, () -> {});
    return WorkflowPrinter.exitCode(last);
  }
}
