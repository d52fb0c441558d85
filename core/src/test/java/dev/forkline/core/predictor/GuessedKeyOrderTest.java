package dev.forkline.core.predictor;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class GuessedKeyOrderTest {
  /** Or a call that passes the guess on would never be the one that the real reply asks for. */
  @Test
  void aGuessHasItsKeysInTheOrderOfTheReplies() {
    var predictor = new TablePredictor(TablePredictor.DEFAULT_MAX_BYTES);
    var topic = new Topic("default", "triage", "find", "steps.find");
    var question = new Question(topic, List.of(), List.of());
    JsonNode reply = Json.parse("{\"time\":1,\"host\":2}").tree();

    predictor.learn(question, new Answer(reply, reply));
    predictor.learn(question, new Answer(reply, reply));

    assertThat(predictor.guess(question).guesses().getFirst().example())
        .hasToString(reply.toString());
  }
}
