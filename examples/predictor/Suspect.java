package example;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.forkline.core.predictor.Answer;
import dev.forkline.core.predictor.Forecast;
import dev.forkline.core.predictor.Predictor;
import dev.forkline.core.predictor.Question;
import java.util.List;

/** Guesses that the culprit is whom the alert suspects. It needs no earlier runs for that. */
public final class Suspect implements Predictor {
  @Override
  public Forecast guess(Question question) {
    if (!question.topic().uses().endsWith(".culprit")) {
      return Forecast.NONE;
    }
    List<Forecast.Guess> guesses =
        question.context().stream()
            .filter(clue -> clue.name().equals("input.suspect"))
            .map(clue -> JsonNodeFactory.instance.objectNode().<JsonNode>set("culprit", clue.value()))
            .map(output -> new Forecast.Guess(output, 0.8))
            .toList();
    return new Forecast(guesses, false);
  }

  @Override
  public boolean learn(Question question, Answer answer) {
    return guess(question).guesses().stream()
        .anyMatch(guess -> guess.example().equals(answer.example()));
  }
}
