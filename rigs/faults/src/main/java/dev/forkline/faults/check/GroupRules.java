package dev.forkline.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.record.WorkflowIds;
import dev.forkline.faults.tools.World;
import dev.forkline.faults.workload.Step;
import dev.forkline.faults.workload.Tool;
import dev.forkline.faults.workload.ToolStep;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Promises 1 and 2, for the runbooks whose writes go side by side. They all read its first step.
 */
record GroupRules(History history, Cohort cohort) {
  /**
   * One write of the serial run.
   *
   * @param batch grows with each set of writes that may leave at once
   * @param after how many steps must be committed first
   * @param entry that of its step
   */
  private record Write(
      ToolStep step, @Nullable Integer index, JsonNode args, int batch, int after, JsonNode entry) {
    List<Call> attemptsIn(History run) {
      return run.calls(step.id()).stream()
          .filter(call -> Objects.equals(World.indexIn(call.args()), index))
          .toList();
    }

    JsonNode reply() {
      return index == null ? entry.path("output") : entry.path("output").path(index);
    }
  }

  void check() {
    if (history.states().stream().anyMatch(state -> state.body().path("doubts").size() > 1)) {
      history.verdict().tally("workflows with several doubts at once");
    }
    history.fullest().filter(Exchange::showsEnd).ifPresent(this::check);
  }

  private void check(Exchange end) {
    history.verdict().tally("workflows " + end.workflowStatus());
    List<Write> writes = writes();
    for (Call call : history.calls()) {
      if (Tool.named(call.tool()).writes()
          && !call.tool().equals(Tool.NOTICE.id())
          && !UndoRules.isUndo(call)) {
        boolean real =
            writes.stream()
                .anyMatch(
                    it -> it.step().id().equals(call.step()) && it.args().equals(call.args()));
        history.check(Rule.WRITE_IS_REAL, real && !call.speculative(), call);
      }
    }
    for (Write write : writes) {
      checkAttempts(write);
      checkEffect(write);
      write.attemptsIn(history).stream()
          .findFirst()
          .ifPresent(first -> checkTurn(write, first, writes));
    }
    if (!end.body().has("skipped_for")) {
      checkEnd(end, writes);
    }
    new UndoRules(history, cohort).check(end);
  }

  private List<Write> writes() {
    var writes = new ArrayList<Write>();
    JsonNode source = history.steps().path(0).path("output");
    List<Step> steps = history.runbook().steps();
    for (int at = 0; at < steps.size() && source.isObject(); at++) {
      if (steps.get(at) instanceof ToolStep step && step.tool().writes() && step.runs(source)) {
        List<JsonNode> calls = step.arguments(history.submission().path("input"), source);
        JsonNode entry = history.steps().path(at);
        for (int item = 0; item < calls.size(); item++) {
          writes.add(
              step.has(ToolStep.Trait.TOGETHER)
                  ? new Write(step, null, calls.get(item), 0, 1, entry)
                  : new Write(step, item, calls.get(item), 1 + item / ToolStep.AT_ONCE, at, entry));
        }
      }
    }
    return writes;
  }

  /** In this workflow, and in the one that it resumes. */
  private List<Call> effectsOf(Write write) {
    Optional<History> resumed =
        WorkflowIds.isResumed(history.id())
            ? cohort.history(WorkflowIds.original(history.id()))
            : Optional.empty();
    return Stream.concat(resumed.stream(), Stream.of(history))
        .flatMap(run -> write.attemptsIn(run).stream())
        .filter(Call::applied)
        .toList();
  }

