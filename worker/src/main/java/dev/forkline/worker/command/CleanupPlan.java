package dev.forkline.worker.command;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * What its {@link PipeKeeper} is to do with one program if the worker dies now. Both processes run
 * the same code, and nothing of it is stored.
 *
 * @param hasInput false if the program reads a file, or its input has ended
 * @param tree null until the worker has heard that the program has started
 */
record CleanupPlan(boolean hasInput, @Nullable ProcessTree tree, Wish wish)
    implements Serializable {
  /** Times are those of {@link System#nanoTime}, which on Linux all processes share. */
  sealed interface Wish extends Serializable {}

  /** Kill it unless it has exited by then. */
  record AwaitExit(long dueAt) implements Wish {}

  /** Kill this server unless it has answered by then, and otherwise close it. */
  record AwaitAnswer(String request, long dueAt, ProcessTree onceAnswered) implements Wish {}

  record Close() implements Wish {}

  record Kill() implements Wish {}

  CleanupPlan with(@Nullable ProcessTree processes, Wish next) {
    return new CleanupPlan(hasInput, processes, next);
  }

  CleanupPlan withoutInput() {
    return new CleanupPlan(false, tree, wish);
  }

  String asWord() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new ObjectOutputStream(bytes)) {
      out.writeObject(this);
    }
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  static CleanupPlan in(String word) throws IOException, ClassNotFoundException {
    return (CleanupPlan)
        new ObjectInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(word)))
            .readObject();
  }
}
