package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.speculation.Drill.Sent;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EarlyReadsAtALimitTest {
  @ParameterizedTest
  @CsvSource({
    "deadline: 1m, max_rate, errors",
    "deadline: 1m, max_concurrency, errors",
    "'', max_rate, evidence"
  })
  void underADeadlineNoneOvertakesAnEarlierStep(String deadline, String limit, String first) {
    var drill =
        new Drill(
            """
            %s
            steps:
              - {id: culprit, tool: acme}
              - {id: errors, tool: logs, args: {of: "${{ steps.culprit.name }}"}}
              - {id: evidence, tool: logs}
            """
                .formatted(deadline));
    drill.redefine(
        "{'kind':'tool','name':'logs','effect':'read','url':'http://127.0.0.1/','%s':2}"
            .formatted(limit));

    assertThat(drill.answers("culprit", "{'name':'cart'}").run().calls())
        .extracting(Sent::step)
        .startsWith("culprit", first)
        .hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({
    "logs, max_concurrency, 4, acme",
    "logs, max_concurrency, 20, logs",
    "zeta, max_rate, 0.1, acme",
    "zeta, max_rate, 100, logs"
  })
  void norTakesMostOfALimitThatARetryOrAFreshCallMayNeed(
      String first, String limit, String size, String next) {
    var drill =
        new Drill(
            """
            deadline: 1m
            steps:
              - {id: first, tool: %s}
              - {id: acme, tool: acme, args: {of: "${{ steps.first.name }}"}}
              - {id: logs, tool: logs, for_each: [1, 2, 3, 4], args: {of: "${{ item }}"}}
            """
                .formatted(first));
    drill.redefine(
        "{'kind':'tool','name':'logs','effect':'read','url':'http://127.0.0.1/','fresh_for':'20s','%s':%s}"
            .formatted(limit, size));

    assertThat(drill.answers("first", "{'name':'cart'}").run().calls())
        .extracting(Sent::step)
        .startsWith("first", next);
  }
}
