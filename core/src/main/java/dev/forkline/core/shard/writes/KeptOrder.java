package dev.forkline.core.shard.writes;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.shard.term.ArgsPortions;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.Digests;
import dev.forkline.core.shard.term.RequestDigest;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Write;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Settle;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import org.jspecify.annotations.Nullable;

/**
 * A write's order, and its place in the log. Large arguments stay on the heap only until the store
 * has them, and while an attempt has room for them.
 */
final class KeptOrder {
  private static final Json NO_ARGS = Json.parse("{}");

  private final Context context;
  private final ArgsPortions portions;

  // These two are shared with the threads that take the last look at an attempt.
  private volatile Write.Order order;
  private volatile Tool tool;

  private ArgsPortions.@Nullable Portion room;

  /** Whether the store has it, so that it need not be logged again. */
  private boolean stored;

  private int versions;

  KeptOrder(Context context, ArgsPortions portions, Write.Order order, boolean stored) {
    this.context = context;
    this.portions = portions;
    this.stored = stored;
    tool = Tool.of(order.tool());
    this.order = order;
    if (!stored) {
      pinCheck();
    }
    shed();
  }

  /** Its arguments may be only a size. */
  Write.Order brief() {
    return order;
  }

  Tool tool() {
    return tool;
  }

  /** The size of the arguments that it keeps between attempts. */
  long restingBytes() {
    return isLarge() ? 0 : order.args().size();
  }

  Write.Order whole() {
    if (order.args().standIn() == null) {
      return order;
    }
    Write.Order read = context.store.order(order.id());
    // Only a later leader can have forgotten it, so nothing that this one decides will count.
    return order.withArgs(read == null ? NO_ARGS : read.args());
  }

  /** Brings its arguments in for an attempt. If there is no room yet, {@code onGrant} follows. */
  boolean takeUp(Runnable onGrant) {
    if (room == null && isLarge()) {
      var line = new ByteBudget.Line(namespace(), tool.name() + " " + order.priority(), true);
      room = portions.takeForAttempt(line, order.args().size(), onGrant);
    }
    boolean granted = room == null || room.isGranted();
    order = granted ? whole() : order;
    return granted;
  }

  /** No attempt needs its arguments for now. */
  void putDown() {
    ArgsPortions.Portion held = room;
    room = null;
    if (held != null && stored) {
      held.close();
    } else if (held != null) {
      context.pendingFacts.then(namespace(), held::close); // The journal has them until then.
    }
    shed();
  }

  private void shed() {
    if (stored && isLarge() && (room == null || !room.isGranted())) {
      order = order.withoutArgs();
    }
  }

  private boolean isLarge() {
    return portions.isLarge(order.args().size());
  }

  /**
   * Only for a write that has never left. The next {@link #log} stores it. Another request gets
   * another key, since a backup may hold the old one, which a restored cluster would send.
   */
  void redefine(Tool current) {
    String request = RequestDigest.of(current);
    String key = order.idempotencyKey();
    order =
        whole()
            .withTool(
                current.source(),
                request.equals(RequestDigest.of(tool)) ? key : Digests.of(key, request));
    tool = current;
    pinCheck();
    versions++;
    stored = false;
  }

  /**
   * The next {@link #log} stores it. The time keeps it apart from a key that the cluster of a
   * backup may have made from the same one.
   */
  void renewKey() {
    String key = Digests.of(order.idempotencyKey(), context.nextName());
    order = whole().withTool(order.tool(), key);
    versions++;
    stored = false;
  }

  /** Only the catalog's own {@code settle} is known to fit the catalog's read tool. */
  private void pinCheck() {
    Settle settle = tool.settle();
    if (settle == null) {
      order = order.check() == null ? order : order.withCheck(null);
      return;
    }
    Tool current = context.node.catalog().tool(namespace(), tool.name());
    Tool read = context.node.catalog().tool(namespace(), settle.tool());
    boolean fits = current != null && settle.isSameAs(current.settle());
    order =
        order.withCheck(
            fits && read != null && read.effect() != ToolEffect.WRITE ? read.source() : null);
  }

  void log(Write.State state) {
    long output = state.stage() instanceof Write.Stage.Applied a ? a.output().size() : 0;
    if (stored) {
      context.pendingFacts.record(
          namespace(), order.id(), new Fact.WriteMoved(order.id(), state), output);
      return;
    }
    long check = order.check() == null ? 0 : order.check().size();
    var fact = new Fact.WriteChanged(new Write(whole(), state));
    context.pendingFacts.record(
        namespace(), order.id(), fact, order.args().size() + order.tool().size() + check + output);
    int logged = versions;
    context.pendingFacts.eventually(
        namespace(),
        () -> {
          stored |= logged == versions;
          shed();
        });
  }

  private String namespace() {
    return order.id().workflow().namespace();
  }
}
