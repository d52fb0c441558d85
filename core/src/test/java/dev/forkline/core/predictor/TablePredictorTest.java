package dev.forkline.core.predictor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TablePredictorTest {
  private static final Topic TOPIC = new Topic("default", "triage", "find", "steps.find.name");

  private final Random random = new Random(1);
  private TablePredictor predictor = new TablePredictor(TablePredictor.DEFAULT_MAX_BYTES);

  private static Clue clue(String name, Object value) {
    return Clue.of(name, TextNode.valueOf(value.toString()));
  }

  private static Question about(String service, Clue... context) {
    return new Question(TOPIC, List.of(clue("args.service", service)), List.of(context));
  }

  private void learn(Question question, String answer) {
    predictor.learn(question, answer(answer));
  }

  private static Answer answer(String text) {
    return new Answer(TextNode.valueOf(text), TextNode.valueOf(text));
  }

  private String firstGuess(Question question) {
    return predictor.guess(question).guesses().getFirst().example().textValue();
  }

  private double firstOdds(Question question) {
    List<Forecast.Guess> guesses = predictor.guess(question).guesses();
    return guesses.isEmpty() ? 0 : guesses.getFirst().odds();
  }

  private static void repeat(int times, IntConsumer action) {
    IntStream.range(0, times).forEach(action);
  }

  private String usually(String usual, double odds) {
    return random.nextDouble() < odds ? usual : "other" + random.nextInt(50);
  }

  private void learnFiftyServices(int times, String prefix, double odds) {
    repeat(times, i -> learn(about("s" + i % 50), usually(prefix + i % 50, odds)));
  }

  private double meanOdds() {
    return IntStream.range(0, 50).mapToDouble(i -> firstOdds(about("s" + i))).sum() / 50;
  }

  @Test
  void oddsMatchHowOftenAGuessIsRight() {
    learnFiftyServices(5_000, "team", 0.7);

    assertThat(firstGuess(about("s7"))).isEqualTo("team7");
    assertThat(meanOdds()).isCloseTo(0.7, within(0.06));
    assertThat(firstOdds(about("never-seen"))).isLessThan(0.1);
  }

  @Test
  void answerThatIgnoresTheArgumentsIsGuessedForNewAndUnknownOnes() {
    repeat(500, i -> learn(about("s" + i), usually("timeout", 0.8)));

    assertThat(firstGuess(about("never-seen"))).isEqualTo("timeout");
    assertThat(firstOdds(new Question(TOPIC, null, List.of()))).isCloseTo(0.8, within(0.1));
  }

  @Test
  void onceEveryAnswerHasChangedARareValueDoesNotKeepItsOldOne() {
    repeat(10, _ -> learn(about("rare"), "old"));
    learnFiftyServices(2_000, "team", 0.9);
    assertThat(firstGuess(about("rare"))).isEqualTo("old");

    learnFiftyServices(1_000, "squad", 0.9);

    assertThat(firstGuess(about("s7"))).isEqualTo("squad7");
    assertThat(firstOdds(about("rare"))).isLessThan(0.1);
  }

  @Test
  void runOfACommonSecondAnswerIsNotDrift() {
    repeat(300, i -> learn(about("cart"), i % 3 == 0 ? "low" : "high"));

    repeat(4, _ -> learn(about("cart"), "low"));

    assertThat(predictor.learn(about("cart"), answer("high"))).isTrue();
  }

  @Test
  void overheardAnswerFillsAGapButNeverOutweighsRealOnes() {
    learnFiftyServices(1_000, "team", 1);

    assertThat(predictor.overhear(about("new"), answer("core"))).isTrue();
    repeat(100, _ -> predictor.overhear(about("s7"), answer("nobody")));

    assertThat(firstGuess(about("new"))).isEqualTo("core");
    assertThat(firstGuess(about("s7"))).isEqualTo("team7");
  }

  @Test
  void findsTheInputThatMatters() {
    repeat(
        500,
        i -> {
          int region = random.nextInt(5);
          learn(
              about("cart", clue("input.alert", i), clue("input.region", region)), "zone" + region);
        });

    Question question = about("cart", clue("input.alert", "new"), clue("input.region", 3));
    assertThat(firstGuess(question)).isEqualTo("zone3");
    assertThat(firstOdds(question)).isGreaterThan(0.9);
  }

  @Test
  void asksToBeAskedAgainUntilTheOutputThatMattersIsKnown() {
    repeat(
        500,
        _ -> {
          int cause = random.nextInt(5);
          learn(about("cart", clue("steps.cause", cause)), "fix" + cause);
        });

    Question informed = about("cart", clue("steps.cause", 2));
    assertThat(predictor.guess(about("cart")).provisional()).isTrue();
    assertThat(predictor.guess(informed).provisional()).isFalse();
    assertThat(firstGuess(informed)).isEqualTo("fix2");
  }

  @Test
  void timestampDoesNotHideWhatTheOtherArgumentsSayTogether() {
    repeat(
        1_000,
        i -> {
          int x = random.nextInt(4);
          int y = random.nextInt(4);
          learn(query(x, y, i), "sum" + (x + y) % 4);
        });

    assertThat(firstGuess(query(1, 2, -1))).isEqualTo("sum3");
    assertThat(firstOdds(query(1, 2, -1))).isGreaterThan(0.9);
  }

  private static Question query(int x, int y, int time) {
    var arguments = List.of(clue("args.x", x), clue("args.y", y), clue("args.time", time));
    return new Question(TOPIC, arguments, List.of());
  }

  @Test
  void echoOfAnArgumentIsGuessedForAValueNeverSeen() {
    List.of("cart", "search", "billing").forEach(name -> learn(about(name), name + "-db"));

    assertThat(firstGuess(about("checkout"))).isEqualTo("checkout-db");
    assertThat(predictor.guess(new Question(TOPIC, null, List.of())).guesses()).isEmpty();
  }

  @Test
  void answerThatOftenEqualsAClueByChanceIsNotTakenForAnEcho() {
    repeat(
        1_000,
        _ ->
            learn(
                about("cart", clue("steps.a", usually("timeout", 0.7))), usually("timeout", 0.9)));

    Question question = about("cart", clue("steps.a", "refused"));
    assertThat(firstGuess(question)).isEqualTo("timeout");
    assertThat(firstOdds(question)).isCloseTo(0.9, within(0.06));
  }

  @Test
  void followsOneAnswerThatDrifts() {
    repeat(200, _ -> learn(about("cart"), "alice"));
    learn(about("cart"), "bob");
    assertThat(firstGuess(about("cart"))).isEqualTo("alice");

    repeat(3, _ -> learn(about("cart"), "bob"));

    assertThat(firstGuess(about("cart"))).isEqualTo("bob");
  }

  @Test
  void oddsFallInALongOutageAndReturnWithNewAnswers() {
    learnFiftyServices(5_000, "team", 0.8);

    learnFiftyServices(1_050, "team", 0.2);
    assertThat(meanOdds()).isLessThan(0.4);

    learnFiftyServices(400, "squad", 0.8);
    assertThat(firstGuess(about("s7"))).isEqualTo("squad7");
    assertThat(meanOdds()).isGreaterThan(0.65);
  }

  @Test
  void staysWithinItsBytesAndKeepsWhatIsInUse() {
    predictor = new TablePredictor(200_000);

    repeat(
        20_000,
        i -> {
          var topic = new Topic("default", "old" + i % 500, "find", "uses");
          learn(new Question(topic, List.of(clue("args.id", i)), List.of()), "answer" + i);
          learn(about("cart"), "alice");
          assertThat(predictor.bytes()).isLessThanOrEqualTo(200_000);
        });

    assertThat(firstGuess(about("cart"))).isEqualTo("alice");
    assertThat(predictor.save().stream().mapToInt(piece -> piece.length).sum()).isLessThan(400_000);
  }

  @Test
  void aLargeHeapHoldsManyBusyNamespacesAndSavesWhatASmallOneCould() {
    predictor = new TablePredictor(512 << 20);
    Clue[] inputs =
        IntStream.range(0, 10).mapToObj(i -> clue("input." + i, i)).toArray(Clue[]::new);
    Question question = about("cart", inputs);
    List<Question> questions =
        IntStream.range(0, 3_000)
            .mapToObj(i -> new Topic("team-" + i % 60, "triage", "step" + i / 60, "uses"))
            .map(topic -> new Question(topic, question.arguments(), question.context()))
            .toList();

    questions.forEach(each -> learn(each, "alice"));

    assertThat(questions.stream().filter(it -> predictor.guess(it).guesses().isEmpty()).count())
        .isZero();
    assertThat(predictor.save().size()).isBetween(1_000, 2_999);
  }

  @Test
  void savedTablesGuessTheSame() {
    learnFiftyServices(2_000, "team", 0.8);
    Forecast before = predictor.guess(about("s7"));
    List<byte[]> saved = predictor.save();

    predictor = new TablePredictor(TablePredictor.DEFAULT_MAX_BYTES);
    saved.forEach(predictor::load);

    assertThat(predictor.guess(about("s7"))).isEqualTo(before);
  }
}
