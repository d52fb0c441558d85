package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Mode;
import dev.forkline.testkit.KnownBug;
import java.util.HashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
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

  @ParameterizedTest
  @ValueSource(strings = {"GET", "POST"})
  void aRedirectCouldLeadFromAnyPathOfAServerToAnother(String method) {
    Drill drill = drill(CHECKED.formatted("health"), "GET");
    drill.redefine(
        "{'kind':'tool','name':'health','effect':'live-read','url':'http://a/v2/health/db','method':'%s'}"
            .formatted(method));

    assertThat(drill.answers("a", "{'culprit':'db'}").train(10).run().guessed()).isEmpty();
  }

  @Test
  @KnownBug("KN4")
  void aReadThatIsMadeAgainDoesNotGetItsOwnEarlyReply() {
    assertThat(pagesAfterARecovery(Mode.SPECULATIVE)).isZero();
  }

  @Test
  void theSerialRunSeesThatRecoveryThroughTheSameCache() {
    assertThat(pagesAfterARecovery(Mode.SERIAL)).isZero();
  }

  private static int pagesAfterARecovery(Mode mode) {
    Drill drill =
        drill(
            """
            steps:
              - {id: slow, tool: users}
              - {id: later, tool: health}
              - {id: check, tool: logs, args: {of: db}}
              - {id: page, tool: chat, if: steps.check.sick}
            """,
            "GET");
    var sick = new AtomicBoolean(true);
    var cache = new HashMap<String, String>();
    drill.mode = mode;
    drill
        .takes("slow", () -> 20_000)
        .answers("later", _ -> Boolean.toString(sick.getAndSet(false)))
        .answers("check", args -> cache.computeIfAbsent(args, _ -> "{'sick':" + sick + "}"));
    return drill.run().of("page").size();
  }

  private static int guesses(String runbook, String method) {
    return drill(runbook, method)
        .answers("a", "{'sick':false,'culprit':'db'}")
        .train(10)
        .run()
        .guessed()
        .size();
  }

  private static Drill drill(String runbook, String method) {
    var drill = new Drill(runbook);
    drill.redefine(
        "{'kind':'tool','name':'logs','effect':'read','fresh_for':'10s','url':'http://a/','method':'%s','path':'/${{ args.of }}'}"
            .formatted(method));
    return drill;
  }
}
