package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.core.predictor.Answer;
import dev.forkline.core.predictor.Forecast;
import dev.forkline.core.predictor.Predictor;
import dev.forkline.core.predictor.Question;
import dev.forkline.core.speculation.Drill.Sent;
import dev.forkline.core.speculation.Drill.Trace;
import dev.forkline.core.state.Mode;
import dev.forkline.runbook.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GuessingTest {
  private static final String CHAIN =
      """
      steps:
        - {id: a, tool: logs}
        - {id: b, tool: logs, args: {of: "${{ steps.a.name }}"}}
        - {id: c, tool: logs, args: {of: "${{ steps.b.name }}"}}
      """;

  private final Random random = new Random(1);

  static Drill chain() {
    return new Drill(CHAIN).answers("a", "{'name':'cart'}").answers("b", "{'name':'db'}");
  }

  @Test
  void familiarChainRunsAllAtOnceByItsFifthRun() {
    Drill drill = chain();
    assertThat(drill.run().waited()).isEqualTo(3_000);

    Trace trace = drill.train(3).run();

    assertThat(trace.waited()).isEqualTo(1_000);
    assertThat(trace.guessed()).extracting(Sent::step).containsExactlyInAnyOrder("b", "c");
  }

  @Test
  void hopelessRunbookIsGuessedAgainOnceItsScoutsFindThatAnswersRepeat() {
    Function<String, String> unique = _ -> "{'name':'" + random.nextLong() + "'}";
    Drill drill = chain().answers("a", unique).answers("b", unique).train(2_600);

    drill.answers("a", "{'name':'cart'}").answers("b", "{'name':'db'}");
    assertThat(drill.train(100).run().guessed()).as("this id is no scout's").isEmpty();

    for (int i = 0; i < 200; i++) {
      drill.id = "w" + i;
      drill.run();
    }
    drill.id = "w";
    assertThat(drill.run().waited()).isEqualTo(1_000);
  }

  @Test
  void missKeepsTheCallThatTheCorrectedPathAlsoWants() {
    Trace trace = chain().train(10).answers("a", "{'name':'search'}").run();

    assertThat(trace.of("b"))
        .extracting(Sent::args)
        .containsExactly("{'of':'cart'}", "{'of':'search'}");
    assertThat(trace.of("c")).hasSize(1);
    assertThat(trace.waited()).isEqualTo(2_000);
  }

  @Test
  void realResultReplacesItsGuessBeforeItsOwnArgumentsAreConfirmed() {
    Drill drill = chain().takes("a", () -> 3_000).takes("c", () -> 3_000).train(10);

    Trace trace = drill.answers("b", "{'name':'cache'}").run();

    assertThat(trace.of("c")).contains(new Sent("c", "{'of':'cache'}", 1_000, true));
  }

  @Test
  void valuesThatNeverRepeatSpoilNothingElse() {
    Trace trace =
        new Drill(
                """
                steps:
                  - {id: a, tool: logs}
                  - {id: byId, tool: logs, args: {id: "${{ steps.a.id }}"}}
                  - id: byName
                    tool: logs
                    if: steps.a.hits > 100
                    args: {of: "${{ steps.a.name }}", much: "${{ steps.a.hits > 500 }}"}
                  - {id: tell, tool: chat, args: {hits: "${{ steps.a.hits }}"}}
                """)
            .takes("byName", () -> 3_000)
            .answers(
                "a",
                _ ->
                    "{'name':'cart','id':%d,'hits':%d}"
                        .formatted(random.nextInt(), random.nextInt(501, 1_000_000)))
            .train(30)
            .run();

    assertThat(trace.guessed())
        .containsExactly(new Sent("byName", "{'of':'cart','much':true}", 0, true));
  }

  @Test
  void readStartsPastAWriteThatIsUsuallySkippedAndIsMadeAgainIfItIsNot() {
    Drill drill =
        new Drill(
                """
                steps:
                  - {id: load, tool: logs}
                  - {id: fix, tool: scale, if: steps.load.high}
                  - {id: after, tool: logs, args: {n: 1}}
                """)
            .answers("load", "{'high':false}")
            .train(10);
    assertThat(drill.run().waited()).isEqualTo(1_000);

    assertThat(drill.answers("load", "{'high':true}").run().of("after"))
        .extracting(Sent::at, Sent::guessed)
        .containsExactly(tuple(0L, true), tuple(2_000L, false));
  }

  @Test
  void writeBetweenTwoReadsIsNoReasonToPutOffAGuessBeforeIt() {
    Trace trace =
        new Drill(
                """
                steps:
                  - {id: a, tool: logs}
                  - {id: b, tool: logs, args: {of: "${{ steps.a.name }}"}}
                  - {id: fix, tool: scale}
                  - {id: after, tool: logs, args: {n: 1}}
                """)
            .takes("fix", () -> 10_000)
            .answers("a", _ -> random.nextInt(100) < 80 ? "{'name':'cart'}" : "{'name':'search'}")
            .train(100)
            .run();

    assertThat(trace.guessed()).contains(new Sent("b", "{'of':'cart'}", 0, true));
  }

  @Test
  void secondGuessStartsWhenItWouldSaveMuch() {
    Trace trace =
        chain()
            .answers("a", _ -> random.nextInt(100) < 60 ? "{'name':'cart'}" : "{'name':'search'}")
            .train(100)
            .run();

    assertThat(trace.of("b"))
        .extracting(Sent::args, Sent::at)
        .containsExactlyInAnyOrder(tuple("{'of':'cart'}", 0L), tuple("{'of':'search'}", 0L));
  }

  @Test
  void callOffTheCriticalPathWaitsUntilItIsSure() {
    Trace trace =
        new Drill(CHAIN + "  - {id: slow, tool: logs, args: {n: 1}}")
            .takes("slow", () -> 20_000)
            .answers("a", _ -> random.nextInt(100) < 80 ? "{'name':'cart'}" : "{'name':'search'}")
            .answers("b", args -> args.replace("of", "name"))
            .train(100)
            .run();

    assertThat(trace.guessed()).isEmpty();
    assertThat(trace.waited()).isEqualTo(20_000);
  }

  @Test
  void toolThatWasAlwaysInstantIsGuessedPastOnceItStalls() {
    Drill drill = chain().takes("a", () -> 1).takes("b", () -> 1).takes("c", () -> 1).train(20);
    assertThat(drill.run().guessed()).isEmpty();

    Trace trace = drill.takes("a", () -> 5_000).run();

    assertThat(trace.guessed()).extracting(Sent::step).containsExactlyInAnyOrder("b", "c");
  }

  @Test
  void noiseGetsNeitherGuessesNorHedgesThatDoNotPay() {
    Drill drill =
        chain()
            .answers("a", _ -> "{'name':'n%d'}".formatted(random.nextInt(50)))
            .answers("b", _ -> "{'name':'n%d'}".formatted(random.nextInt(50)))
            .train(100);

    for (int run = 0; run < 100; run++) {
      assertThat(drill.run().calls()).hasSize(3);
    }
    drill.guessing = new Guessing(true, null, true);
    assertThat(drill.run().guessed()).isNotEmpty();
  }

  @Test
  void guessesThatSaveLessThanTheyWasteArePricedOut() {
    Drill drill =
        new Drill(CHAIN.substring(0, CHAIN.indexOf("  - {id: c")))
            .answers("a", _ -> "{'name':'n%d'}".formatted(random.nextInt(4)))
            .takes("b", () -> 2_000);
    assertThat(drill.train(5).callsOf(10)).as("at first").isGreaterThan(25);

    assertThat(drill.train(500).callsOf(500)).isLessThan(1_030);
  }

  @Test
  void predictorThatIsSureAndWrongIsCutOffAndLetBackOnceItIsRight() {
    var sureOfCart =
        new Predictor() {
          @Override
          public Forecast guess(Question question) {
            var cart = JsonNodeFactory.instance.objectNode().put("name", "cart");
            return new Forecast(List.of(new Forecast.Guess(cart, 1)), false);
          }

          @Override
          public boolean learn(Question question, Answer answer) {
            return true;
          }
        };
    Drill drill = chain().answers("a", "{'name':'search'}");
    drill.planner = new Speculator(drill, sureOfCart, Tactics.ALL);
    assertThat(drill.run().guessed()).isNotEmpty();

    assertThat(drill.train(15).callsOf(100)).isEqualTo(300);

    drill.answers("a", "{'name':'cart'}").answers("b", "{'name':'cart'}");
    assertThat(drill.train(200).run().waited()).isEqualTo(1_000);
  }

  @Test
  void thousandsOfOtherRunbooksDoNotDisplaceWhatWasLearned() {
    Drill drill = chain().train(10);
    var times = new ArrayList<Lesson>();
    for (int other = 0; other < 10_000; other++) {
      times.add(new Lesson.Timed("team" + other, "drill", "a", 1));
    }

    drill.planner.absorb(News.encode(times, List.of(), Formats.NEWEST), 0);

    assertThat(drill.planner.statistics("default")).hasSize(3);
  }

  @Test
  void markedArgumentsAndOutputsNeverRestOnAGuess() {
    Drill drill =
        new Drill(
                """
                steps:
                  - {id: a, tool: users}
                  - {id: byToken, tool: logs, args: {of: "${{ steps.a.token }}"}}
                  - {id: byUser, tool: users, args: {user: "${{ steps.a.name }}"}}
                  - {id: byTeam, tool: users, args: {user: me, team: "${{ steps.a.name }}"}}
                """)
            .takes("byTeam", () -> 2_000)
            .answers("a", "{'name':'ann','token':'s3cret'}")
            .train(10);
    drill.guessing = new Guessing(true, null, true);

    assertThat(drill.run().guessed()).extracting(Sent::step).containsExactly("byTeam");
    assertThat(drill.planner.gossip()).asString().contains("ann").doesNotContain("s3cret");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1e300",
        "123456789012345678901234567890",
        "'\\ud800'",
        "'\\ufdd0x\\ufdd0'",
        "[[]]",
        "null",
        "0.1"
      })
  void oddValueCostsAtMostItsGuess(String value) {
    Drill drill = chain().answers("a", "{'name':" + value + "}").train(5);
    Trace guessed = drill.run();
    Drill peer = chain();
    peer.planner.load(drill.planner.save());
    peer.planner.absorb(requireNonNull(drill.planner.gossip()), 0);

    drill.mode = Mode.SERIAL;
    assertThat(guessed.calls()).hasSameSizeAs(drill.run().calls());
  }

  @Test
  void switchedOffItStillLearns() {
    Drill drill = chain();
    drill.guessing = new Guessing(false, null, false);
    assertThat(drill.train(10).run().guessed()).isEmpty();
    drill.guessing = new Guessing(true, 0.0, false);
    assertThat(drill.run().guessed()).isEmpty();

    drill.guessing = Guessing.DEFAULT;
    assertThat(drill.run().guessed()).hasSize(2);
  }

  @Test
  void nothingCrossesANamespace() {
    Drill drill = chain().train(10);
    drill.namespace = "other";

    assertThat(drill.planner.statistics("other")).isEmpty();
    assertThat(drill.run().guessed()).isEmpty();
  }

  @Test
  void otherCoordinatorAndRestartedOneStartWarm() {
    Speculator teacher = chain().train(10).planner;
    Drill peer = chain();
    Drill restarted = chain();

    peer.planner.absorb(requireNonNull(teacher.gossip()), 0);
    restarted.planner.load(teacher.save());

    assertThat(teacher.gossip()).isNull();
    assertThat(peer.planner.gossip()).isNull();
    assertThat(restarted.planner.statistics("default"))
        .isEqualTo(peer.planner.statistics("default"))
        .extracting(StepStatistics::step, StepStatistics::results, StepStatistics::medianMillis)
        .containsExactly(tuple("a", 10L, 1_000L), tuple("b", 10L, 1_000L), tuple("c", 0L, 1_000L));
    assertThat(peer.run().waited()).isEqualTo(1_000);
    assertThat(restarted.run().waited()).isEqualTo(1_000);
  }

  @Test
  void listOfRepliesThatAreAsDeepAsTheyMayBeIsLearnedLikeAnyOther() {
    var drill =
        new Drill(
            """
            steps:
              - {id: a, tool: logs, for_each: [1], args: {n: "${{ item }}"}}
              - {id: b, tool: logs, args: {n: "${{ size(steps.a) }}"}}
            """);
    drill.answers("a", "[".repeat(Limits.MAX_JSON_DEPTH) + "]".repeat(Limits.MAX_JSON_DEPTH));

    assertThat(drill.train(5).run().guessed()).extracting(Sent::args).containsExactly("{'n':1}");
  }

  @ParameterizedTest
  @CsvSource({"POST, 1", "GET, 0"})
  void aGetDoesNotPassAWriteOnTheGuessThatItIsSkipped(String method, int guessed) {
    var drill =
        new Drill(
            "steps: [{id: a, tool: users}, {id: fix, tool: scale, if: steps.a.sick}, {id: b, tool: logs}]");
    drill.redefine(
        "{'kind':'tool','name':'logs','effect':'read','url':'http://a/','method':'%s'}"
            .formatted(method));

    assertThat(drill.answers("a", "{'sick':false}").train(10).run().guessed()).hasSize(guessed);
  }

  @Test
  void norDoesAnyReadWhoseReplyHasShownACache() {
    var drill =
        new Drill(
            "steps: [{id: a, tool: users}, {id: fix, tool: scale, if: steps.a.sick}, {id: b, tool: logs}]");
    drill.cacheable = true;

    assertThat(drill.answers("a", "{'sick':false}").train(10).run().guessed()).isEmpty();
  }
}
