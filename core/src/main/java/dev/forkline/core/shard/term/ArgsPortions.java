package dev.forkline.core.shard.term;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.core.port.ArgsRoom;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.shard.Event;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Invocation;
import dev.forkline.runbook.model.ItemRows;
import dev.forkline.runbook.tool.Tool;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one leader holds of its node's {@link ArgsRoom}, and the way to each part for a grant. */
public final class ArgsPortions {
  private final Context context;
  private final ArgsRoom room;

  /** The shard's own, since a replica holds its messages whether or not it leads. */
  private final ByteBudget messages;

  private final Map<Long, Portion> open = new LinkedHashMap<>();

  public ArgsPortions(Context context) {
    this.context = context;
    room = context.node.workers().argsRoom();
    messages = context.node.workers().messageBudget(context.seat.shards());
  }

  public boolean isLarge(long bytes) {
    return bytes > room.smallBytes();
  }

  public static long bytesOf(Demand.Calls calls) {
    long args = 0;
    for (Invocation item : calls.items()) {
      args += item.args().size();
    }
    ItemRows roster = calls.roster();
    return args
        + (roster == null ? 0 : roster.items().stream().mapToLong(it -> it.value().size()).sum());
  }

  /** All that a tool's limits read of a call's arguments. */
  public static Json bucketOf(Tool tool, Supplier<Json> args) {
    String name = tool.maxRatePer();
    if (name == null) {
      return Json.NULL;
    }
    ObjectNode bucket = JsonNodeFactory.instance.objectNode();
    args.get().view().optional(name).ifPresent(value -> bucket.set(name, value));
    return Json.of(bucket);
  }

  /** Takes room for so many bytes, or queues for it. In that case {@code onGrant} follows. */
  public Portion take(ByteBudget.Line line, long bytes, Runnable onGrant) {
    return take(room.steps().portion(line), bytes, onGrant);
  }

  /** The same, for an attempt at a write. */
  public Portion takeForAttempt(ByteBudget.Line line, long bytes, Runnable onGrant) {
    return take(room.attempts().portion(line), bytes, onGrant);
  }

  /** The same, for an approval's message. */
  public Portion takeForMessage(ByteBudget.Line line, long bytes, Runnable onGrant) {
    return take(messages.portion(line), bytes, onGrant);
  }

  private Portion take(ByteBudget.Reservation empty, long bytes, Runnable onGrant) {
    var portion = new Portion(empty, onGrant);
    Runnable post = () -> context.node.post().accept(new Event.Admitted(portion.ticket));
    portion.granted = portion.held.growTo(bytes, post);
    return portion;
  }

  /** Null unless there is so much to spare. Nothing that must be done waits for such room. */
  public @Nullable Portion spare(ByteBudget.Line line, long bytes) {
    var portion = new Portion(room.steps().portion(line), () -> {});
    portion.granted = portion.held.tryGrowTo(bytes, ByteBudget.Need.SPARE);
    if (!portion.granted) {
      portion.close();
    }
    return portion.granted ? portion : null;
  }

  public void admitted(long ticket) {
    Portion portion = open.get(ticket);
    if (portion != null) {
      portion.granted = true;
      portion.onGrant.run();
    }
  }

  public void closeAll() {
    List.copyOf(open.values()).forEach(Portion::close);
  }

  /** Room for the arguments of one step or write, or a place in the queue for it. */
  public final class Portion {
    private final long ticket = context.nextTicket();
    private final ByteBudget.Reservation held;
    private final Runnable onGrant;
    private boolean granted;

    private Portion(ByteBudget.Reservation held, Runnable onGrant) {
      this.onGrant = onGrant;
      this.held = held;
      open.put(ticket, this);
    }

    public boolean isGranted() {
      return granted;
    }

    /** Stops waiting, and holds so much whether or not it fits. */
    public void overdraw(long bytes) {
      held.resize(bytes);
      held.stopWaiting();
      granted = true;
    }

    public void close() {
      open.remove(ticket);
      held.close();
    }
  }
}
