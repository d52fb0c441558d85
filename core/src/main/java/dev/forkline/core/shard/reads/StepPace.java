package dev.forkline.core.shard.reads;

import dev.forkline.core.room.BulkPace;
import dev.forkline.core.room.ReadRoom;
import org.jspecify.annotations.Nullable;

/** Holds the calls of a wide step to the node's {@link BulkPace}. A narrow one is free. */
final class StepPace {
  private final BulkPace pace;
  private final String namespace;
  private final Runnable onPayment;
  private BulkPace.@Nullable Bill bill;

  /** Calls that are free, or paid for other than by the present bill. */
  private long coveredCalls;

  private long startedCalls;
  private int items = 1;

  StepPace(ReadRoom room, String namespace, Runnable onPayment) {
    this.namespace = namespace;
    this.onPayment = onPayment;
    pace = room.pace();
    coveredCalls = room.unpacedCalls();
  }

  /** Its turn has come, and it has so many items. */
  void expect(int count) {
    if (items != count && count > coveredCalls) {
      coveredCalls = startedCalls; // Or many wide steps would all start their first few at once.
    }
    items = count;
  }

  /** Whether a call in its turn may start now. If not, {@code onPayment} follows. */
  boolean allowsInTurn() {
    if (!hasPaidCall() && (bill == null || bill.isPaid())) {
      coveredCalls += paidCalls();
      long calls = Math.max(1, items - startedCalls);
      bill = pace.bill(namespace, calls * BulkPace.CALL_BYTES, onPayment);
    }
    return hasPaidCall();
  }

  boolean allowsEarly() {
    if (!hasPaidCall() && pace.tryToPay(BulkPace.CALL_BYTES)) {
      coveredCalls++;
    }
    return hasPaidCall();
  }

  void started() {
    startedCalls++;
  }

  boolean isWaiting() {
    return bill != null && !bill.isPaid() && !hasPaidCall();
  }

  void cancel() {
    if (bill != null) {
      bill.cancel();
    }
  }

  private boolean hasPaidCall() {
    return startedCalls < coveredCalls + paidCalls();
  }

  private long paidCalls() {
    return bill == null ? 0 : bill.paidBytes() / BulkPace.CALL_BYTES;
  }
}
