package dev.forkline.core.shard.workflow;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.shard.term.ArgsPortions;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Submission;
import org.jspecify.annotations.Nullable;

/**
 * Room for an approval's long message, which every replica keeps on its heap until the step ends.
 * Without room the message is dropped, and worked out again in its turn.
 */
final class MessageRoom {
  private static final int SHORT_CHARS = 1 << 10;

  private final ArgsPortions portions;
  private final ByteBudget.Line line;
  private final Runnable wake;

  private ArgsPortions.@Nullable Portion portion;

  MessageRoom(ArgsPortions portions, Submission workflow, Runnable wake) {
    this.portions = portions;
    line = new ByteBudget.Line(workflow.key().namespace(), Priority.of(workflow.priority()).name());
    this.wake = wake;
  }

  boolean isAwaited() {
    return portion != null && !portion.isGranted();
  }

  /** Returns false if the workflow must ask again when it is woken. */
  boolean admits(String message) {
    if (portion == null && message.length() > SHORT_CHARS) {
      portion = portions.takeForMessage(line, heapBytes(message), wake);
    }
    return !isAwaited();
  }

  /** Counts a message that cannot wait. */
  void hold(String message) {
    if (!admits(message) && portion != null) {
      portion.overdraw(heapBytes(message));
    }
  }

  void giveBack() {
    if (portion != null) {
      portion.close();
      portion = null;
    }
  }

  static Reply.Retrying why(String step) {
    return new Reply.Retrying(
        step,
        0,
        "its long message waits for room. Decide or cancel other approvals, or give the"
            + " coordinators more heap");
  }

  private static long heapBytes(String message) {
    return message.length() * (message.chars().allMatch(c -> c <= 0xff) ? 1L : 2L);
  }
}
