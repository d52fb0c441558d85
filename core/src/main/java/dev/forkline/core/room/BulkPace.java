package dev.forkline.core.room;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * How fast a node takes on bulk work: large replies, and the items of wide steps. No order of its
 * queues helps a small call once bulk work fills the cores and the disk. So the pace rises while
 * the node's delay is short, and falls when it is not. Namespaces share it equally, and each
 * finishes its oldest work first. Thread-safe.
 */
public final class BulkPace {
  /** Apart from its bytes, a call is about as much work as a reply of this size. */
  public static final int CALL_BYTES = 16 << 10;

  /** Half of the delay at which the node stops guessing. */
  private static final double AIM_MILLIS = 50;

  private static final double FIRST_BYTES_PER_MILLI = 12 << 10;

  /** Bulk work goes on, whatever else delays the node. */
  private static final double LEAST_BYTES_PER_MILLI = 4 << 10;

  /** A delay shows late, so the pace doubles in a second at most. It can fall much faster. */
  private static final double RISE_PER_MILLI = Math.log(2) / 1_000;

  private static final double FALL_PER_MILLI = 2 * RISE_PER_MILLI;

  /** How soon a pace that nothing has tested is forgotten. */
  private static final double MEMORY_MILLIS = 10_000;

  private static final long MAX_SAVED_MILLIS = 200;
  private static final int INSTALMENT_BYTES = 4 * CALL_BYTES;

  private final RoundRobin<String, Bill> bills = new RoundRobin<>();
  private double bytesPerMilli = FIRST_BYTES_PER_MILLI;
  private long savedBytes = (long) (FIRST_BYTES_PER_MILLI * MAX_SAVED_MILLIS);

  /** Work that may go ahead as far as it is paid. */
  public static final class Bill {
    private final String namespace;
    private final long bytes;
    private final boolean hearsOfParts;
    private final Runnable onPayment;
    private final AtomicLong paidBytes = new AtomicLong();
    private volatile boolean cancelled;

    private Bill(String namespace, long bytes, boolean hearsOfParts, Runnable onPayment) {
      this.namespace = namespace;
      this.bytes = bytes;
      this.hearsOfParts = hearsOfParts;
      this.onPayment = onPayment;
    }

    public long paidBytes() {
      return paidBytes.get();
    }

    public boolean isPaid() {
      return paidBytes() == bytes;
    }

    public void cancel() {
      cancelled = true;
    }
  }

  /** Pays what it can at once. {@code onPayment} runs after each later part, on any thread. */
  public Bill bill(String namespace, long bytes, Runnable onPayment) {
    var bill = new Bill(namespace, bytes, true, onPayment);
    open(bill);
    return bill;
  }

  /** Runs the action, now or on any thread, once so much is paid. */
  public void whenPaid(String namespace, long bytes, Runnable action) {
    if (open(new Bill(namespace, bytes, false, action))) {
      action.run();
    }
  }

  /** Returns whether it has been paid at once. */
  private synchronized boolean open(Bill bill) {
    pay(bill, bill.bytes);
    if (!bill.isPaid()) {
      bills.add(bill.namespace, bill);
    }
    return bill.isPaid();
  }

  /** For work that does not wait: whether it can be paid now. */
  public synchronized boolean tryToPay(long bytes) {
    boolean paid = savedBytes >= bytes;
    savedBytes -= paid ? bytes : 0;
    return paid;
  }

  /** Those with work that waits. */
  public synchronized List<String> namespacesWaiting() {
    return List.copyOf(bills.keys());
  }

  public synchronized boolean hasBills() {
    return !bills.isEmpty();
  }

  /** So much time has passed, in which small work has waited so long on the node. */
  public void advance(long millis, long delayMillis) {
    var paid = new LinkedHashSet<Bill>();
    synchronized (this) {
      steer(millis, delayMillis);
      savedBytes =
          (long) Math.min(savedBytes + millis * bytesPerMilli, MAX_SAVED_MILLIS * bytesPerMilli);
      for (Bill next = nextToPay(); next != null; next = nextToPay()) {
        if (!next.cancelled) {
          pay(next, INSTALMENT_BYTES);
          if (next.hearsOfParts || next.isPaid()) {
            paid.add(next);
          }
          if (!next.isPaid()) {
            bills.addFirst(next.namespace, next);
          }
        }
      }
    }
    paid.forEach(bill -> bill.onPayment.run());
  }

  private @Nullable Bill nextToPay() {
    return savedBytes > 0 ? bills.poll() : null;
  }

  private void pay(Bill bill, long atMostBytes) {
    long part = Math.min(Math.min(atMostBytes, savedBytes), bill.bytes - bill.paidBytes());
    savedBytes -= part;
    bill.paidBytes.addAndGet(part);
  }

  private void steer(long millis, long delayMillis) {
    double error = Math.clamp(Math.log(AIM_MILLIS / Math.max(1, delayMillis)), -2, 1);
    if (error < 0 || !bills.isEmpty()) {
      bytesPerMilli *= Math.exp(millis * error * (error < 0 ? FALL_PER_MILLI : RISE_PER_MILLI));
    } else {
      bytesPerMilli +=
          (FIRST_BYTES_PER_MILLI - bytesPerMilli) * Math.min(1, millis / MEMORY_MILLIS);
    }
    bytesPerMilli = Math.max(LEAST_BYTES_PER_MILLI, bytesPerMilli);
  }
}
