package dev.forkline.coordinator.workers;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.CallId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.OrderPacker;
import dev.forkline.transport.Link;
import dev.forkline.transport.Parcel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The orders with large arguments that wait for one worker to have room, and any that wait for its
 * line. The worker knows nothing of them yet, so this answers for it.
 */
final class LargeOrders {
  /** Lower than for replies: nothing else stops a burst of orders that are sent plainly. */
  private static final int SMALL_ARGS_BYTES = 4 << 10;

  private static final ByteBudget.Line QUESTIONS = new ByteBudget.Line("", "questions");

  private static final class Waiting {
    final ToWorker order;
    private final BooleanSupplier lastLook;
    volatile boolean withdrawn;

    Waiting(ToWorker order, BooleanSupplier lastLook) {
      this.order = order;
      this.lastLook = lastLook;
    }

    boolean mayLeave() {
      return !withdrawn && lastLook.getAsBoolean();
    }

    byte[] encode(Link link, Function<ToWorker, Downlink> packer) {
      if (withdrawn && order instanceof ToWorker.StageWrite staged) {
        return link.encode(OrderPacker.packAlone(new ToWorker.Withdraw(staged.call().id())));
      }
      Downlink packed = packer.apply(order);
      return link.encode(mayLeave() ? packed : packed.withdrawn());
    }
  }

  private final Link link;
  private final OrderPacker packer;
  private final Consumer<FromWorker> leaders;
  private final Map<CallId, Waiting> waiting = new ConcurrentHashMap<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private final AtomicInteger smallReads = new AtomicInteger();

  /** They wait only on a pool's link, which has one namespace and so one such line. */
  private volatile ByteBudget.@Nullable Line lineOfSmallReads;

  /** All that packs with {@code packer} holds its lock until its message is queued. */
  LargeOrders(Link link, OrderPacker packer, Consumer<FromWorker> leaders) {
    this.packer = packer;
    this.link = link;
    this.leaders = leaders;
  }

  /** Returns false for an order that is to be sent plainly. */
  boolean take(ToWorker order, BooleanSupplier mayLeave) {
    return switch (order) {
      case ToWorker.Read _, ToWorker.Release _, ToWorker.StageRead _, ToWorker.StageWrite _ ->
          offer(requireNonNull(order.payload()), order, mayLeave);
      case ToWorker.Withdraw(var staged) -> {
        withdraw(staged, ToWorker.StageWrite.class);
        yield false; // Its first piece may have left.
      }
      case ToWorker.Warm(var tool) ->
          tool.size() > ByteBudget.SMALL_BYTES; // It is not worth sending.
      // It would overtake its write, and so stop that from ever being sent.
      case ToWorker.Inquire(var call, var write, _) when isToLeave(call) -> {
        leaders.accept(new FromWorker.WriteOpen(call, write, 0L)); // The tool has not had it.
        yield true;
      }
      // After a new link there may be thousands. The gateway answers for each meanwhile.
      case ToWorker.Inquire inquiry
          when link.isBackedUp()
              && link.format() >= Formats.SIXTH
              && !waiting.containsKey(inquiry.call()) -> {
        queue(QUESTIONS, order);
        yield true;
      }
      // Its job has not crossed either, and a burst of jobs has one for each.
      case ToWorker.Renew(var jobs) ->
          jobs.size() == 1 && waiting.containsKey(jobs.getFirst()) && queueBehindSmallReads(order);
      case ToWorker.Forget(var calls) ->
          (calls.size() == 1 && withdraw(calls.getFirst(), ToWorker.Release.class))
              || queueBehindSmallReads(order);
      default -> false;
    };
  }

  /** Returns whether a write was waiting. That is how a leader on another node takes it back. */
  private boolean withdraw(CallId call, Class<? extends ToWorker> kind) {
    Waiting found = waiting.get(call);
    if (found == null || !kind.isInstance(found.order)) {
      return false;
    }
    found.withdrawn = true;
    return true;
  }

  /** Once a worker has forgotten a read, it refuses each earlier one that comes in one frame. */
  private boolean queueBehindSmallReads(ToWorker forget) {
    ByteBudget.Line line = lineOfSmallReads;
    if (line == null || smallReads.get() == 0) {
      return false;
    }
    queue(line, forget);
    return true;
  }

  private void queue(ByteBudget.Line line, ToWorker order) {
    link.send(new Parcel(line, 0, () -> link.encode(new Downlink.Order(order)), () -> {}));
  }

  /** A withdrawn write may be overtaken, so that its leader learns of that without more delay. */
  private boolean isToLeave(CallId call) {
    Waiting found = waiting.get(call);
    return found != null && found.mayLeave();
  }

  private boolean offer(ToolCall call, ToWorker order, BooleanSupplier mayLeave) {
    boolean small =
        call.args().size() <= SMALL_ARGS_BYTES && call.tool().size() <= ByteBudget.SMALL_BYTES;
    if (small && !link.isBackedUp()) {
      return false;
    }
    var entry = new Waiting(order, mayLeave);
    waiting.put(call.id(), entry);
    int bytes = call.args().size() + call.tool().size();
    waitingBytes.addAndGet(bytes);
    boolean isSmallRead =
        small && (order instanceof ToWorker.Read || order instanceof ToWorker.StageRead);
    Runnable onGone =
        () -> {
          waiting.remove(call.id());
          waitingBytes.addAndGet(-bytes);
          if (isSmallRead) {
            smallReads.decrementAndGet();
          }
        };
    // Together, so that a write need not wait for a turn of each of their steps.
    var line = isSmallRead ? new ByteBudget.Line(call.workflow().namespace(), "") : call.line();
    if (isSmallRead) {
      lineOfSmallReads = line;
      smallReads.incrementAndGet();
    }
    link.send(
        new Parcel(
            line,
            small ? 0 : bytes,
            () -> entry.encode(link, small ? this::packWhole : OrderPacker::packAlone),
            onGone));
    return true;
  }

  /** For one that is written at once, and so keeps the packer's order unless another is queued. */
  private Downlink packWhole(ToWorker order) {
    synchronized (packer) {
      return link.waitingBytes() == 0 ? packer.pack(order) : OrderPacker.packAlone(order);
    }
  }

  long waitingBytes() {
    return waitingBytes.get();
  }

  /** Keeps the leaders from giving up on the reads. */
  void reportDelays() {
    waiting.entrySet().stream()
        .filter(each -> each.getValue().order instanceof ToWorker.Read)
        .map(Map.Entry::getKey)
        .collect(Collectors.groupingBy(CallId::shard))
        .forEach((shard, calls) -> leaders.accept(new FromWorker.ReadsDelayed(shard, calls)));
  }
}
