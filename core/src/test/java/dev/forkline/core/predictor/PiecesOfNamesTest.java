package dev.forkline.core.predictor;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PiecesOfNamesTest {
  private static final Topic TOPIC = new Topic("default", "triage", "find", "steps.find.name");

  private TablePredictor predictor = new TablePredictor(TablePredictor.DEFAULT_MAX_BYTES);

  private static Question about(String object) {
    return new Question(TOPIC, null, List.of(Clue.of("input.object", TextNode.valueOf(object))));
  }

  private void learn(Question question, String answer) {
    predictor.learn(question, new Answer(TextNode.valueOf(answer), TextNode.valueOf(answer)));
  }

  private String firstGuess(Question question) {
    return predictor.guess(question).guesses().getFirst().example().textValue();
  }

  /** S stands for a service, N for a namespace and H for a hash. */
  private static String spell(String form, String service, String namespace) {
    String hash = Integer.toHexString(service.hashCode());
    return form.replace("S", service).replace("N", namespace).replace("H", hash);
  }

  @ParameterizedTest
  @CsvSource({
    "S-H-xH, S-H",
    "S-H-xH, S",
    "N/S-H-xH, logs-N-S",
    "data-S-0, S-0",
    "S-0.S.N.svc:5432, N",
    "https://S.example.com/H, S_db@S",
    "arn:aws:rds:N:H:db:S, S"
  })
  void aFewNamesShowHowToCutOneThatWasNeverSeen(String object, String answer) {
    List<String> services = List.of("cart", "search-api", "billing", "mail-relay", "auth");
    List<String> namespaces = List.of("prod", "kube-system", "shop", "edge", "team-blue");
    for (int i = 0; i < services.size(); i++) {
      learn(
          about(spell(object, services.get(i), namespaces.get(i))),
          spell(answer, services.get(i), namespaces.get(i)));
    }
    List<byte[]> saved = predictor.save();
    predictor = new TablePredictor(TablePredictor.DEFAULT_MAX_BYTES);
    saved.forEach(predictor::load);

    assertThat(firstGuess(about(spell(object, "gift-card-ledger", "new-west-two"))))
        .isEqualTo(spell(answer, "gift-card-ledger", "new-west-two"));
  }

  @Test
  void aPieceOfTheInputIsPreferredSinceItIsKnownFromTheStart() {
    for (String service : List.of("cart", "search", "billing", "mail")) {
      var set = Clue.of("args.set", TextNode.valueOf(service + "-7d9f8"));
      learn(new Question(TOPIC, List.of(set), about(service + "-7d9f8-x2k4q").context()), service);
    }

    assertThat(firstGuess(about("ledger-55c4b-q9z1m"))).isEqualTo("ledger");
  }

  @Test
  void aWordThatAllNamesShareIsNoEcho() {
    for (int i = 0; i < 100; i++) {
      learn(about("backend-" + (1_000 + i)), "backend-db");
    }

    assertThat(firstGuess(new Question(TOPIC, null, List.of()))).isEqualTo("backend-db");
  }

  @Test
  void anAnswerIsLookedUpByTheStemOfANewName() {
    for (int i = 0; i < 200; i++) {
      learn(about("service%d-set%d-pod%d".formatted(i % 10, i, i)), "team" + i % 10);
    }

    assertThat(firstGuess(about("service3-new-new"))).isEqualTo("team3");
  }

  @Test
  void oddNamesAreHarmless() {
    var random = new Random(1);
    List<String> parts =
        List.of("-", "/", "--", "abc", "é", "\uFDD0", "\uFDD1", "😀", "x".repeat(60));
    for (int i = 0; i < 3_000; i++) {
      String name =
          random
              .ints(random.nextInt(50), 0, parts.size())
              .mapToObj(parts::get)
              .collect(Collectors.joining());
      learn(about(name), name.substring(random.nextInt(name.length() + 1)));

      assertThat(predictor.guess(about(name)).guesses()).allMatch(guess -> guess.odds() <= 1);
    }
  }
}
