package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Some caches keep a GET's reply whatever it asks, and would give it to the check of a write. */
class CachedGuessesTest {
  private static final String SKIPPED =
      "steps: [{id: a, tool: users}, {id: fix, tool: scale, if: steps.a.sick}, {id: b, tool: logs, args: {of: db}}]";
  private static final String CHECKED =
      """
      steps:
        - {id: a, tool: users}
        - {id: b, tool: logs, args: {of: "${{ steps.a.culprit }}"}}
        - {id: fix, tool: scale}
        - {id: check, tool: %s, args: {of: db}}
      """;

  @ParameterizedTest
  @ValueSource(strings = {"GET", "HEAD"})
  void aGetDoesNotPassAWriteOnTheGuessThatItIsSkipped(String method) {
    assertThat(guesses(SKIPPED, method)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET", "HEAD"})
  void norDoesAGuessAskWhatTheCheckOfAWriteMayAsk(String method) {
    assertThat(guesses(CHECKED.formatted("logs"), method)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"POST, logs", "GET, users"})
  void otherReadsAreStillGuessed(String method, String check) {
    assertThat(guesses(CHECKED.formatted(check), method)).isOne();
    assertThat(guesses(SKIPPED, "POST")).isOne();
  }

  private static int guesses(String runbook, String method) {
    var drill = new Drill(runbook);
    drill.redefine(
        "{'kind':'tool','name':'logs','effect':'read','url':'http://a/','method':'%s','path':'/${{ args.of }}'}"
            .formatted(method));
    return drill.answers("a", "{'sick':false,'culprit':'db'}").train(10).run().guessed().size();
  }
}
