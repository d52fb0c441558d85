package dev.forkline.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Tells a node that has stopped, or is sick, from one that holds a request on purpose. It asks only
 * while requests wait, and once for all of them.
 */
final class Health {
  private static final long ASK_EVERY_MILLIS = 500;
  private static final long LATE_MILLIS = 600;
  private static final long LOOK_EVERY_MILLIS = 50;
  private static final Duration ANSWER_TIME = Duration.ofSeconds(2);

  private static final class Node {
    final HttpRequest question;
    boolean asking;
    long askedAt = -ASK_EVERY_MILLIS;

    /** When the last question that it answered was sent. */
    long answeredFor = -1;

    /** When the first question since then was sent. */
    long silentSince;

    Node(URI health) {
      question = HttpRequest.newBuilder(health).timeout(ANSWER_TIME).build();
    }
  }

  private final long origin = System.nanoTime();
  private final HttpClient http;
  private final List<Node> nodes;

  Health(HttpClient http, List<URI> healthAddresses) {
    this.http = http;
    nodes = healthAddresses.stream().map(Node::new).toList();
  }

  /** A sick coordinator marks all its answers. They are right, but others would come sooner. */
  static boolean saysSick(HttpResponse<?> answer) {
    return answer.headers().firstValue("Forkline-Sick").isPresent();
  }

  /**
   * Whether it is late or sick while another node answers. If all are late, the trouble is at this
   * end, and no other node would do better.
   */
  synchronized boolean hasStalled(int index) {
    long now = now();
    Node node = nodes.get(index);
    ask(node, now);
    long lateFrom = node.silentSince + LATE_MILLIS;
    if (node.answeredFor >= node.silentSince || now < lateFrom) {
      return false;
    }
    nodes.forEach(other -> ask(other, now));
    return nodes.stream().anyMatch(other -> other.answeredFor >= lateFrom);
  }

  /** Like {@link #hasStalled}, but waits until the node has answered or is late. */
  synchronized boolean provesStalled(int index) throws InterruptedException {
    Node node = nodes.get(index);
    long askedAt = now();
    while (!hasStalled(index)) {
      if (!node.asking || now() - askedAt > ANSWER_TIME.toMillis()) {
        return false;
      }
      wait(LOOK_EVERY_MILLIS);
    }
    return true;
  }

  private long now() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - origin);
  }

  private void ask(Node node, long now) {
    if (node.asking || now - node.askedAt < ASK_EVERY_MILLIS) {
      return;
    }
    // A question that failed long ago says nothing about the node as it is now.
    if (node.answeredFor >= node.askedAt || now - node.askedAt > 2 * ANSWER_TIME.toMillis()) {
      node.silentSince = now;
    }
    node.asking = true;
    node.askedAt = now;
    var _ =
        http.sendAsync(node.question, BodyHandlers.discarding())
            .whenComplete((answer, failure) -> ended(node, failure == null && !saysSick(answer)));
  }

  private synchronized void ended(Node node, boolean answered) {
    node.asking = false;
    if (answered) {
      node.answeredFor = node.askedAt;
    }
    notifyAll();
  }
}
