package dev.forkline.bench.cluster;

import dev.forkline.bench.http.Http;
import dev.forkline.bench.tools.Micros;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Deals requests over the coordinators that are well. Like any good client it asks each for its
 * health while requests flow, and leaves one that is sick, or silent while another answers.
 */
@SuppressWarnings("CollectionUndefinedEquality") // Requests are told apart by identity.
final class Coordinators {
  private static final long ASK_EVERY_MICROS = 250_000;
  private static final long LATE_MICROS = 1_000_000;

  private final Http http;
  private final List<Node> nodes;
  private final AtomicInteger turn = new AtomicInteger();
  private final AtomicLong lookedAt = new AtomicLong();

  private static final class Node {
    final String url;
    final Set<CompletableFuture<Http.Answer>> open = ConcurrentHashMap.newKeySet();
    volatile boolean avoided;
    volatile boolean asking;
    volatile long askedAt;

    /** When the last question that it answered well was sent. */
    volatile long answeredFor;

    Node(String url) {
      this.url = url.replaceAll("/+$", "");
    }
  }

  Coordinators(Http http, List<String> urls) {
    this.http = http;
    nodes = urls.stream().map(Node::new).toList();
  }

  int size() {
    return nodes.size();
  }

  Http.Answer send(
      HttpMethod method, String path, Map<String, String> headers, @Nullable Object body)
      throws IOException {
    look();
    Node node = next();
    var answer = http.start(method, node.url + path, headers, body);
    node.open.add(answer);
    try {
      return Http.await(answer);
    } catch (IOException e) {
      node.avoided = true;
      throw e;
    } finally {
      node.open.remove(answer);
    }
  }

  /** If all are avoided, each is as good as another. */
  private Node next() {
    List<Node> well = nodes.stream().filter(node -> !node.avoided).toList();
    List<Node> choices = well.isEmpty() ? nodes : well;
    return choices.get(Math.floorMod(turn.getAndIncrement(), choices.size()));
  }

  private void look() {
    long now = Micros.now();
    long last = lookedAt.get();
    if (now - last < ASK_EVERY_MICROS || !lookedAt.compareAndSet(last, now)) {
      return;
    }
    long newest = nodes.stream().mapToLong(node -> node.answeredFor).max().orElseThrow();
    for (Node node : nodes) {
      if (!node.asking) {
        ask(node, now);
      } else if (newest - node.askedAt >= LATE_MICROS) {
        node.avoided = true;
        var silence = new IOException(node.url + " is silent while other coordinators answer");
        node.open.forEach(answer -> answer.completeExceptionally(silence));
      }
    }
  }

  private void ask(Node node, long now) {
    node.askedAt = now;
    node.asking = true;
    http.start(HttpMethod.GET, node.url + "/healthz", Map.of(), null)
        .whenComplete(
            (answer, failure) -> {
              node.avoided = failure != null || answer.sick();
              node.answeredFor = node.avoided ? node.answeredFor : now;
              node.asking = false;
            });
  }
}
