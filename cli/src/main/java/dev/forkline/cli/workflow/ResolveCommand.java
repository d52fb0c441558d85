package dev.forkline.cli.workflow;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.cli.remote.CommandInputs;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.client.Workflows;
import dev.forkline.core.state.WriteId;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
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
      description = "With --applied: the tool's reply. Default: null, unless a runbook reads it.")
  @Nullable String output;

  @Option(names = "--not-applied", description = "It took no effect. Send it again.")
  boolean notApplied;

  @Option(
      names = "--force",
      description =
          "Even if the output does not fit what reads it later, or, with --not-applied, if its worker might still send it.")
  boolean force;

  @Option(
      names = "--new-key",
      description =
          "With --not-applied: send it under a new Idempotency-Key, for a tool that repeats a stored error.")
  boolean newKey;

  @Option(
      names = "--send-rest",
      description =
          "After a restore: the old cluster made none of its later writes. Send them without asking.")
  boolean sendRest;

  @Option(
      names = "--not-undone",
      description =
          "With --all, after a restore: the old cluster undid none of their writes. Without it, those that it may have undone are left out.")
  boolean notUndone;

  @Option(names = "--step", paramLabel = "STEP", description = "Only if this step is in doubt.")
  @Nullable String step;

  @Option(names = "--attempt", paramLabel = "N", description = "Only if this attempt is in doubt.")
  @Nullable Integer attempt;

  @Option(names = "--index", paramLabel = "N", description = "Which item of a step with at_once.")
  @Nullable Integer index;

  @Mixin BulkOptions bulk;

  @Option(
      names = "--preview",
      paramLabel = "CODE",
      description = "With --yes: the code of the list that you looked at.")
  @Nullable String preview;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    bulk.check(id, terminal);
    if (applied == notApplied || (notApplied && output != null) || (applied && newKey)) {
      throw terminal.misuse("Give either --applied [--output JSON] or --not-applied [--new-key].");
    }
    ObjectNode verdict =
        applied
            ? object()
                .put("outcome", "applied")
                .set("output", CommandInputs.json("--output", requireNonNullElse(output, "null")))
            : object().put("outcome", "not_applied");
    verdict.put("force", force);
    if (newKey) {
      verdict.put("new_key", true);
    }
    if (sendRest) {
      verdict.put("send_rest", true);
    }
    return id == null ? resolveAll(cluster, verdict) : resolve(cluster, id, verdict);
  }

  private int resolve(Cluster cluster, String workflow, ObjectNode verdict)
      throws InterruptedException {
    if (notUndone) {
      throw terminal.misuse("--not-undone is for --all.");
    }
    Workflows workflows = cluster.workflows(namespace);
    // A step that has carried on can be resolved even when its workflow's history has gone.
    boolean named = step != null && attempt != null;
    JsonNode state =
        named ? orNothingIfGone(() -> workflows.get(workflow)) : workflows.get(workflow);
    JsonNode doubt = chosenDoubt(state);
    if (doubt.isMissingNode() && !named) {
      throw new IllegalArgumentException(
          workflow
              + " waits for no write in doubt. For a step that has carried on, give --step and --attempt.");
    }
    String which = requireNonNullElse(step, doubt.path("step").asText());
    int number = requireNonNullElse(attempt, doubt.path("attempt").asInt());
    // A command that is late or repeated must not settle a doubt that nobody has looked into.
    if ((attempt == null && number > 1)
        || (step == null && (mayHaveSiblings(doubt, state) || mayHaveWritten(cluster, state)))) {
      throw new IllegalArgumentException(
          "This may not be the doubt that you looked at. Check with `forkline get`, and add --step %s --attempt %d."
              .formatted(which, number));
    }
    if (index != null) {
      verdict.put("index", index);
    }
    try {
      return showState(
          workflows.resolve(workflow, verdict.put("step", which).put("attempt", number)));
    } catch (ForklineException.Refused refused) {
      if (refused.status() == 400 && applied && !force && doubt.has("index") == (index != null)) {
        throw new IllegalArgumentException(
            refused.getMessage() + " The options are --output JSON and --force.", refused);
      }
      if (refused.status() != 410) {
        throw refused;
      }
      return show(
          refused.problem(),
          () -> terminal.line("It is resolved. The workflow's history has been dropped."));
    }
  }

  private JsonNode chosenDoubt(JsonNode state) {
    // Once a workflow has ended, the attempts of its items have different numbers.
    boolean byAttempt = attempt != null && Workflows.hasEnded(state);
    List<JsonNode> fitting =
        state
            .path("doubts")
            .valueStream()
            .filter(it -> step == null || step.equals(it.path("step").asText()))
            .filter(it -> index == null || index == it.path("index").asInt(-1))
            .filter(it -> !byAttempt || Objects.equals(attempt, it.path("attempt").asInt()))
            .toList();
    if (fitting.size() > 1
        || (index == null && !byAttempt && fitting.stream().anyMatch(it -> it.has("index")))) {
      throw new IllegalArgumentException(
          fitting.stream()
              .map(WorkflowPrinter::optionsFor)
              .collect(Collectors.joining("; ", "Say which write you looked at: ", ".")));
    }
    return fitting.isEmpty() ? state.path("in_doubt") : fitting.getFirst();
  }

  /**
   * While a workflow lives, only the doubts of a group name their own tools. One that has ended may
   * have left doubts of which no step tells, unless it has failed: its writes are then among its
   * steps, and without any it has one notice at most.
   */
  private static boolean mayHaveSiblings(JsonNode doubt, JsonNode state) {
    if (!Workflows.hasEnded(state)) {
      return doubt.has("tool");
    }
    return !state.path("status").asText().equals("failed")
        || !doubt.path("step").asText().startsWith(WriteId.NOTICE_PREFIX);
  }

  /** A missing node if it has been deleted. */
  private JsonNode runbook(Cluster cluster, String name) throws InterruptedException {
    return orNothingIfGone(() -> cluster.send(route("runbooks", name))).path("document");
  }

  /** Whether any committed step may have been in doubt: one that is not known to be a read. */
  private boolean mayHaveWritten(Cluster cluster, JsonNode state) throws InterruptedException {
    Set<String> calls =
        state
            .path("steps")
            .valueStream()
            .filter(done -> done.has("args"))
            .map(done -> done.path("id").asText())
            .collect(Collectors.toCollection(HashSet::new));
    if (calls.isEmpty()) {
      return false;
    }
    Set<String> reads =
        cluster
            .send(route("tools"))
            .path("tools")
            .valueStream()
            .filter(tool -> !tool.path("effect").asText().equals("write"))
            .map(tool -> tool.path("name").asText())
            .collect(Collectors.toSet());
    runbook(cluster, state.path("runbook").asText())
        .path("steps")
        .valueStream()
        .filter(defined -> reads.contains(defined.path("tool").asText()))
        .forEach(read -> calls.remove(read.path("id").asText()));
    return !calls.isEmpty()
        || state.path("steps").valueStream().anyMatch(done -> done.has("resolved"));
  }

  private interface Lookup {
    JsonNode get() throws InterruptedException;
  }

  private static JsonNode orNothingIfGone(Lookup lookup) throws InterruptedException {
    try {
      return lookup.get();
    } catch (ForklineException.Refused refused) {
      if (refused.status() != 404 && refused.status() != 410) {
        throw refused;
      }
      return object();
    }
  }

  private int resolveAll(Cluster cluster, ObjectNode verdict) throws InterruptedException {
    if (attempt != null || index != null) {
      throw terminal.misuse("--attempt and --index are for one workflow.");
    }
    // A doubt that arose after the preview is one that nobody has looked into.
    if (bulk.confirmed && preview == null) {
      throw terminal.misuse(
          "Run it without --yes first, and give the --preview code that it prints.");
    }
    ObjectNode selection = step == null ? object() : object().put("step", step);
    if (notUndone) {
      selection.put("not_undone", true);
      verdict.put("not_undone", true);
    }
    var result =
        (ObjectNode)
            bulk.send(
                cluster,
                bulk.route("resolve", namespace, namesNamespace(), terminal),
                selection,
                verdict,
                preview);
    String code = BulkOptions.code(result);
    if (!bulk.confirmed) {
      result.put("code", code);
    }
    return bulk.report(result, json, "resolved", _ -> false, "--yes --preview " + code, terminal);
  }
}
