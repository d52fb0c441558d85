package dev.forkline.core.shard.reads;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.room.ReadRoom;
import dev.forkline.runbook.Limits;

/**
 * What the calls of one step hold of the node's {@link ReadRoom}. They share one portion, so that
 * the step which may overdraw can finish, however many items it has.
 *
 * <p>A call in its turn waits for room. An early one starts only on room that is spare, and its
 * result gives way if it turns out not to fit.
 */
final class StepRoom {
  private final ReadRoom room;
  private final ReadRoom.StepName name;
  private final ByteBudget.Reservation portion;
  private final StepPace pace;
  private final Runnable onGrant;
  private final Runnable wake;
  private final Runnable onClose;
  private long heldBytes;
  private boolean waiting;
  private boolean grown;
  private boolean retired;

  /** {@code onGrant} runs on any thread, and must lead to {@link #onGrown} on the leader's. */
  StepRoom(
      ReadRoom room,
      ReadRoom.StepName name,
      String tool,
      Runnable onGrant,
      Runnable wake,
      Runnable onClose) {
    this.onGrant = onGrant;
    this.onClose = onClose;
    this.name = name;
    this.wake = wake;
    this.room = room;
    portion = room.portion(new ByteBudget.Line(name.namespace(), tool));
    pace = new StepPace(room, name.namespace(), onGrant);
  }

  /** The likely size of a reply, or 0 if that is small. */
  int expectedBytes() {
    return room.expectedBytes(name);
  }

  /** What an open call counts for. {@code seenBytes} is the size of a reply that gave way. */
  long costOfCall(int argsBytes, int seenBytes) {
    return (long) argsBytes + Math.max(room.smallBytes(), Math.max(seenBytes, expectedBytes()));
  }

  /** Whether a call in its turn may start now. If not, the step is woken when one may. */
  boolean admits(long cost) {
    if (waiting || !pace.allowsInTurn()) {
      return false;
    }
    waiting = !portion.growTo(heldBytes + cost, onGrant);
    if (!waiting) {
      pace.started();
    }
    return !waiting;
  }

  /** Asking costs nothing, since the gate may still refuse. {@link #startedEarly} counts a call. */
  boolean admitsEarly(long cost) {
    return staysWithinLimit(cost)
        && pace.allowsEarly()
        && portion.tryGrowTo(heldBytes + cost, ByteBudget.Need.SPARE);
  }

  void startedEarly() {
    pace.started();
  }

  /** Whether a result that must wait for other reads may stay, although it adds so much. */
  boolean keeps(long moreBytes, boolean inTurn) {
    return inTurn
        ? portion.tryGrowTo(heldBytes + moreBytes, ByteBudget.Need.PRESSING)
        : staysWithinLimit(moreBytes)
            && portion.tryGrowTo(heldBytes + moreBytes, ByteBudget.Need.MODEST);
  }

  /** Ahead of its turn nothing fails a step for its size, so nothing else would stop it. */
  private boolean staysWithinLimit(long moreBytes) {
    long ofItems = (long) Limits.MAX_FOR_EACH_ITEMS * room.smallBytes();
    return moreBytes <= 0 || heldBytes + moreBytes <= 2L * Limits.MAX_FOR_EACH_BYTES + ofItems;
  }

  /** Its turn has come, and it has so many items. */
  void expect(int items) {
    pace.expect(items);
  }

  void learn(int replyBytes) {
    room.learn(name, replyBytes);
  }

  /** Takes a change in what a call holds, and gives back what was granted but not used. */
  void add(long bytes) {
    if (!retired) {
      heldBytes += bytes;
      portion.resize(heldBytes);
    }
  }

  boolean isWaiting() {
    return waiting || pace.isWaiting();
  }

  void onGrown() {
    waiting = false;
    grown = true;
    wake.run();
  }

  /** The step has had its chance to use what it waited for. */
  void giveBackUnused() {
    if (grown) {
      grown = false;
      add(0);
    }
  }

  /** It keeps what it holds, and asks for no more. */
  void retire() {
    retired = true;
    pace.cancel();
    portion.stopWaiting();
  }

  void close() {
    pace.cancel();
    portion.close();
    onClose.run();
  }
}
