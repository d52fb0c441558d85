package dev.forkline.coordinator.peers;

import dev.forkline.core.codec.Codec;
import dev.forkline.transport.Link;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The questions that are open on one link, in both directions. */
final class Conversation {
  private final Link link;
  private final AtomicInteger quietPulses = new AtomicInteger();

  /** A {@link Detour} can bring an answer that was meant for an earlier conversation. */
  private final AtomicLong ids = new AtomicLong(ThreadLocalRandom.current().nextLong());

  private final Map<Long, CompletableFuture<byte[]>> asked = new ConcurrentHashMap<>();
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

  void send(Frame frame) {
    link.send(Codec.encode(frame));
  }

  <Q, A> CompletableFuture<A> ask(Question<Q, A> question, Q content) {
    long id = ids.incrementAndGet();
    var body = new CompletableFuture<byte[]>();
    CompletableFuture<A> answer = body.thenApply(bytes -> Codec.decode(bytes, question.answer()));
    asked.put(id, body);
    answer.whenComplete(
        (_, _) -> {
          if (asked.remove(id) != null) {
            send(new Frame.GiveUp(id));
          }
        });
    send(new Frame.Ask(id, question.name(), Codec.encode(content)));
    if (!link.isOpen()) {
      abandon();
    }
    return answer;
  }

  void answered(long id, byte[] body) {
    CompletableFuture<byte[]> open = asked.remove(id);
    if (open != null) {
      open.complete(body);
    }
  }

  void failed(long id, String reason) {
    CompletableFuture<byte[]> open = asked.remove(id);
    if (open != null) {
      open.completeExceptionally(new UnavailableException(reason));
    }
  }

  void answer(long id, CompletableFuture<?> answer) {
    answering.put(id, answer);
    answer.whenComplete(
        (value, failure) -> {
          if (answering.remove(id) != null) {
            send(
                failure == null
                    ? new Frame.Answer(id, Codec.encode(value))
                    : new Frame.Failure(id, UnavailableException.reason(failure)));
          }
        });
  }

  void gaveUp(long id) {
    CompletableFuture<?> open = answering.remove(id);
    if (open != null) {
      open.cancel(false);
    }
  }

  /** Fails what this node has asked, since the peer has fallen silent. */
  void abandon() {
    asked.keySet().forEach(id -> failed(id, "Coordinator " + link.peer() + " does not answer."));
  }

  void closed() {
    abandon();
    answering.keySet().forEach(this::gaveUp);
  }
}
