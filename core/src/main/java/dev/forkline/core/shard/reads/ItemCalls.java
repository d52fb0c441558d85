package dev.forkline.core.shard.reads;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * The calls of a step in its turn, in the order of its items. It starts them as far as there is
 * room, and none that the serial run is not expected to reach: that run fails at the item with
 * which the outputs pass their limit.
 */
public final class ItemCalls {
  private final WorkflowReads reads;
  private final int items;
  private final IntFunction<ReadCall> callOfItem;
  private final List<ReadCall> calls;

  public ItemCalls(WorkflowReads reads, int items, IntFunction<ReadCall> callOfItem) {
    this.reads = reads;
    this.items = items;
    this.callOfItem = callOfItem;
    calls = new ArrayList<>(Math.min(items, 16));
  }

  /**
   * After a change of their tool, which may have left some calls as they are and replaced others.
   */
  public void findAgain() {
    for (int item = 0; item < calls.size(); item++) {
      calls.set(item, callOfItem.apply(item)).leaveQueue();
    }
  }

  /** Gives the calls their turn, and returns those of the first items. */
  public List<ReadCall> advance(Consumer<ReadCall> giveTurn) {
    if (items == 0) {
      return calls;
    }
    ReadCall first = callOfItem.apply(0);
    // Their versions differ only in their arguments, so a new round or definition renames all.
    if (calls.isEmpty() || !calls.getFirst().equals(first)) {
      calls.forEach(ReadCall::leaveQueue);
      calls.clear();
      calls.add(first);
    }
    StepRoom room = first.room();
    room.expect(items);
    int expectedBytes = items == 1 ? 0 : room.expectedBytes();
    long landedBytes = 0;
    long awaitedBytes = 0;
    for (int item = 0; item < items; item++) {
      boolean starts =
          item == 0
              || (!room.isWaiting() && landedBytes + awaitedBytes <= Limits.MAX_FOR_EACH_BYTES);
      if (item == calls.size()) {
        if (!starts) {
          break;
        }
        calls.add(callOfItem.apply(item));
      }
      ReadCall call = calls.get(item);
      // One that has ended starts nothing, and if it was adopted it dates the step's turn.
      if (starts || !call.isInTurn() || call.output() != null || call.hasFailed()) {
        giveTurn.accept(call);
      }
      Json output = call.output();
      landedBytes += output == null ? 0 : output.size();
      awaitedBytes += output == null && !call.hasFailed() ? expectedBytes : 0;
      if (landedBytes > Limits.MAX_FOR_EACH_BYTES) {
        dropAfter(item);
        break;
      }
    }
    room.giveBackUnused();
    return calls;
  }

  /** The step will fail at this item or before, and only those can still say for what reason. */
  private void dropAfter(int item) {
    List<ReadCall> later = calls.subList(item + 1, calls.size());
    if (!later.isEmpty()) {
      var needless = new HashSet<>(later);
      later.clear();
      calls.forEach(needless::remove);
      reads.retire(needless::contains, List.of());
    }
  }
}
