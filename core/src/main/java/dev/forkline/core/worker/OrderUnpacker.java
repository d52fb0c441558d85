package dev.forkline.core.worker;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.ToWorker;
import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/** Puts back into one link's orders what its {@link OrderPacker} has left out. */
public final class OrderUnpacker {
  private final @Nullable Json[] slots = new @Nullable Json[OrderPacker.SLOTS];

  public ToWorker unpack(Downlink.Packed packed) {
    ToWorker order = packed.message();
    if (Json.NULL.equals(order.definition())) {
      order = order.withDefinition(requireNonNull(slots[packed.slot()], "an empty slot"));
    } else if (packed.slot() != OrderPacker.NO_SLOT) {
      slots[packed.slot()] = order.definition();
    }
    return withCopyOfArgs(order);
  }

  /** Undoes {@link OrderPacker#packAlone}. */
  public static ToWorker unpackAlone(Downlink.Packed packed) {
    return withCopyOfArgs(packed.message());
  }

  private static ToWorker withCopyOfArgs(ToWorker order) {
    return switch (order) {
      case ToWorker.Read read -> withCopyOfArgs(read);
      case ToWorker.StageRead(var read, boolean tells) ->
          new ToWorker.StageRead(withCopyOfArgs(read), tells);
      default -> order;
    };
  }

  private static ToWorker.Read withCopyOfArgs(ToWorker.Read read) {
    return new ToWorker.Read(
        read.call(), read.version().withArgs(read.call().args()), read.deadline());
  }
}
