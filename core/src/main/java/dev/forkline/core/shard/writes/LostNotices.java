package dev.forkline.core.shard.writes;

import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Postscript;
import dev.forkline.core.state.WriteId;
import org.jspecify.annotations.Nullable;

/** Reports the notices that will never be delivered. */
public final class LostNotices {
  private LostNotices() {}

  public static void loseUnsent(
      Context context, WriteId notice, @Nullable String tool, String reason) {
    lose(context, notice, new Postscript.Undelivered(tool, Postscript.Fate.FAILED, reason));
  }

  /** Tells the workflow's readers and the operators that nothing more will come of it. */
  static void lose(Context context, WriteId notice, Postscript.Undelivered how) {
    Postscripts.add(context, notice, how);
    reportLost(context, notice, how.error());
  }

  static void reportLost(Context context, WriteId notice, String reason) {
    context.pendingFacts.eventually(
        notice.workflow().namespace(), () -> context.emit(new Effect.NoticeLost(notice, reason)));
  }
}
