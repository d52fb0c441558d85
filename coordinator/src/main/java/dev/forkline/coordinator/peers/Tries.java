package dev.forkline.coordinator.peers;

import dev.forkline.core.codec.Slice;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The tries of one request for a change. One that got no answer may still lie in a socket, and be
 * served after a later one has been answered.
 */
public final class Tries {
  private static final AtomicLong NUMBERS = new AtomicLong();

  private final Set<Long> unanswered = ConcurrentHashMap.newKeySet();
  private final AtomicInteger count = new AtomicInteger();

  /** Whether a try may have taken effect before the one that was answered. */
  public boolean wereSeveral() {
    return count.get() > 1;
  }

  /** Whether a try may yet take effect, so that another's refusal proves nothing. */
  public boolean anyIsAstray() {
    return !unanswered.isEmpty();
  }

  /** Says that a try is on its way, and returns its number. */
  long begin() {
    long number = NUMBERS.incrementAndGet();
    unanswered.add(number);
    count.incrementAndGet();
    return number;
  }

  /** Counts a try that this node serves itself. One that is given up may still be in a queue. */
  <T> CompletableFuture<T> ofThisNode(CompletableFuture<T> answer) {
    long number = begin();
    return answer.whenComplete(
        (_, _) -> {
          if (!answer.isCancelled()) {
            ended(number);
          }
        });
  }

  /** Its receiver has dealt with it, or it never left. */
  void ended(long number) {
    unanswered.remove(number);
  }

  Frame.Ask frame(long number, long id, String question, Slice body) {
    List<Long> earlier = unanswered.stream().filter(other -> other < number).toList();
    return new Frame.Ask(id, question, body, number, earlier.isEmpty() ? null : earlier);
  }
}
