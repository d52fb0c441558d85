package dev.forkline.worker.http;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.worker.Waits;
import dev.forkline.runbook.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The heap that one call's replies fill, from their first bytes until its output has left the
 * worker. Without room, a reply waits in its socket, and the call's time-out waits too.
 * Thread-safe.
 */
public final class ReplyRoom implements AutoCloseable {
  private static final long MIB = 1 << 20;

  /** The largest reply that this process takes, which is less than the limit in a small heap. */
  public static final int LARGEST_BYTES =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / (24 * MIB) * MIB,
          Limits.MAX_OUTPUT_BYTES,
          Limits.MAX_REPLY_BYTES);

  /** The values that an expression may read of such a reply. Each takes up to 300 bytes. */
  public static final long MOST_VALUES = LARGEST_BYTES / 32;

  private static final ByteBudget OF_NO_CALL =
      new ByteBudget(Runtime.getRuntime().maxMemory() / 64);

  private final ByteBudget.Reservation portion;

  private final LongSupplier clock;
  private final LongSupplier stalledMillis;
  private final Consumer<Boolean> onWait;
  private final Waits waits = new Waits();
  private final List<Runnable> waiting = new ArrayList<>(0);
  private long bytes;
  private volatile boolean unwanted;
  private volatile boolean needed;

  /**
   * @param stalledMillis for how long the worker has ever stood still
   * @param onWait hears true when a wait begins, and false when it ends
   */
  public ReplyRoom(
      ByteBudget.Reservation portion,
      LongSupplier clock,
      LongSupplier stalledMillis,
      Consumer<Boolean> onWait) {
    long before = stalledMillis.getAsLong();
    this.stalledMillis = () -> stalledMillis.getAsLong() - before;
    this.portion = portion;
    this.clock = clock;
    this.onWait = onWait;
  }

  /** For a request that is no part of a call. Its time-out waits for no room. */
  public static ReplyRoom ofNoCall(String namespace) {
    return new ReplyRoom(
        OF_NO_CALL.portion(new ByteBudget.Line(namespace, "")), () -> 0, () -> 0, _ -> {});
  }

  /** For the only request of a process. */
  public static ReplyRoom unlimited() {
    return new ReplyRoom(
        ByteBudget.unlimited().portion(new ByteBudget.Line("", "")), () -> 0, () -> 0, _ -> {});
  }

  public ByteBudget.Line line() {
    return portion.line();
  }

  /**
   * Returns false if it must wait for so many more bytes. {@code goOn} then runs, on any thread.
   */
  public boolean take(long moreBytes, Runnable goOn) {
    long wanted;
    synchronized (this) {
      bytes += moreBytes;
      wanted = bytes;
      waiting.add(goOn);
      beginWait();
    }
    if (!portion.growTo(wanted, this::wakeAll)) {
      return false;
    }
    // Another request of the call may have waited for less, or have been woken with this one.
    boolean unwoken;
    synchronized (this) {
      unwoken = waiting.remove(goOn);
    }
    if (unwoken) {
      endWait();
    }
    wakeAll();
    return unwoken;
  }

  /** Gives back a part of what it took, for bytes that are not coming. */
  void giveBack(long unusedBytes) {
    long left;
    synchronized (this) {
      bytes = Math.max(0, bytes - unusedBytes);
      left = bytes;
    }
    portion.resize(left);
  }

  /** Whether its line is within its share, so that an output of unknown size may be made. */
  public boolean isAmple() {
    return portion.isWithinShare();
  }

  public synchronized boolean holdsAny() {
    return bytes > 0;
  }

  /** Says what the call really holds. */
  public void hold(long realBytes) {
    long counted = realBytes > ByteBudget.SMALL_BYTES ? realBytes : 0;
    synchronized (this) {
      if (counted == bytes) {
        return;
      }
      bytes = counted;
    }
    portion.resize(counted);
  }

  public synchronized void beginWait() {
    waits.begin(clock.getAsLong() - stalledMillis.getAsLong());
    onWait.accept(true);
  }

  public synchronized void endWait() {
    waits.end(clock.getAsLong() - stalledMillis.getAsLong());
    onWait.accept(false);
  }

  /** Its waits and the worker's stalls. A stall during a wait counts once. */
  public synchronized long waitedMillis() {
    long stalled = stalledMillis.getAsLong();
    return waits.millis(clock.getAsLong() - stalled) + stalled;
  }

  /** Nobody will use the reply, so it need not be kept. */
  public void giveUp() {
    unwanted = true;
    if (!needed) {
      close();
    }
  }

  /** The replies about a job are needed even then, to cancel it and to learn when it has ended. */
  public void setNeeded(boolean needed) {
    this.needed = needed;
    if (dropsReplies()) {
      close();
    }
  }

  boolean dropsReplies() {
    return unwanted && !needed;
  }

  public boolean isUnwanted() {
    return unwanted;
  }

  @Override
  public void close() {
    portion.close();
    wakeAll();
  }

  private void wakeAll() {
    List<Runnable> woken;
    synchronized (this) {
      woken = List.copyOf(waiting);
      waiting.clear();
      woken.forEach(_ -> endWait());
    }
    woken.forEach(Runnable::run);
  }
}
