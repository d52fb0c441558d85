package dev.forkline.core.shard.keys;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.LockMessage;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.ShardMail;
import dev.forkline.core.state.WorkflowKey;

/** Sends each message about a lock once all that its namespace has decided is committed. */
public record LockMail(Context context, ShardMail mail) {
  public void toLine(LockMessage message) {
    onceCommitted(message.bid().lock(), message);
  }

  /** For a message that rests only on what is committed already. */
  public void toLineAtOnce(LockMessage message) {
    send(message.bid().lock(), message);
  }

  void toWorkflow(LockMessage message) {
    onceCommitted(message.bid().workflow(), message);
  }

  void toWorkflowAtOnce(LockMessage message) {
    send(message.bid().workflow(), message);
  }

  private void onceCommitted(WorkflowKey to, LockMessage message) {
    context.pendingFacts.then(to.namespace(), () -> send(to, message));
  }

  private void send(WorkflowKey to, LockMessage message) {
    mail.send(to.shard(context.seat.shards()), new KeyMessage.OfLock(message));
  }
}
