package dev.forkline.core.shard.requests;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Act;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.WorkflowKey;

/** Puts what a client has done in the audit trail. */
final class Acts {
  private Acts() {}

  /** Call it in the event in which the act takes effect, so that one batch commits both. */
  static void log(Context context, String by, Act.Kind kind, WorkflowKey target) {
    if (context.hasFormat(Formats.SIXTH)) {
      long timeOfDay = context.now() - context.node.clockLeadMillis().getAsLong();
      String id = context.seat.shard() + "-" + context.seat.term() + "-" + context.nextTicket();
      context.pendingFacts.record(
          target.namespace(), new Fact.Acted(new Act(timeOfDay, id, by, kind, target)), 0);
    }
  }
}
