package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Mode;
import dev.forkline.testkit.KnownBug;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Some caches keep a GET's reply whatever it asks, and would give it to a later read. The planner
 * heeds what a tool declares of that, and the leader the evidence.
 */
class CachedGuessesTest {
  private static final String GET = "'method':'GET','uncached':false";
  private static final String HEAD = "'method':'HEAD','uncached':false";
  private static final String JOB =
      "'job':{'id':'body.id','done':'true','poll':{'path':'/${{ job_id }}'}}";
  private static final String SKIPPED =
      "steps: [{id: a, tool: users}, {id: fix, tool: scale, if: steps.a.sick}, {id: b, tool: logs, args: {of: db}}]";
  private static final String CHECKED =
      """
      steps:
        - {id: a, tool: users}
        - {id: b, tool: logs, args: {of: "${{ steps.a.culprit }}"}}
        - {id: fix, tool: scale}
        - {id: check, tool: logs, args: {of: db}}
      """;

  private final AtomicBoolean sick = new AtomicBoolean(true);
  private final Map<String, String> cache = new HashMap<>();

  @ParameterizedTest
  @ValueSource(strings = {GET, HEAD, JOB})
  void aGetDoesNotPassAWriteOnTheGuessThatItIsSkipped(String fields) {
    assertThat(guesses(SKIPPED, fields)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {GET, HEAD, JOB})
  void norDoesAGuessAskWhatTheCheckOfAWriteMayAsk(String fields) {
    assertThat(guesses(CHECKED, fields)).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'method':'POST'", "'method':'GET','uncached':true", JOB + ",'uncached':true"})
  void otherReadsAreStillGuessed(String fields) {
    assertThat(guesses(CHECKED, fields)).isOne();
    assertThat(guesses(SKIPPED, fields)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobThatNeedsNoGuessStartsEarlyOnlyIfItIsUncached(boolean uncached) {
    Drill drill =
        drill(
            "steps: [{id: a, tool: users}, {id: b, tool: logs, args: {of: db}}]",
            uncached ? JOB + ",'uncached':true" : JOB);

    assertThat(drill.takes("a", () -> 5_000).run().of("b"))
        .extracting(Drill.Sent::at)
        .containsExactly(uncached ? 0L : 5_000L);
  }

  @ParameterizedTest
  @EnumSource
  void aReadThatIsMadeAgainDoesNotGetItsOwnEarlyReply(Mode mode) {
    Drill drill =
        drill(
            """
            steps:
              - {id: slow, tool: users}
              - {id: later, tool: health}
              - {id: check, tool: logs, args: {of: db}}
              - {id: page, tool: chat, if: steps.check.sick}
            """,
            GET);
    drill.mode = mode;
    drill
        .takes("slow", () -> 20_000)
        .answers("later", _ -> Boolean.toString(sick.getAndSet(false)))
        .answers("check", this::throughTheCache);

    assertThat(drill.run().of("page")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void norDoesOneGetTheReplyToAnotherWorkflowsWrongGuess(Mode mode) {
    assertNoPageRestsOnAWrongGuess(GET, mode);
  }

  @Test
  @KnownBug("remembered-post")
  void norAtAServerThatAnswersAPostFromMemory() {
    assertNoPageRestsOnAWrongGuess("'method':'POST'", Mode.SPECULATIVE);
  }

  @Test
  void thereASerialRunPagesNobody() {
    assertNoPageRestsOnAWrongGuess("'method':'POST'", Mode.SERIAL);
  }

  private void assertNoPageRestsOnAWrongGuess(String fields, Mode mode) {
    Drill drill =
        drill(
            """
            steps:
              - {id: a, tool: users}
              - {id: check, tool: logs, args: {of: "${{ steps.a.culprit }}"}}
              - {id: page, tool: chat, if: steps.check.sick}
            """,
            fields);
    drill.mode = mode;
    drill.answers("a", "{'culprit':'db'}").answers("check", "{'sick':false}").train(10);
    drill.answers("a", "{'culprit':'web'}").answers("check", this::throughTheCache).run();
    sick.set(false);

    assertThat(drill.answers("a", "{'culprit':'db'}").run().of("page")).isEmpty();
  }

  @Test
  void norDoesAToolThatHasBecomeAGetWhileItsWorkflowWasOpen() {
    Drill drill =
        drill(CHECKED.replace("steps:", "steps:\n  - {id: first, tool: scale}"), "'method':'POST'");
    drill.answers("a", "{'culprit':'db'}").train(10);
    assertThat(drill.run().guessed()).hasSize(1);
    drill.answers(
        "first",
        _ -> {
          define(drill, GET);
          return "{}";
        });

    assertThat(drill.run().guessed()).isEmpty();
  }

  private String throughTheCache(String args) {
    return cache.computeIfAbsent(args, _ -> "{'sick':" + sick + "}");
  }

  private static int guesses(String runbook, String fields) {
    return drill(runbook, fields)
        .answers("a", "{'sick':false,'culprit':'db'}")
        .train(10)
        .run()
        .guessed()
        .size();
  }

  private static Drill drill(String runbook, String fields) {
    var drill = new Drill(runbook);
    define(drill, fields);
    return drill;
  }

  private static void define(Drill drill, String fields) {
    drill.redefine(
        "{'kind':'tool','name':'logs','effect':'read','fresh_for':'10s','url':'http://a/',%s,'path':'/${{ args.of }}'}"
            .formatted(fields));
  }
}
