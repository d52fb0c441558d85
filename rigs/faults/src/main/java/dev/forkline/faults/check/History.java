package dev.forkline.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Runbook;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that was recorded of one workflow: exchanges in the order answered, calls as they arrived.
 */
record History(
    String id, JsonNode submission, List<Exchange> exchanges, List<Call> calls, Verdict verdict) {
  Runbook runbook() {
    return Runbook.named(submission.path("runbook").asText());
  }

  String mode() {
    return submission.path("mode").asText();
  }

  List<Call> calls(String step) {
    return calls.stream().filter(call -> call.step().equals(step)).toList();
  }

  List<Exchange> asked(Ask ask) {
    return exchanges.stream().filter(exchange -> exchange.ask() == ask).toList();
  }

  List<Exchange> states() {
    return exchanges.stream().filter(Exchange::showsState).toList();
  }

  /** The answer that showed the most. */
  Optional<Exchange> fullest() {
    return states().stream()
        .max(
            Comparator.comparing(Exchange::showsEnd)
                .thenComparingInt(state -> state.steps().size()));
  }

  /** The committed steps, as the fullest answer has them. */
  JsonNode steps() {
    return fullest().map(Exchange::steps).orElse(Json.array());
  }

  /** When an answer first held a step, which was committed by then. */
  long shownAt(int index) {
    return states().stream()
        .filter(state -> state.steps().size() > index)
        .mapToLong(Exchange::answered)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** When it was first asked for, which is no later than its start. */
  long firstAsked() {
    return exchanges.stream().mapToLong(Exchange::asked).min().orElseThrow();
  }

  /** When an answer first knew it, which is no earlier than its start. */
  long knownAt() {
    return exchanges.stream()
        .filter(Exchange::succeeded)
        .mapToLong(Exchange::answered)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Whether it ended as one whose deadline had passed. No step of its own has failed then. */
  boolean missedDeadline() {
    return !runbook().deadline().isZero()
        && fullest()
            .filter(
                end ->
                    end.workflowStatus().equals("failed")
                        && end.body()
                            .path("error")
                            .asText()
                            .matches(
                                "its deadline passed( before it had its lock| at step [\\w.]+(, which (needs an approval|calls [\\w-]+))?)?"))
            .isPresent();
  }

  /**
   * Whether its error blames its deadline, as that of a stopped group does too, and that was due.
   */
  boolean ranOutOfTime() {
    return !runbook().deadline().isZero()
        && states().stream()
            .filter(Exchange::showsEnd)
            .findFirst()
            .filter(end -> end.body().path("error").asText().contains("its deadline"))
            .filter(
                end ->
                    end.answered() - firstAsked()
                        >= Clock.micros(runbook().deadline()) - TimeRules.DRIFT_MICROS)
            .isPresent();
  }

  /** Of a revised runbook: that of its first step or, with none committed, of its last call. */
  Optional<Integer> edition() {
    return Stream.concat(
            steps().findValues("args").stream(), calls.reversed().stream().map(Call::args))
        .filter(args -> args.has("edition"))
        .findFirst()
        .map(args -> args.path("edition").asInt());
  }

  void check(Rule rule, boolean held, Object... evidence) {
    verdict.check(
        rule,
        held,
        () -> id + " " + Stream.of(evidence).map(String::valueOf).collect(Collectors.joining(" ")));
  }
}
