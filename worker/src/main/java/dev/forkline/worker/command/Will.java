package dev.forkline.worker.command;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * What its {@link Keeper} is to do with one program if the worker dies now. Both processes run the
 * same code, and nothing of it is stored.
 *
 * @param input null if the program reads a file, or its input has ended
 * @param tree null until the worker has heard that the program has started
 */
record Will(
    PipeEnd.Address output,
    PipeEnd.Address errors,
    PipeEnd.@Nullable Address input,
    @Nullable ProcessTree tree,
    Wish wish)
    implements Serializable {
  /** Times are those of {@link System#nanoTime}, which on Linux all processes share. */
  sealed interface Wish extends Serializable {}

  /** Kill it unless it has exited by then. */
  record AwaitExit(long dueAt) implements Wish {}

  /** Kill this server unless it has answered by then, and otherwise close it. */
  record AwaitAnswer(String request, long dueAt, ProcessTree onceAnswered) implements Wish {}

  record Close() implements Wish {}

  record Kill() implements Wish {}

  record Forget() implements Wish {}

  Will with(@Nullable ProcessTree processes, Wish next) {
    return new Will(output, errors, input, processes, next);
  }

  Will withoutInput() {
    return new Will(output, errors, null, tree, wish);
  }
}
