package dev.forkline.coordinator.peers;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's handlers of messages and questions, by name. */
final class Handlers {
  private record Listener<T>(PeerTopic<T> topic, BiConsumer<String, T> handler) {
    void hear(String from, Function<Class<?>, Object> read) {
      handler.accept(from, topic.type().cast(read.apply(topic.type())));
    }
  }

  private record Answerer<Q, A>(
      PeerQuestion<Q, A> question, Function<Q, CompletableFuture<A>> handler) {
    CompletableFuture<A> answer(Function<Class<?>, Object> read) {
      return handler.apply(question.type().cast(read.apply(question.type())));
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Handlers.class);

  private final Map<String, Listener<?>> listeners = new ConcurrentHashMap<>();
  private final Map<String, Answerer<?, ?>> answerers = new ConcurrentHashMap<>();

  <T> void add(PeerTopic<T> topic, BiConsumer<String, T> handler) {
    listeners.put(topic.name(), new Listener<>(topic, handler));
  }

  <Q, A> void add(PeerQuestion<Q, A> question, Function<Q, CompletableFuture<A>> handler) {
    answerers.put(question.name(), new Answerer<>(question, handler));
  }

  /** {@code read} gives the content as the handler's type: decoded, or as it is if it is local. */
  void hear(String topic, String from, Function<Class<?>, Object> read) {
    Listener<?> listener = listeners.get(topic);
    try {
      if (listener != null) {
        listener.hear(from, read);
      }
    } catch (RuntimeException e) {
      LOG.warn("Dropped a message about {} from {}", topic, from, e);
    }
  }

  CompletableFuture<?> answer(String question, Function<Class<?>, Object> read) {
    Answerer<?, ?> answerer = answerers.get(question);
    if (answerer == null) {
      return failedFuture(
          new UnavailableException("The node does not serve " + question + " yet."));
    }
    try {
      return answerer.answer(read);
    } catch (UnavailableException e) {
      return failedFuture(e);
    } catch (RuntimeException e) {
      LOG.warn("Could not answer a question about {}", question, e);
      return failedFuture(new UnavailableException("The node failed. Its log says why."));
    }
  }
}
