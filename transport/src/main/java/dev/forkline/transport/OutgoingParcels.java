package dev.forkline.transport;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.room.ByteBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The parcels that one end of a link has yet to send. Only the link's thread uses it. */
final class OutgoingParcels {
  /** No other message waits for more of a large one than this. */
  static final int PIECE_BYTES = 60 << 10;

  /** Keeps a line busy, yet a sender that is paused holds little of its receiver's room. */
  private static final int MAX_OFFERED_BYTES = 4 << 20;

  private static final class Lane {
    final Queue<Parcel> unoffered = new ArrayDeque<>();
    long offeredBytes;
  }

  private static final class Transfer {
    final long id;
    final Parcel parcel;
    boolean accepted;
    @Nullable ByteBuf rest;

    Transfer(long id, Parcel parcel) {
      this.id = id;
      this.parcel = parcel;
    }
  }

  private final Consumer<Signal> signals;
  private final LineTurns<Parcel> whole = new LineTurns<>();
  private final Map<ByteBudget.Line, Lane> lanes = new HashMap<>();
  private final Map<Long, Transfer> offered = new HashMap<>();
  private final LineTurns<Transfer> accepted = new LineTurns<>();
  private long ids;

  OutgoingParcels(Consumer<Signal> signals) {

    this.signals = signals;
  }

  void add(Parcel parcel) {
    if (parcel.offeredBytes() == 0) {
      whole.add(parcel.line(), parcel);
    } else {
      Lane lane = lanes.computeIfAbsent(parcel.line(), _ -> new Lane());
      lane.unoffered.add(parcel);
      offerFrom(lane);
    }
  }

  void accept(long id) {
    Transfer transfer = requireNonNull(offered.get(id), "it accepts what was not offered");
    if (transfer.accepted) {
      throw new IllegalArgumentException("it accepts an offer twice");
    }
    transfer.accepted = true;
    accepted.add(transfer.parcel.line(), transfer);
  }

  boolean hasAnyReady() {
    return !whole.isEmpty() || !accepted.isEmpty();
  }

  /** The next of those that travel in one frame. */
  byte @Nullable [] nextWhole() {
    Parcel parcel = whole.poll();
    if (parcel == null) {
      return null;
    }
    try {
      return parcel.content().get();
    } finally {
      parcel.onGone().run();
    }
  }

  Signal.@Nullable Piece nextPiece(int roomBytes) {
    Transfer transfer = accepted.poll();
    if (transfer == null) {
      return null;
    }
    if (transfer.rest == null) {
      transfer.rest = Unpooled.wrappedBuffer(transfer.parcel.content().get());
    }
    ByteBuf rest = transfer.rest;
    ByteBuf part = rest.readSlice(Math.min(rest.readableBytes(), Math.min(roomBytes, PIECE_BYTES)));
    if (rest.isReadable()) {
      accepted.addFirst(transfer.parcel.line(), transfer);
    } else {
      finish(transfer);
    }
    return new Signal.Piece(transfer.id, rest.capacity(), part);
  }

  private void finish(Transfer transfer) {
    Parcel parcel = transfer.parcel;
    offered.remove(transfer.id);
    Lane lane = requireNonNull(lanes.get(parcel.line()));
    lane.offeredBytes -= parcel.offeredBytes();
    offerFrom(lane);
    if (lane.offeredBytes == 0) {
      lanes.remove(parcel.line());
    }
    parcel.onGone().run();
  }

  private void offerFrom(Lane lane) {
    while (lane.offeredBytes <= MAX_OFFERED_BYTES && !lane.unoffered.isEmpty()) {
      Parcel parcel = lane.unoffered.remove();
      lane.offeredBytes += parcel.offeredBytes();
      offered.put(++ids, new Transfer(ids, parcel));
      signals.accept(new Signal.Offer(ids, parcel.offeredBytes(), parcel.line()));
    }
  }

  /** The link has closed. */
  void dropAll() {
    for (Parcel parcel = whole.poll(); parcel != null; parcel = whole.poll()) {
      parcel.onGone().run();
    }
    accepted.clear();
    offered.values().forEach(transfer -> transfer.parcel.onGone().run());
    offered.clear();
    lanes.values().forEach(lane -> lane.unoffered.forEach(parcel -> parcel.onGone().run()));
    lanes.clear();
  }
}
