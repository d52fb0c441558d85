package dev.forkline.cli.workflow;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.client.Cluster;
import dev.forkline.client.Workflows;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "approve", description = "Approve, or refuse, the step that waits for a person.")
public final class ApproveCommand extends WorkflowCommand {
  @Parameters(paramLabel = "ID", description = "The workflow.")
  String id;

  @Option(names = "--step", paramLabel = "STEP", description = "Only if this step is waiting.")
  @Nullable String step;

  @Option(names = "--refuse", description = "Refuse it, which fails the step.")
  boolean refuse;

  @Option(
      names = {"-m", "--comment"},
      paramLabel = "TEXT",
      description = "Recorded with the decision.")
  String comment = "";

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    Workflows workflows = cluster.workflows(namespace);
    return showState(
        workflows.decide(id, step != null ? step : waitingStep(workflows), !refuse, comment));
  }

  private String waitingStep(Workflows workflows) throws InterruptedException {
    JsonNode state = workflows.get(id);
    JsonNode waiting = state.path("waiting");
    if (!waiting.path("for").asText().equals("approval")) {
      throw new IllegalArgumentException(id + " is not waiting for approval.");
    }
    String asking = waiting.path("step").asText();
    // An answer to a question that has been decided, or has timed out, must not approve the next.
    if (state.path("steps").valueStream().anyMatch(ApproveCommand::mayHaveAsked)) {
      throw new IllegalArgumentException(
          "%s may have asked something else before, and now asks: %s\nTo answer that, add --step %s."
              .formatted(id, Terminal.escape(waiting.path("message").asText()), asking));
    }
    return asking;
  }

  /** An approval has no arguments, and no output either if nobody decided. */
  private static boolean mayHaveAsked(JsonNode committed) {
    return !committed.has("args")
        && (committed.path("output").has("approved") || committed.has("error"));
  }
}
