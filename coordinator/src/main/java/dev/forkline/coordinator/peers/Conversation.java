package dev.forkline.coordinator.peers;

import dev.forkline.coordinator.memory.MemoryPlan;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Slice;
import dev.forkline.transport.Link;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The questions that are open on one link, in both directions. */
final class Conversation {
  private static final String FULL = "The link between two coordinators is full.";
  private static final int SMALL_ANSWER_BYTES = 1 << 10;
  private static final long MAX_WAITING_BYTES = MemoryPlan.OF_PROCESS.answersOfOneLinkBytes();

  /** {@code settled} runs once the question is known not to be on its way any more. */
  private record Asked(CompletableFuture<Slice> body, Runnable settled) {}

  private final Link link;
  private final AtomicInteger quietPulses = new AtomicInteger();

  /** A {@link Detour} can bring an answer that was meant for an earlier conversation. */
  private final AtomicLong ids = new AtomicLong(ThreadLocalRandom.current().nextLong());

  private final Map<Long, Asked> asked = new ConcurrentHashMap<>();
  private final Map<Long, CompletableFuture<?>> answering = new ConcurrentHashMap<>();

  Conversation(Link link) {
    this.link = link;
  }

  Link link() {
    return link;
  }

  boolean isDirect() {
    return !(link instanceof Detour);
  }

  void heard() {
    quietPulses.set(0);
  }

  int countPulse() {
    return quietPulses.incrementAndGet();
  }

  /** Since its last frame. */
  int quietPulses() {
    return quietPulses.get();
  }

  Slice body(Object content) {
    return Slice.of(link.encode(content));
  }

  /** Returns false if the frame is large, and has been dropped for want of room. */
  boolean send(Frame frame) {
    return LargeFrames.send(link, link.encode(frame));
  }

  /** {@code tries} is null for a question that does no harm if it is served late. */
  <Q, A> CompletableFuture<A> ask(PeerQuestion<Q, A> question, Q content, @Nullable Tries tries) {
    long id = ids.incrementAndGet();
    Slice text = body(content);
    var body = new CompletableFuture<Slice>();
    CompletableFuture<A> answer = body.thenApply(bytes -> Codec.decode(bytes, question.answer()));
    Frame.Ask frame;
    if (tries == null) {
      frame = new Frame.Ask(id, question.name(), text, null, null);
      asked.put(id, new Asked(body, () -> {}));
    } else {
      long number = tries.begin();
      frame = tries.frame(number, id, question.name(), text);
      asked.put(id, new Asked(body, () -> tries.ended(number)));
    }
    answer.whenComplete(
        (_, _) -> {
          if (asked.remove(id) != null) {
            send(new Frame.GiveUp(id));
          }
        });
    if (!send(frame)) {
      failed(id, FULL);
    } else if (!link.isOpen()) {
      abandon();
    }
    return answer;
  }

  void answered(long id, Slice body) {
    Asked open = asked.remove(id);
    if (open != null) {
      open.settled().run();
      open.body().complete(body);
    }
  }

  void failed(long id, String reason) {
    Asked open = asked.remove(id);
    if (open != null) {
      open.settled().run();
      open.body().completeExceptionally(new UnavailableException(reason));
    }
  }

  /** {@code toChange} says that its asker could not simply ask again. */
  void answer(long id, boolean toChange, CompletableFuture<?> answer) {
    answering.put(id, answer);
    answer.whenComplete(
        (value, failure) -> {
          if (answering.remove(id) == null) {
            return;
          }
          if (failure != null) {
            send(new Frame.Failure(id, UnavailableException.reason(failure)));
          } else if (!sendAnswer(id, toChange, body(value))) {
            send(new Frame.Failure(id, FULL));
          }
        });
  }

  /** One change can answer thousands of long polls, each with a whole state, to a paused peer. */
  private boolean sendAnswer(long id, boolean toChange, Slice body) {
    return (toChange
            || body.length() <= SMALL_ANSWER_BYTES
            || link.waitingBytes() <= MAX_WAITING_BYTES)
        && send(new Frame.Answer(id, body));
  }

  void gaveUp(long id) {
    CompletableFuture<?> open = answering.remove(id);
    if (open != null) {
      open.cancel(false);
    }
  }

  /** Fails what this node has asked, since the peer has fallen silent. */
  void abandon() {
    for (long id : List.copyOf(asked.keySet())) {
      Asked open = asked.remove(id);
      if (open != null) {
        open.body()
            .completeExceptionally(
                new UnavailableException("Coordinator " + link.peer() + " does not answer."));
      }
    }
  }

  void closed() {
    abandon();
    answering.keySet().forEach(this::gaveUp);
  }
}
