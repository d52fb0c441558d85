package dev.forkline.core.predictor;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * A predictor's guesses, each with a meaning of its own.
 *
 * @param provisional whether to ask again when more of the earlier outputs are known
 */
public record Forecast(List<Guess> guesses, boolean provisional) {
  public static final Forecast NONE = new Forecast(List.of(), false);

  /** An output, and the odds that the real one will mean the same. Nobody may change the tree. */
  public record Guess(JsonNode example, double odds) {}
}
