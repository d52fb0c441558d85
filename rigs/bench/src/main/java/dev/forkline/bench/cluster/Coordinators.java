package dev.forkline.bench.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request to its workflow's leader, or else to the next coordinator that is well. Like
 * any good client it asks each for its health while requests flow, and leaves one that is sick, or
 * silent while another answers.
 */
@SuppressWarnings("CollectionUndefinedEquality") // Requests are told apart by identity.
final class Coordinators {
  private static final long ASK_EVERY_MICROS = 250_000;
  private static final long LATE_MICROS = 1_000_000;
  private static final Pattern WORKFLOW =
      Pattern.compile("/v1/namespaces/([^/?]+)/workflows(/[^/?]+)");
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Http http;
  private final List<Node> nodes;
  private final AtomicInteger turn = new AtomicInteger();
  private final AtomicLong lookedAt = new AtomicLong();

  /** The shards that a coordinator leads, of so many. */
  private record Leads(int shards, Set<Integer> own) {
    static final Leads NONE = new Leads(0, Set.of());

    static Leads in(byte[] health) {
      try {
        JsonNode said = JSON.readTree(health);
        return new Leads(
            said.path("shards").asInt(),
            said.path("leads").valueStream().map(JsonNode::asInt).collect(Collectors.toSet()));
      } catch (IOException notJson) {
        return NONE;
      }
    }

    boolean include(String workflow) {
      long spread = (workflow.hashCode() * 0x9E3779B97F4A7C15L) >>> 33;
      return shards > 0 && own.contains((int) (spread % shards));
    }
  }

  private static final class Node {
    final String url;
    final Set<CompletableFuture<Http.Answer>> open = ConcurrentHashMap.newKeySet();
    volatile boolean avoided;
    volatile boolean asking;
    volatile long askedAt;
    volatile Leads leads = Leads.NONE;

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
    Node node = next(path);
    var answer = http.start(method, node.url + path, headers, body);
    node.open.add(answer);
    try {
      Http.Answer got = Http.await(answer);
      if (got.status() == 503) {
        node.leads = Leads.NONE; // The next try goes to another.
      }
      return got;
    } catch (IOException e) {
      node.avoided = true;
      throw e;
    } finally {
      node.open.remove(answer);
    }
  }

  /** If all are avoided, each is as good as another. */
  private Node next(String path) {
    List<Node> well = nodes.stream().filter(node -> !node.avoided).toList();
    Matcher about = WORKFLOW.matcher(path);
    if (about.lookingAt()) {
      String workflow = about.group(1) + about.group(2);
      for (Node node : well) {
        if (node.leads.include(workflow)) {
          return node;
        }
      }
    }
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
    http.probe(node.url + "/healthz?leads=true")
        .whenComplete(
            (answer, failure) -> {
              node.avoided = failure != null || answer.sick();
              node.answeredFor = node.avoided ? node.answeredFor : now;
              node.leads = failure == null ? Leads.in(answer.body()) : Leads.NONE;
              node.asking = false;
            });
  }
}
