package dev.forkline.worker.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.core.room.ByteBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import org.jspecify.annotations.Nullable;

/** Takes in one reply, no faster than there is room for it, and time on the worker's thread. */
final class ReplyIntake {
  /**
   * A reply keeps room for bytes that have not come only while it would fill that in 16 of these.
   */
  private static final long PACE_MILLIS = 250;

  /** For the largest head, the largest trailers, and the decoder's copy of a line. */
  private static final int LARGE_HEAD_BYTES = 3 * ReplyDecoder.MAX_HEAD_BYTES;

  /** A chunk of one byte takes nearly as long as one of thousands. */
  private static final int CHUNKS_A_TURN = 1_024;

  private final ReplyRoom room;
  private final int maxBytes;
  private final ToolConnection connection;
  private final PacedTasks turns;
  private final EventLoop loop;
  private final ByteBlocks body = new ByteBlocks();
  private @Nullable BodySink tap;

  /** Of a tapped body, the most that the tap has held at once. */
  private int bodyBytes;

  private int takenBytes;
  private int chunks;
  private int pauses;
  private boolean waitsForRoom;
  private boolean hasLargeHead;
  private boolean watchesPace;
  private boolean slow;
  private boolean closed;

  ReplyIntake(Order order, ToolConnection connection, PacedTasks turns, EventLoop loop) {
    this.room = order.room();
    this.maxBytes = order.maxBytes();
    this.connection = connection;
    this.turns = turns;
    this.loop = loop;
  }

  void passBodyTo(BodySink sink) {
    tap = sink;
  }

  /** What is not its body has outgrown what any open connection is allowed. */
  void headIsLarge() {
    if (!hasLargeHead) {
      hasLargeHead = true;
      if (!room.take(LARGE_HEAD_BYTES, () -> loop.execute(this::resume))) {
        pause();
      }
    }
  }

  /**
   * Returns false if the body is too large to read on.
   *
   * @param declaredBytes its length, or 0 if that is unknown
   */
  boolean add(ByteBuf chunk, long declaredBytes) {
    bodyBytes =
        tap == null ? bodyBytes + chunk.readableBytes() : Math.max(bodyBytes, tap.received(chunk));
    // An unwanted reply is read to its end, since until then it counts against the tool's limit.
    boolean dropping = bodyBytes > ByteBudget.SMALL_BYTES && room.dropsReplies();
    if (tap == null ? bodyBytes > maxBytes : dropping) {
      return false;
    }
    if (dropping) {
      body.clear();
    } else if (tap == null) {
      if (body.size() == 0
          && bodyBytes > 0
          && bodyBytes < declaredBytes
          && declaredBytes <= ByteBudget.SMALL_BYTES) {
        body.expect((int) declaredBytes);
      }
      body.add(chunk);
      askForRoom(bodyBytes == 0 ? 0 : declaredBytes);
    } else {
      askForRoom(0);
      if (tap.fallsBehind(() -> loop.execute(this::resume))) {
        pause();
      }
    }
    if (++chunks == CHUNKS_A_TURN) {
      pause();
      turns.execute(room, this::takeTurn);
    }
    return true;
  }

  /** Empty if it was tapped or dropped. */
  byte[] wholeBody() {
    return body.take();
  }

  /** Enough of a body that is too large to show what it is. */
  byte[] startOfBody() {
    return body.take(ByteBudget.SMALL_BYTES);
  }

  /** It no longer touches the connection, which may go to another call. */
  void close() {
    closed = true;
    body.clear();
  }

  /** For all of it at once where its length is known, so that what has room can also finish. */
  private void askForRoom(long declared) {
    if (Math.max(bodyBytes, declared) <= ByteBudget.SMALL_BYTES
        || Math.min(bodyBytes, maxBytes) <= takenBytes) {
      return;
    }
    long expected = declared >= bodyBytes ? declared : Long.MAX_VALUE;
    int wanted =
        (int)
            Math.min(
                maxBytes,
                slow || declared < bodyBytes ? Math.min(expected, 2L * bodyBytes) : declared);
    if (wanted <= ByteBudget.SMALL_BYTES) {
      return;
    }
    int more = wanted - takenBytes;
    takenBytes = wanted;
    waitsForRoom = !room.take(more, () -> loop.execute(this::gotRoom));
    if (waitsForRoom) {
      pause();
    } else {
      watchPace();
    }
  }

  private void gotRoom() {
    waitsForRoom = false;
    watchPace();
    resume();
  }

  private void takeTurn() {
    chunks = 0;
    resume();
  }

  private void pause() {
    pauses++;
    connection.setReading(false);
  }

  private void resume() {
    if (--pauses == 0 && !closed) {
      connection.setReading(true);
    }
  }

  private void watchPace() {
    if (!watchesPace && !closed && takenBytes > bodyBytes) {
      watchesPace = true;
      int before = bodyBytes;
      loop.schedule(() -> checkPace(before), PACE_MILLIS, MILLISECONDS);
    }
  }

  /** A tool that stalls in mid-reply must not keep others from room that it does not use. */
  private void checkPace(int bytesBefore) {
    watchesPace = false;
    if (closed || waitsForRoom) {
      return;
    }
    if (16L * (bodyBytes - bytesBefore) >= takenBytes - bodyBytes) {
      watchPace();
      return;
    }
    int kept = bodyBytes > ByteBudget.SMALL_BYTES ? bodyBytes : 0;
    room.giveBack(takenBytes - kept);
    takenBytes = kept;
    slow = true;
  }
}