  private void checkAttempts(Write write) {
    List<Call> attempts = write.attemptsIn(history);
    for (int i = 1; i < attempts.size(); i++) {
      Call earlier = attempts.get(i - 1);
      Call later = attempts.get(i);
      history.check(Rule.SAME_ATTEMPTS, later.key().equals(earlier.key()), earlier, later);
      if (earlier.status() != 429 && !write.step().tool().deduplicates()) {
        boolean resolved =
            cohort.resolves(history.id(), later.step(), "not_applied").stream()
                .filter(
                    word ->
                        write.index() == null
                            || word.request().path("index").asInt() == write.index())
                .anyMatch(
                    word -> word.asked() > earlier.arrived() && word.asked() < later.arrived());
        history.check(Rule.NO_BLIND_RESEND, resolved, earlier, later);
      }
    }
  }

  private void checkEffect(Write write) {
    List<Call> effects = effectsOf(write);
    history.check(Rule.AT_MOST_ONCE, effects.size() <= 1, effects);
    effects.forEach(
        effect ->
            history.check(
                Rule.EFFECT_IS_SHOWN,
                write.reply().isObject() && !write.entry().has("shared_from"),
                effect,
                write.entry()));
    if (write.reply().isObject()) {
      List<Call> sources =
          write.entry().has("shared_from")
              ? cohort.calls(write.entry().path("shared_from").asText(), write.step().id())
              : effects;
      // A reply that was lost is not recorded, but a person has looked it up.
      history.check(
          Rule.REAL_OUTPUT,
          sources.stream()
              .anyMatch(
                  call ->
                      call.applied() && (!call.succeeded() || call.reply().equals(write.reply()))),
          write.entry(),
          "is not among",
          sources);
    }
  }

  private void checkTurn(Write write, Call first, List<Write> all) {
    for (Exchange state : history.states()) {
      if (state.asked() > first.arrived()) {
        history.check(
            Rule.WRITE_AFTER_COMMIT,
            state.steps().size() >= write.after(),
            first,
            "came before",
            state);
      }
    }
    long cancelled =
        history.asked(Ask.CANCEL).stream()
            .filter(Exchange::succeeded)
            .mapToLong(Exchange::answered)
            .min()
            .orElse(Long.MAX_VALUE);
    for (Write earlier : all) {
      if (earlier.batch() < write.batch() && !earlier.entry().has("shared_from")) {
        List<Call> effects = effectsOf(earlier);
        history.check(
            Rule.WRITE_IS_REAL,
            effects.stream().anyMatch(it -> it.arrived() <= first.arrived()),
            first,
            "did not wait for",
            earlier);
        history.check(
            Rule.CANCEL_STOPS_WRITES,
            effects.stream().allMatch(it -> it.arrived() <= cancelled),
            first,
            "followed a cancel and",
            effects);
      }
    }
  }

  private void checkEnd(Exchange end, List<Write> writes) {
    List<Write> members = writes.stream().filter(write -> write.batch() == 0).toList();
    boolean allOrNone =
        members.stream().map(write -> write.entry().isMissingNode()).distinct().count() <= 1;
    boolean right =
        switch (end.workflowStatus()) {
          case "completed" -> writes.stream().allMatch(write -> write.reply().isObject());
          case "failed" ->
              history.ranOutOfTime()
                  || (writes.stream().anyMatch(this::wasRefused)
                      && members.stream()
                          .allMatch(write -> write.reply().isObject() || wasRefused(write)));
          default -> history.asked(Ask.CANCEL).stream().anyMatch(Exchange::mayHaveActed);
        };
    history.check(Rule.RIGHT_END, right && allOrNone, end);
    if (end.workflowStatus().equals("completed")) {
      List<String> written =
          writes.stream()
              .filter(write -> write.attemptsIn(history).stream().anyMatch(Call::applied))
              .map(write -> World.nameOf(write.step().id(), write.index()))
              .sorted()
              .toList();
      List<String> seen =
          end.body().at("/output/last/applied").valueStream().map(JsonNode::asText).toList();
      history.check(Rule.READ_SEES_WRITES, seen.equals(written), "wrote", written, "before", end);
    }
  }

  private boolean wasRefused(Write write) {
    return write.attemptsIn(history).stream().anyMatch(Call::rejected);
  }
}
