package dev.forkline.api.http;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Has large bodies parsed one at a time. A tree can take forty times the memory of its text, and
 * the thread that builds it answers nobody else meanwhile.
 */
public final class ParsingTurns {
  /** Up to this size a body is parsed at once, on its event loop. */
  static final int MAX_INLINE_BYTES = 64 << 10;

  // Two queues, so that the largest bodies do not hold up those that are parsed in a moment.
  private static final Semaphore MEDIUM = new Semaphore(1, true);
  private static final Semaphore LARGE = new Semaphore(1, true);

  private ParsingTurns() {}

  /** Blocks until this body's turn. The result must not hold on to a large tree. */
  public static <T> T take(byte[] body, Supplier<T> parse) {
    if (body.length <= MAX_INLINE_BYTES) {
      return parse.get();
    }
    Semaphore turn = body.length <= ApiLimits.MAX_SMALL_BODY_BYTES ? MEDIUM : LARGE;
    turn.acquireUninterruptibly();
    try {
      return parse.get();
    } finally {
      turn.release();
    }
  }
}
