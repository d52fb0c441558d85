package dev.forkline.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Tool;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Promises 3 and 4: answers only ever grow, hold no guess, and outlive the faults. */
record AnswerRules(History history, long retention) {
  private static final Pattern GUESSABLE = Pattern.compile(Tool.GUESSABLE + "[\\w-]+");
  private static final Set<Integer> DOCUMENTED = Set.of(0, 200, 201, 404, 409, 429, 503);

  void check() {
    JsonNode steps = history.steps();
    Set<String> committed = guessables(steps.findValues("output"));
    committed.addAll(guessables(steps.findValues("args")));
    Optional<Exchange> accepted =
        history.exchanges().stream().filter(Exchange::succeeded).findFirst();
    for (Exchange exchange : history.exchanges()) {
      checkStatus(exchange, accepted);
      history.check(
          Rule.NO_GUESS_IN_ANSWERS, committed.containsAll(guessables(exchange.body())), exchange);
      if (exchange.showsState()) {
        checkState(exchange, steps);
      }
      checkEvent(exchange, steps);
    }
    checkSubmissions();
    if (accepted.isPresent()) {
      checkAfterwards();
    }
  }

  private void checkStatus(Exchange exchange, Optional<Exchange> accepted) {
    int status = exchange.status();
    history.check(
        Rule.KNOWN_ANSWERS,
        (DOCUMENTED.contains(status) || hasExpired(exchange))
            && (exchange.retryAfter() || (status != 429 && status != 503)),
        exchange);
    if (exchange.definite()
        && accepted.isPresent()
        && exchange.asked() > accepted.get().answered()) {
      history.check(
          Rule.SUBMISSION_SURVIVES,
          status != 404 && status != 201,
          "was known at",
          accepted.get().answered(),
          "before",
          exchange);
    }
  }

  /** Whether it is a 410 that was due, and that tells the end which was shown before. */
  private boolean hasExpired(Exchange exchange) {
    if (exchange.status() != 410) {
      return false;
    }
    long stillOpen =
        history.states().stream()
            .filter(state -> !state.showsEnd())
            .mapToLong(Exchange::asked)
            .max()
            .orElseGet(history::firstAsked);
    String ending = exchange.body().path("workflow_status").asText();
    return exchange.answered() - stillOpen >= retention
        && history
            .fullest()
            .filter(end -> end.showsEnd() && end.workflowStatus().equals(ending))
            .isPresent();
  }

  private void checkState(Exchange state, JsonNode steps) {
    int size = state.steps().size();
    boolean same =
        IntStream.range(0, size)
            .allMatch(index -> state.steps().get(index).equals(steps.get(index)));
    history.check(
        Rule.ENTRIES_NEVER_CHANGE,
        same
            && state.body().path("input").equals(history.submission().path("input"))
            && state
                .body()
                .path("labels")
                .properties()
                .equals(history.submission().path("labels").properties()),
        "had",
        steps,
        "and also",
        state);
    for (Exchange earlier : history.exchanges()) {
      if (earlier.answered() < state.asked()
          && earlier.succeeded()
          && state.ask() != Ask.RESTORED) {
        int shown =
            earlier.ask() == Ask.STEP_EVENT
                ? earlier.request().path("id").asInt()
                : earlier.steps().size();
        history.check(
            Rule.PREFIX_GROWS,
            size >= shown,
            earlier.node(),
            "showed",
            shown,
            "steps at",
            earlier.answered(),
            "before",
            state);
        if (earlier.showsEnd()) {
          history.check(
              Rule.ENTRIES_NEVER_CHANGE,
              PostscriptRules.without(state).equals(PostscriptRules.without(earlier)),
              "had ended as",
              earlier.workflowStatus(),
              "before",
              state);
        }
      }
    }
    JsonNode request = state.request();
    if (request.has("wait_ms")
        && state.workflowStatus().equals("running")
        && size <= request.path("after").asInt(Integer.MAX_VALUE)) {
      history.check(
          Rule.WAIT_IS_KEPT,
          state.answered() - state.asked() >= (request.path("wait_ms").asLong() - 10) * 1000,
          state);
    }
  }

  private void checkEvent(Exchange event, JsonNode steps) {
    int previous = event.request().path("previous").asInt();
    int id = event.request().path("id").asInt();
    if (event.ask() == Ask.STEP_EVENT) {
      history.check(
          Rule.EVENTS_IN_ORDER,
          id == previous + 1 && event.body().equals(steps.get(previous)),
          event);
    } else if (event.ask() == Ask.END_EVENT) {
      history.check(
          Rule.EVENTS_IN_ORDER,
          id == 0 && event.showsEnd() && previous == event.steps().size(),
          event);
    }
  }

  private void checkSubmissions() {
    var created =
        history.exchanges().stream().filter(exchange -> exchange.status() == 201).toList();
    history.check(Rule.SUBMIT_ONCE, created.size() <= 1, created);
    for (Exchange exchange : history.exchanges()) {
      if (exchange.definite()) {
        switch (exchange.ask()) {
          case SUBMIT, RESUME -> history.check(Rule.SUBMIT_ONCE, exchange.succeeded(), exchange);
          case REPEAT -> history.check(Rule.SUBMIT_ONCE, exchange.status() == 200, exchange);
          case CONFLICT -> history.check(Rule.SUBMIT_ONCE, exchange.status() == 409, exchange);
          default -> {}
        }
      }
    }
  }

  private void checkAfterwards() {
    boolean read = history.asked(Ask.AUDIT).stream().anyMatch(Exchange::definite);
    history.check(
        Rule.ALL_ARE_READ,
        read,
        "could not read it, which says nothing of its steps:",
        history.asked(Ask.AUDIT));
    if (!read) {
      return;
    }
    if (history.asked(Ask.AUDIT).stream().anyMatch(this::hasExpired)) {
      history.verdict().tally("workflows whose history had expired");
      return;
    }
    Optional<Exchange> audit =
        history.asked(Ask.AUDIT).stream().filter(Exchange::succeeded).findFirst();
    history.check(
        Rule.STEPS_SURVIVE,
        audit.isPresent() && audit.get().steps().equals(history.steps()),
        "showed",
        history.steps().size(),
        "steps, and at the end",
        history.asked(Ask.AUDIT));
    history.check(
        Rule.ALL_FINISH,
        history.fullest().filter(Exchange::showsEnd).isPresent(),
        history.states().reversed().stream()
            .findFirst()
            .map(state -> state.body().<ObjectNode>deepCopy().put("steps", state.steps().size())));
    List<Exchange> restored = history.asked(Ask.RESTORED);
    if (!restored.isEmpty() && audit.filter(Exchange::showsEnd).isPresent()) {
      history.check(
          Rule.RESTORE_KEEPS_ALL,
          restored.getLast().body().equals(audit.get().body()) || hasExpired(restored.getLast()),
          restored.getLast());
    }
  }

  private static Set<String> guessables(Object json) {
    return GUESSABLE
        .matcher(json.toString())
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toCollection(HashSet::new));
  }
}
