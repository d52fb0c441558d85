package dev.forkline.core.predictor;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks what a step will return.
 *
 * @param arguments null if they are not known yet, which asks for the answers that any would get
 * @param context the workflow's inputs, and the earlier outputs that are known for real
 */
public record Question(Topic topic, @Nullable List<Clue> arguments, List<Clue> context) {
  /** A clue, or a {@link Piece} of one. Null if it has none of that name. */
  @Nullable Clue clue(String name) {
    for (Clue clue : Clue.isArgument(name) && arguments != null ? arguments : context) {
      if (clue.name().equals(name)) {
        return clue;
      }
    }
    Piece piece = Piece.named(name);
    String text = piece == null ? null : piece.in(this);
    return text == null ? null : new Clue(name, TextNode.valueOf(text));
  }

  /** Whether no earlier output of its workflow is known. */
  public boolean opensWorkflow() {
    return context.stream().noneMatch(clue -> Clue.isOutput(clue.name()));
  }
}
