package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.speculation.Drill.Sent;
import org.junit.jupiter.api.Test;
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

  /** Its first step takes 5 s, and logs gets no fifth token before the deadline. */
  private static Drill withFourTokens(String firstTool, String laterSteps) {
    var drill =
        new Drill(
            "deadline: 16s\nsteps: [{id: first, tool: %s}, %s]".formatted(firstTool, laterSteps));
    drill.redefine(
        "{'kind':'tool','name':'logs','effect':'read','url':'http://127.0.0.1/','max_rate':0.05,'max_burst':4}");
    return drill.takes("first", () -> 5_000);
  }

  @Test
  void earlyRetriesCountTowardsTheHalf() {
    Drill drill = withFourTokens("logs", "{id: evidence, tool: logs}");
    drill.failsFor("evidence", 4_000).takes("evidence", () -> 50);

    assertThat(drill.run().of("evidence"))
        .filteredOn(call -> call.at() < 5_000)
        .hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void soDoTheTokensOfEarlyReadsThatHaveBeenAnswered() {
    Drill drill =
        withFourTokens("logs", "{id: a, tool: logs}, {id: b, tool: logs}, {id: c, tool: logs}");

    assertThat(drill.run().calls())
        .filteredOn(call -> !call.step().equals("first") && call.at() < 5_000)
        .hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void failedEarlyAttemptsLeaveATokenForTheirOwnTurn() {
    Drill drill = withFourTokens("acme", "{id: check, tool: logs}");
    drill.failsFor("check", 4_000).takes("check", () -> 50);

    assertThat(drill.run().of("check")).filteredOn(call -> call.at() < 4_000).hasSizeLessThan(4);
  }

  /** It earns no token in time, so a tenth of its burst is all that it may risk. */
  @ParameterizedTest
  @CsvSource({"9, 0", "10, 1", "20, 2", "30, 3"})
  void theyTakeATenthOfTheTokens(int burst, int early) {
    Drill drill =
        limited(
            "'max_rate':0.001,'max_burst':" + burst,
            "{id: a, tool: logs}, {id: b, tool: logs}, {id: c, tool: logs}");

    assertThat(drill.run().calls()).filteredOn(call -> call.at() < 5_000).hasSize(1 + early);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'max_rate':0.001,'max_burst':20 | 30s | 2",
        "'max_concurrency':20            | 2s  | 2",
        "'max_concurrency':2             | 30s | 5",
        "'max_rate':100                  | 30s | 5"
      })
  void failedAttemptsCountIfTheyMayHaveKeptSomething(String limit, String timeout, int early) {
    Drill drill = limited(limit, "{id: check, tool: logs, timeout: %s}".formatted(timeout));
    drill.failsFor("check", 2_000).takes("check", () -> 50);

    assertThat(drill.run().of("check")).filteredOn(call -> call.at() < 5_000).hasSize(early);
  }

  @ParameterizedTest
  @CsvSource({"2, 5000", "9, 5000", "10, 0"})
  void andATenthOfThePlacesWhereAStepLeavesAttemptsBehind(int places, long sentAt) {
    Drill drill = limited("'max_concurrency':" + places, "{id: check, tool: logs, timeout: 2s}");

    assertThat(drill.run().of("check")).extracting(Sent::at).containsExactly(sentAt);
  }

  @Test
  void placesThatComeBackAreAllUsed() {
    Drill drill = limited("'max_concurrency':2", "{id: a, tool: logs, for_each: [1, 2]}");

    assertThat(drill.run().waited()).isEqualTo(5_000);
  }

  /** Its first step takes 5 s, at another tool. */
  private static Drill limited(String limit, String laterSteps) {
    var drill =
        new Drill("deadline: 16s\nsteps: [{id: first, tool: acme}, %s]".formatted(laterSteps));
    drill.redefine(
        "{'kind':'tool','name':'logs','effect':'read','url':'http://127.0.0.1/',%s}"
            .formatted(limit));
    return drill.takes("first", () -> 5_000);
  }
}
