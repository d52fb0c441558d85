package dev.forkline.core.shard.writes;

import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Postscript;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds to a workflow's history what becomes of a write that no step waits for. */
public final class Postscripts {
  private Postscripts() {}

  public static void add(Context context, WriteId write, Postscript news) {
    context.pendingFacts.record(
        write.workflow().namespace(),
        new Fact.PostscriptsAdded(write.workflow(), write.nonce(), List.of(news)),
        news instanceof Postscript.Undelivered notice ? notice.error().length() : 0);
  }

  /** Null unless it is a notice that has met trouble, and is not known to have been applied. */
  public static Postscript.@Nullable Undelivered ofNotice(WriteDriver write) {
    if (!write.order().id().isNotice()) {
      return null;
    }
    String tool = Tool.of(write.order().tool()).name();
    return switch (write.state().stage()) {
      case Write.Stage.Due _ when write.isHeld() -> sending(tool, "it is held");
      case Write.Stage.Due(_, String reason, _) -> {
        String why = reason.isEmpty() ? write.obstacle() : reason;
        yield why == null ? null : sending(tool, why);
      }
      case Write.Stage.Released _ ->
          write.state().attempts() == 1 ? null : sending(tool, "it is being tried again");
      case Write.Stage.Checking(String reason) ->
          sending(tool, reason + "; " + write.checkName() + " is looking for it");
      case Write.Stage.InDoubt(String reason, _) ->
          new Postscript.Undelivered(tool, Postscript.Fate.IN_DOUBT, reason);
      case Write.Stage.Failed(String error) ->
          new Postscript.Undelivered(tool, Postscript.Fate.FAILED, error);
      case Write.Stage.Applied _, Write.Stage.Withdrawn _ -> null;
    };
  }

  private static Postscript.Undelivered sending(String tool, String why) {
    return new Postscript.Undelivered(tool, Postscript.Fate.SENDING, why);
  }
}
