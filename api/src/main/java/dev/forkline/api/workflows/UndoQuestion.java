package dev.forkline.api.workflows;

import dev.forkline.api.http.RequestFields;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Phase;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a bulk resolve says of the undos that a restore has lost. Its list shows no reasons, so its
 * word on a write must not pass for an answer about them.
 *
 * @param notUndone whether the request says that the old cluster undid nothing since the backup
 */
record UndoQuestion(boolean notUndone) {
  static UndoQuestion read(RequestFields body) {
    return new UndoQuestion(body.flag("not_undone", false));
  }

  /** Null if the request may settle this doubt. */
  @Nullable String refusal(Doubt doubt) {
    if (doubt.restored() != null && doubt.write().isUndo()) {
      return "The old cluster may have made this undo. Resolve it by itself.";
    }
    return doubt.asksAboutUndos() && !notUndone
        ? "The old cluster may have undone its writes. Resolve it by itself, or say with not_undone (--not-undone) that it undid none."
        : null;
  }

  Optional<String> refusal(@Nullable Phase phase) {
    return phase instanceof Phase.Doubting doubting
        ? Optional.ofNullable(refusal(doubting.all().getFirst().doubt()))
        : Optional.empty();
  }
}
