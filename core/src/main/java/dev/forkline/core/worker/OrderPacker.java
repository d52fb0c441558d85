package dev.forkline.core.worker;

import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Leaves out of one link's orders what its worker already has, or has no use for. They must arrive
 * in the order in which they were packed, at an {@link OrderUnpacker}.
 */
public final class OrderPacker {
  static final int SLOTS = 256;
  static final int NO_SLOT = -1;

  /** From the least lately used. */
  private final SequencedMap<Json, Integer> slots = new LinkedHashMap<>(16, 0.75f, true);

  /** For an order that others may overtake, so that it neither fills a slot nor uses one. */
  public static Downlink packAlone(ToWorker order) {
    return new Downlink.Packed(withoutCopyOfArgs(withoutSettle(order)), NO_SLOT);
  }

  public Downlink pack(ToWorker order) {
    Json tool = order.definition();
    if (tool == null) {
      return new Downlink.Order(withoutCopyOfArgs(order));
    }
    if (tool.size() > ByteBudget.SMALL_BYTES) {
      return packAlone(order);
    }
    Integer known = slots.get(tool);
    if (known != null) {
      return new Downlink.Packed(withoutCopyOfArgs(order).withDefinition(Json.NULL), known);
    }
    int slot = slots.size() < SLOTS ? slots.size() : slots.pollFirstEntry().getValue();
    slots.put(tool, slot);
    return new Downlink.Packed(withoutCopyOfArgs(withoutSettle(order)), slot);
  }

  private static ToWorker withoutSettle(ToWorker order) {
    Json tool = order.definition();
    return tool == null ? order : order.withDefinition(Tool.forWorkers(tool));
  }

  private static ToWorker withoutCopyOfArgs(ToWorker order) {
    return switch (order) {
      case ToWorker.Read read -> withoutCopyOfArgs(read);
      case ToWorker.StageRead(var read, boolean tells) ->
          new ToWorker.StageRead(withoutCopyOfArgs(read), tells);
      case ToWorker.GoWrite(var staged, ToWorker.Release(var call, var write, long deadline)) ->
          new ToWorker.GoWrite(
              staged, new ToWorker.Release(call.withoutPayload(), write, deadline));
      default -> order;
    };
  }

  private static ToWorker.Read withoutCopyOfArgs(ToWorker.Read read) {
    return new ToWorker.Read(read.call(), read.version().withArgs(Json.NULL), read.deadline());
  }
}
