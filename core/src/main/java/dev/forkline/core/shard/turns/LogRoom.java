package dev.forkline.core.shard.turns;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.shard.term.ArgsPortions;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/**
 * Room for one large value that a workflow has worked out and is about to log: a notice's or an
 * undo's arguments, or an output. Without room the value is dropped, and worked out again in its
 * turn.
 *
 * <p>It is not taken from the steps' room, which a failing read holds while its notice is made.
 */
public final class LogRoom {
  private final Context context;
  private final ArgsPortions portions;
  private final ByteBudget.Line line;
  private final Runnable wake;

  private ArgsPortions.@Nullable Portion portion;
  private long portionBytes;

  public LogRoom(Context context, ArgsPortions portions, Submission workflow, Runnable wake) {
    this.wake = wake;
    this.context = context;
    this.portions = portions;
    line = new ByteBudget.Line(workflow.key().namespace(), Priority.of(workflow.priority()).name());
  }

  /** While it is, there is no point in working out the value. */
  public boolean isAwaited() {
    return portion != null && !portion.isGranted();
  }

  public boolean isLarge(@Nullable Json value) {
    return value != null && portions.isLarge(value.size());
  }

  /** Returns false if the workflow must ask again when it is woken. */
  public boolean admits(@Nullable Json value) {
    if (value == null || !isLarge(value)) {
      return true;
    }
    if (portion == null || portionBytes < value.size()) {
      giveBack();
      portionBytes = value.size();
      portion = portions.takeForAttempt(line, portionBytes, wake);
    }
    return portion.isGranted();
  }

  /** What has been logged stays on the heap until it is committed. */
  public void giveBack() {
    if (portion != null) {
      context.pendingFacts.then(line.namespace(), portion::close);
      portion = null;
    }
  }
}
