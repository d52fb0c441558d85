package dev.forkline.coordinator.learning;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.core.predictor.Answer;
import dev.forkline.core.predictor.Forecast;
import dev.forkline.core.predictor.Predictor;
import dev.forkline.core.predictor.Question;
import dev.forkline.core.predictor.Topic;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;

class UsersPredictorTest {
  private static final TextNode VALUE = TextNode.valueOf("db");
  private static final Question QUESTION =
      new Question(new Topic("default", "triage", "find", "steps.find"), List.of(), List.of());

  private record Careless(DoubleSupplier odds) implements Predictor {
    @Override
    public Forecast guess(Question question) {
      return new Forecast(List.of(new Forecast.Guess(VALUE, odds.getAsDouble())), false);
    }

    @Override
    public boolean learn(Question question, Answer answer) {
      return odds.getAsDouble() > 0;
    }
  }

  @Test
  void exceptionCostsOnlyTheGuess() {
    var predictor = new UsersPredictor(new Careless(() -> Double.parseDouble("high")));

    assertThat(predictor.guess(QUESTION)).isEqualTo(Forecast.NONE);
    assertThat(predictor.learn(QUESTION, new Answer(VALUE, VALUE))).isFalse();
  }

  @Test
  void onlyRealOddsReachThePlanner() {
    assertThat(new UsersPredictor(new Careless(() -> 0.5)).guess(QUESTION).guesses()).hasSize(1);
    assertThat(new UsersPredictor(new Careless(() -> Double.NaN)).guess(QUESTION).guesses())
        .isEmpty();
    assertThat(new UsersPredictor(new Careless(() -> 80)).guess(QUESTION).guesses()).isEmpty();
  }
}
