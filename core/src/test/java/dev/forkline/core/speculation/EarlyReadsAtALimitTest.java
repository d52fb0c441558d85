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
}
