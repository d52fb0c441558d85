package dev.forkline.core.shard.keys;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.ShardMail;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a key's shard has all the news that its holder's shard had at some moment.
 *
 * <p>It grants the key to a write that cannot exist. A leader of any release gives that back, once
 * it has proved that it still leads, and behind all its earlier reports. A report would not do as
 * the answer, since it does not say which question it follows.
 */
final class HolderProbes {
  private final Context context;
  private final ShardMail mail;
  private final KeyId key;

  private @Nullable WriteId awaited;
  private long sent;
  private long returned;

  HolderProbes(Context context, ShardMail mail, KeyId key) {
    this.context = context;
    this.mail = mail;
    this.key = key;
  }

  /** The number of the first echo that is sent after this moment. */
  long next() {
    return sent + 1;
  }

  /** The number of the latest that has come back. */
  long returned() {
    return returned;
  }

  /** Sends one, unless one is on its way. */
  void send(int shard) {
    if (awaited == null) {
      sent++;
      awaited = new WriteId(new WorkflowKey(key.namespace(), ""), context.nextName(), "", 0);
      mail.tell(shard, key, new KeyMessage.Granted(key, awaited, null));
    }
  }

  /** Waits no longer for the one on its way. Returns whether there was one. */
  boolean giveUp() {
    boolean open = awaited != null;
    awaited = null;
    return open;
  }

  /** Returns whether this is the one on its way. */
  boolean receive(KeyMessage.Settled answer) {
    if (!answer.holder().equals(awaited)) {
      return false;
    }
    awaited = null;
    returned = sent;
    return true;
  }
}
