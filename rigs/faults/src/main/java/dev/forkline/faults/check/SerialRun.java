package dev.forkline.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.WorkflowIds;
import dev.forkline.faults.workload.Step;
import dev.forkline.faults.workload.ToolStep;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs a workflow's runbook one step at a time, on the outputs that were committed. */
final class SerialRun {
  private final History history;
  private final Cohort cohort;
  private final List<Turn> turns = new ArrayList<>();
  private final int inherited;
  private final int edition;

  SerialRun(History history, Cohort cohort) {
    this.history = history;
    this.cohort = cohort;
    this.inherited =
        WorkflowIds.isResumed(history.id())
            ? cohort
                .history(WorkflowIds.original(history.id()))
                .map(
                    parent ->
                        Math.max(0, parent.steps().size() - (parent.missedDeadline() ? 0 : 1)))
                .orElse(0)
            : 0;
    // A resumed workflow keeps the version too, which shows in the steps that it inherits.
    this.edition = history.edition().orElse(0);
    JsonNode entries = history.steps();
    var outputs = new HashMap<String, JsonNode>();
    long came = 0;
    for (Step step : history.runbook().steps()) {
      Turn turn = take(step, entries.path(turns.size()), outputs, came);
      turns.add(turn);
      if (!turn.committed() || turn.endsWorkflow()) {
        break;
      }
      outputs.put(step.id(), turn.entry().path("output"));
      came = Math.max(came, turn.finished());
    }
  }

  /** The committed steps, and the next one if the serial run would go on. */
  List<Turn> turns() {
    return turns;
  }

  /** How many steps came from the workflow that this one resumes. */
  int inherited() {
    return inherited;
  }

  /** The turns that this workflow took itself. */
  List<Turn> own() {
    return turns.subList(Math.min(inherited, turns.size()), turns.size());
  }

  List<Turn> ownBefore(Turn turn) {
    return own().stream().filter(earlier -> earlier.index() < turn.index()).toList();
  }

  Optional<Turn> turnOf(String step) {
    return own().stream().filter(turn -> turn.step().id().equals(step)).findFirst();
  }

  private Turn take(Step step, JsonNode entry, Map<String, JsonNode> outputs, long came) {
    return switch (step) {
      case Step.Wait wait -> withoutCalls(step, entry, came, came + Clock.micros(wait.duration()));
      case Step.Approval _ -> withoutCalls(step, entry, came, firstApproval().orElse(came));
      case ToolStep call -> {
        JsonNode source = outputs.getOrDefault(call.source(), NullNode.instance);
        List<JsonNode> arguments =
            call.runs(source)
                ? call.arguments(history.submission().path("input"), source)
                : List.of();
        if (history.runbook().isRevised()) {
          arguments.forEach(args -> ((ObjectNode) args).put("edition", edition));
        }
        List<Call> used = used(call, entry);
        yield new Turn(
            turns.size(), step, entry, arguments, used, came, finished(call, entry, used));
      }
    };
  }

  private Turn withoutCalls(Step step, JsonNode entry, long came, long finished) {
    return new Turn(turns.size(), step, entry, List.of(), List.of(), came, finished);
  }

  private OptionalLong firstApproval() {
    return history.asked(Ask.APPROVE).stream()
        .filter(Exchange::mayHaveActed)
        .mapToLong(Exchange::asked)
        .min();
  }

  private List<Call> used(ToolStep step, JsonNode entry) {
    List<Call> calls =
        entry.path("shared").asBoolean()
            ? cohort.callsOfSharedTool()
            : cohort.calls(entry.path("shared_from").asText(history.id()), step.id());
    if (!step.has(ToolStep.Trait.FOR_EACH)) {
      return source(calls, entry.path("args"), entry.path("output")).toList();
    }
    return IntStream.range(0, entry.path("output").size())
        .boxed()
        .flatMap(
            item -> source(calls, entry.path("args").path(item), entry.path("output").path(item)))
        .toList();
  }

  // A resend to a tool that deduplicates gets the same reply, so the first of them is taken.
  private static Stream<Call> source(List<Call> calls, JsonNode args, JsonNode output) {
    return calls.stream()
        .filter(call -> call.succeeded() && call.reply().equals(output) && call.args().equals(args))
        .min(Comparator.comparingLong(Call::replied))
        .stream();
  }

  private long finished(ToolStep step, JsonNode entry, List<Call> used) {
    var replied = used.stream().mapToLong(Call::replied).max();
    var resolved =
        cohort
            .resolves(entry.path("shared_from").asText(history.id()), step.id(), "applied")
            .stream()
            .mapToLong(Exchange::asked);
    return LongStream.concat(replied.stream(), resolved).min().orElse(0);
  }
}
