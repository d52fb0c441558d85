package dev.forkline.core.predictor;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks what a step will return.
 *
 * @param arguments null if they are not known yet, which asks for the answers that any would get
 * @param context the workflow's inputs, and the earlier outputs that are known for real
 */
public record Question(Topic topic, @Nullable List<Clue> arguments, List<Clue> context) {
  /** Null if it has none of that name. */
  @Nullable Clue clue(String name) {
    for (Clue clue : name.startsWith("args") && arguments != null ? arguments : context) {
      if (clue.name().equals(name)) {
        return clue;
      }
    }
    return null;
  }

  /** Whether no earlier output of its workflow is known. */
  public boolean opensWorkflow() {
    return context.stream().noneMatch(clue -> Clue.isOutput(clue.name()));
  }
}
