package dev.forkline.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Knows which node leads a workflow's shard, and so need not pass its requests on. Only a busy
 * client asks, since for another the questions would cost more than they save.
 */
final class ShardLeads {
  private static final long ASK_EVERY_MILLIS = 1000;
  private static final long BELIEVED_MILLIS = 3 * ASK_EVERY_MILLIS;
  private static final int REQUESTS_FOR_A_QUESTION = 4;

  private static final class Node {
    final HttpRequest question;
    final Set<Integer> leads = new HashSet<>();
    int shards;
    long heardAt;

    Node(URI address) {
      question =
          HttpRequest.newBuilder(address).timeout(Duration.ofMillis(ASK_EVERY_MILLIS)).build();
    }

    boolean leads(String workflow) {
      long spread = (workflow.hashCode() * 0x9E3779B97F4A7C15L) >>> 33;
      return shards > 0 && leads.contains((int) (spread % shards));
    }
  }

  private final HttpClient http;
  private final List<Node> nodes;
  private long countedSince = now();
  private int requests;

  ShardLeads(HttpClient http, List<URI> addresses) {
    this.http = http;
    nodes = addresses.stream().map(Node::new).toList();
  }

  /** {@code workflow} is its namespace, a slash and its id. */
  synchronized OptionalInt leaderOf(String workflow) {
    long now = now();
    if (now - countedSince >= ASK_EVERY_MILLIS) {
      countedSince = now;
      requests = 0;
    }
    if (++requests == REQUESTS_FOR_A_QUESTION * nodes.size() && nodes.size() > 1) {
      nodes.forEach(this::ask);
    }
    return IntStream.range(0, nodes.size())
        .filter(i -> now - nodes.get(i).heardAt < BELIEVED_MILLIS && nodes.get(i).leads(workflow))
        .findFirst();
  }

  /** For a node that has failed a request, or is sick. */
  synchronized void forget(int node) {
    nodes.get(node).leads.clear();
  }

  private void ask(Node node) {
    var _ =
        http.sendAsync(node.question, BodyHandlers.ofByteArray())
            .whenComplete((answer, _) -> heard(node, answer));
  }

  private synchronized void heard(Node node, @Nullable HttpResponse<byte[]> answer) {
    node.leads.clear();
    if (answer != null && !Health.saysSick(answer)) {
      JsonNode body = Cluster.parse(answer.body());
      node.shards = body.path("shards").asInt();
      body.path("leads").forEach(shard -> node.leads.add(shard.asInt()));
      node.heardAt = now();
    }
  }

  private static long now() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
