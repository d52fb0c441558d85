package dev.forkline.core.shard.reads;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.speculation.Planner.HedgeWatcher;
import org.jspecify.annotations.Nullable;

/** Starts the attempts that one read could do without: early ones, guesses and hedges. */
final class ReadSpeculation {
  /** How soon, and how often, a guess asks again while the gate fetches room from other nodes. */
  private static final long ROOM_MILLIS = 25;

  private static final int MAX_ASKS_FOR_ROOM = 3;

  private final ReadCall call;
  private final ReadAttempts attempts;
  private final WorkflowReads reads;
  private final Context context;
  private int asksForRoom;
  private long firstRefusedAt = Alarms.NEVER;

  ReadSpeculation(ReadCall call, ReadAttempts attempts, WorkflowReads reads, Context context) {
    this.call = call;
    this.attempts = attempts;
    this.reads = reads;
    this.context = context;
  }

  /**
   * Starts an attempt that needs no guess, if the gate has room. It is of use until its turn, so it
   * asks again, ever less often.
   */
  void startEarly() {
    long now = context.now();
    if (reads.wasJustRefused(call.version()) || !call.hasRoomToSpeculate()) {
      return;
    }
    CallGate.Permit permit =
        call.isBarred() ? null : context.node.gate().extra(call.target(), CallGate.Bid.EARLY, now);
    if (permit == null || call.send(ReadAttempt.Kind.EARLY, false, permit) == null) {
      reads.noteRefused(call.version());
      firstRefusedAt = Math.min(firstRefusedAt, now);
      reads.wakeAt(now + Math.max(ROOM_MILLIS, (now - firstRefusedAt) / 2));
    } else {
      call.room().startedEarly();
    }
    call.account();
  }

  /** Starts one now, if it is of use and the gate has room. */
  void start(CallGate.Bid bid, boolean guessed, @Nullable HedgeWatcher watcher) {
    boolean useful =
        bid.hedge()
            ? (bid.isRescue() || call.open() == 1) && call.waiting() > 0
            : attempts.awaited() == 0;
    if (!useful || !call.maySpeculate()) {
      return;
    }
    Sharer sharer = call.sharer();
    if (sharer == null || bid.hedge()) {
      bidAndSend(bid, guessed, watcher);
    } else if (!sharer.sparesGuess(() -> startLate(bid, guessed))) {
      bidAndSend(bid, guessed, watcher);
      sharer.standBy();
    }
  }

  /** An operator may have switched guessing off while the keeper decided who calls. */
  private void startLate(CallGate.Bid bid, boolean guessed) {
    if (reads.mayGuess(call.target().tool())) {
      start(bid, guessed, null);
    }
  }

  private void bidAndSend(CallGate.Bid bid, boolean guessed, @Nullable HedgeWatcher watcher) {
    if (!call.hasRoomToSpeculate()) {
      return;
    }
    CallGate.Target target = call.target();
    CallGate.Permit permit = context.node.gate().extra(target, bid, context.now());
    if (permit != null) {
      send(bid.hedge() ? ReadAttempt.Kind.HEDGE : ReadAttempt.Kind.GUESS, guessed, permit, watcher);
    } else if (asksForRoom < MAX_ASKS_FOR_ROOM && context.node.gate().expectsRoom(target)) {
      reads.wakeAt(context.now() + (ROOM_MILLIS << asksForRoom++));
    }
    call.account();
  }

  private void send(
      ReadAttempt.Kind kind,
      boolean guessed,
      CallGate.Permit permit,
      @Nullable HedgeWatcher watcher) {
    ReadAttempt sent = call.send(kind, guessed, permit);
    if (sent == null) {
      permit.settle(false, context.now());
      return;
    }
    call.room().startedEarly();
    if (watcher != null && attempts.awaited() == 2) {
      HedgedPair.watch(requireNonNull(attempts.firstAwaited()), sent, watcher);
    }
  }
}
