package dev.forkline.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Runbook;
import dev.forkline.faults.workload.Tool;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** A preparation only reads and shows nothing, and a workflow that gains from one says so. */
record PreparationRules(Cohort cohort, Verdict verdict) {
  private static final Duration LIFE = Duration.ofMinutes(1);

  /** Of one id, whether or not it was ever submitted. */
  void checkUnsubmitted(String id) {
    long submitted = cohort.history(id).map(History::firstAsked).orElse(Long.MAX_VALUE);
    verdict.tally(submitted == Long.MAX_VALUE ? "preparations that never fired" : "preparations");
    for (Call call : cohort.calls(id)) {
      if (call.arrived() < submitted) {
        verdict.check(
            Rule.PREPARATION_ONLY_READS,
            call.speculative()
                && Runbook.FORESEE.preparable().contains(call.step())
                && prepared(id).stream()
                    .anyMatch(it -> !it.request().path("mode").asText().equals("serial")),
            () -> id + " had not been submitted, and sent " + call);
      }
    }
    for (Exchange look : cohort.forewarnings(id)) {
      if (look.ask() == Ask.PEEK && look.definite() && look.answered() < submitted) {
        verdict.check(Rule.PREPARATION_IS_HIDDEN, look.status() == 404, look::toString);
      }
    }
  }

  void check(History history, SerialRun run) {
    JsonNode state = history.fullest().map(Exchange::body).orElse(null);
    if (state == null) {
      return;
    }
    for (Exchange other : history.states()) {
      history.check(
          Rule.PREPARED_IS_SHOWN,
          other.body().path("prepared_at").equals(state.path("prepared_at")),
          other);
    }
    if (state.has("prepared_at")) {
      checkAdoption(history, state);
    }
    for (Turn turn : run.own()) {
      for (Call call : turn.used()) {
        long early = history.firstAsked() - call.arrived();
        if (early > 0 && call.workflow().equals(history.id())) {
          verdict.tally("prepared reads that were committed");
          history.check(Rule.PREPARED_IS_SHOWN, state.has("prepared_at"), "committed", call);
          Duration freshFor = Tool.named(call.tool()).freshFor();
          history.check(Rule.READ_IS_FRESH, early <= Clock.micros(freshFor), "prepared", call);
        }
      }
    }
  }

  private void checkAdoption(History history, JsonNode state) {
    var lead =
        Duration.between(
            Instant.parse(state.path("prepared_at").asText()),
            Instant.parse(state.path("started_at").asText()));
    boolean asked =
        prepared(history.id()).stream()
            .anyMatch(it -> it.request().path("input").equals(state.path("input")));
    history.check(
        Rule.PREPARED_IS_SHOWN,
        asked
            && !history.mode().equals("serial")
            && !lead.isNegative()
            && lead.compareTo(LIFE) <= 0,
        "adopted a preparation",
        lead,
        "old, after",
        prepared(history.id()));
  }

  private List<Exchange> prepared(String id) {
    return cohort.forewarnings(id).stream()
        .filter(exchange -> exchange.ask() == Ask.PREPARE && exchange.mayHaveActed())
        .toList();
  }
}
