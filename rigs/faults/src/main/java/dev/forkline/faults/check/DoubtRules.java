package dev.forkline.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Tool;
import dev.forkline.faults.workload.ToolStep;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** A write is in doubt only if its tool or its worker left no way to know. */
record DoubtRules(History history, Cohort cohort, SerialRun run, List<Fault> faults) {
  private static final Pattern BLAME = Pattern.compile("worker (\\S+) ");

  void check() {
    for (Turn turn : run.own()) {
      if (turn.step() instanceof ToolStep step && step.tool().writes()) {
        checkWrite(turn, step);
      }
    }
    history.asked(Ask.MISRESOLVE).stream()
        .filter(Exchange::definite)
        .forEach(
            resolve -> history.check(Rule.RESOLVE_IS_FENCED, resolve.status() == 409, resolve));
  }

  /** A tool cannot see which worker calls it, so only the doubt's reason can name the sender. */
  private static Optional<String> blamedWorker(JsonNode doubt) {
    var reason = BLAME.matcher(doubt.path("reason").asText(doubt.path("error").asText()));
    return reason.lookingAt() ? Optional.of(reason.group(1)) : Optional.empty();
  }

  private static boolean explains(Fault fault, JsonNode doubt) {
    return blamedWorker(doubt).map(fault::loses).orElse(fault.slowsTools() || fault.losesWorkers());
  }

  private void checkWrite(Turn turn, ToolStep step) {
    Optional<Exchange> doubt =
        history.states().stream()
            .filter(
                state ->
                    state.body().path("in_doubt").path("step").asText().equals(step.id())
                        || state
                            .steps()
                            .path(turn.index())
                            .path("status")
                            .asText()
                            .equals("in_doubt"))
            .findFirst();
    JsonNode details =
        doubt
            .map(
                state ->
                    state.body().has("in_doubt") ? state.body().path("in_doubt") : turn.entry())
            .orElse(turn.entry());
    List<Call> attempts = history.calls(step.id());
    if (details.has("shared_from") || (doubt.isEmpty() && attempts.isEmpty())) {
      return; // A shared doubt is judged at its sender.
    }
    long until = doubt.map(Exchange::answered).orElseGet(() -> history.shownAt(turn.index()));
    var during = faults.stream().filter(fault -> fault.overlaps(turn.came(), until)).toList();
    boolean byTool =
        attempts.stream()
            .anyMatch(
                call ->
                    call.ambiguous()
                        || call.replied() - call.arrived() >= Clock.micros(Tool.TIMEOUT));
    boolean excused = byTool || during.stream().anyMatch(fault -> explains(fault, details));
    if (doubt.isPresent()) {
      history
          .verdict()
          .tally(
              byTool
                  ? "doubts from a tool"
                  : excused
                      ? "doubts while a worker was lost or the tools were starved"
                      : "doubts with no cause");
    }
    if (!excused
        && during.stream()
            .anyMatch(fault -> !fault.slowsTools() && !fault.kind().equals("GUESSING_OFF"))) {
      history.check(
          Rule.COORDINATOR_LOSS_NO_DOUBT,
          doubt.isEmpty(),
          details,
          "seen at",
          until,
          "during",
          during,
          attempts);
    } else if (doubt.isPresent()) {
      history.check(Rule.DOUBT_HAS_CAUSE, excused, details, "seen at", until, attempts);
    }
  }
}
