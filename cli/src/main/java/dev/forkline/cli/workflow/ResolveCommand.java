package dev.forkline.cli.workflow;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.cli.remote.Inputs;
import dev.forkline.client.Cluster;
import dev.forkline.client.Workflows;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "resolve",
    description = {
      "Say whether a write in doubt took effect.",
      "Look at the tool first: a wrong answer loses the write, or repeats it."
    })
public final class ResolveCommand extends WorkflowCommand {
  @Parameters(arity = "0..1", paramLabel = "ID", description = "The workflow.")
  @Nullable String id;

  @Option(names = "--applied", description = "It took effect. Commit it.")
  boolean applied;

  @Option(
      names = "--output",
      paramLabel = "JSON",
      description =
          "With --applied: the tool's reply. Default: null, unless the runbook reads its fields.")
  @Nullable String output;

  @Option(names = "--not-applied", description = "It took no effect. Send it again.")
  boolean notApplied;

  @Option(
      names = "--force",
      description = "With --not-applied: even if its worker might still send it.")
  boolean force;

  @Option(
      names = "--send-rest",
      description =
          "After a restore: the old cluster made none of its later writes. Send them without asking.")
  boolean sendRest;

  @Option(names = "--step", paramLabel = "STEP", description = "Only if this step is in doubt.")
  @Nullable String step;

  @Option(names = "--attempt", paramLabel = "N", description = "Only if this attempt is in doubt.")
  @Nullable Integer attempt;

  @Mixin Bulk bulk;

  @Option(
      names = "--preview",
      paramLabel = "CODE",
      description = "With --yes: the code of the list that you looked at.")
  @Nullable String preview;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    bulk.check(id, terminal);
    if (applied == notApplied || (applied ? force : output != null)) {
      throw terminal.misuse("Give either --applied [--output JSON] or --not-applied [--force].");
    }
    ObjectNode verdict =
        applied
            ? object()
                .put("outcome", "applied")
                .set("output", Inputs.json("--output", requireNonNullElse(output, "null")))
            : object().put("outcome", "not_applied").put("force", force);
    if (sendRest) {
      verdict.put("send_rest", true);
    }
    return id == null
        ? resolveAll(cluster, verdict)
        : resolve(cluster.workflows(namespace), id, verdict);
  }

  private int resolve(Workflows workflows, String workflow, ObjectNode verdict)
      throws InterruptedException {
    JsonNode state = workflows.get(workflow);
    JsonNode doubt = state.path("in_doubt");
    if (doubt.isMissingNode()) {
      throw new IllegalArgumentException(workflow + " has no write in doubt.");
    }
    String which = requireNonNullElse(step, doubt.path("step").asText());
    int number = requireNonNullElse(attempt, doubt.path("attempt").asInt());
    // A command that is repeated must not settle the next doubt, which nobody has looked into.
    boolean later = state.path("steps").valueStream().anyMatch(done -> done.has("resolved"));
    if ((attempt == null && number > 1) || (step == null && later)) {
      throw new IllegalArgumentException(
          "This may not be the doubt that you looked at. Check with `forkline get`, and add --step %s --attempt %d."
              .formatted(which, number));
    }
    JsonNode given = verdict.path("output");
    boolean lacksFields =
        state
            .at("/next_step/needed_output")
            .valueStream()
            .anyMatch(needed -> given.at(needed.asText()).isMissingNode());
    boolean insists = output != null && given.isNull();
    if (applied && lacksFields && !insists) {
      throw new IllegalArgumentException(
          "The runbook goes on to read this of the write's output: %s. Give it with --output JSON, or give --output null, which may fail the workflow for good."
              .formatted(WorkflowView.neededOutput(state)));
    }
    return showState(
        workflows.resolve(workflow, verdict.put("step", which).put("attempt", number)));
  }

  private int resolveAll(Cluster cluster, ObjectNode verdict) throws InterruptedException {
    if (attempt != null) {
      throw terminal.misuse("--attempt is for one workflow.");
    }
    // A doubt that arose after the preview is one that nobody has looked into.
    if (bulk.confirmed && preview == null) {
      throw terminal.misuse(
          "Run it without --yes first, and give the --preview code that it prints.");
    }
    ObjectNode selection = step == null ? object() : object().put("step", step);
    var result =
        (ObjectNode)
            bulk.send(
                cluster,
                bulk.route("resolve", namespace, namesNamespace(), terminal),
                selection,
                verdict,
                preview);
    String code = Bulk.code(result);
    if (!bulk.confirmed) {
      result.put("code", code);
    }
    return bulk.report(result, json, "resolved", "--yes --preview " + code, terminal);
  }
}
