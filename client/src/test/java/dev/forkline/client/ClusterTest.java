package dev.forkline.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ClusterTest {
  /** Not a status: the node reads the request, and hangs up. */
  private static final int HANG_UP = 0;

  private static final String SICK = "sick";

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> seen = new CopyOnWriteArrayList<>();
  private final List<String> marks = new CopyOnWriteArrayList<>();
  private final ObjectNode empty = JsonNodeFactory.instance.objectNode();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void submissionGoesRoundTheNodesThatFailAndTheNextRequestSkipsThem() throws Exception {
    try (var cluster = cluster(node("a", HANG_UP), node("b", 503), node("c", 201))) {
      assertThat(cluster.workflows("ops").submit("inc-1", "triage", empty).path("detail").asText())
          .isEqualTo("from c");
      cluster.workflows("ops").get("inc-1");
    }
    String path = " /v1/namespaces/ops/workflows/inc-1";
    assertThat(seen)
        .containsExactly("a PUT" + path, "b PUT" + path, "c PUT" + path, "c GET" + path);
  }

  @Test
  @Timeout(60)
  void longPollLeavesAPausedNodeWithoutWaitingItsTimeOut() throws Exception {
    // Like a paused process, it has its connections accepted for it, and reads nothing.
    try (var paused = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
        var cluster =
            cluster(URI.create("http://127.0.0.1:" + paused.getLocalPort()), node("b", 200))) {
      Request poll = Request.to("cluster").heldFor(Duration.ofHours(1));

      assertThat(cluster.send(poll).path("detail").asText()).isEqualTo("from b");
    }
  }

  @Test
  void requestThatMustNotBeRepeatedIsNotSentToAPausedNode() throws Exception {
    try (var paused = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
        var cluster =
            cluster(URI.create("http://127.0.0.1:" + paused.getLocalPort()), node("b", 200))) {
      assertThat(cluster.send(Request.to("tokens").post(empty)).path("detail").asText())
          .isEqualTo("from b");
    }
  }

  @Test
  void answerOfASickNodeCountsAndTheNextRequestGoesElsewhere() throws Exception {
    try (var cluster = cluster(node(SICK, 200), node("b", 200))) {
      assertThat(cluster.send(Request.to("tokens").post(empty)).path("detail").asText())
          .isEqualTo("from " + SICK);
      assertThat(cluster.send(Request.to("tokens").post(empty)).path("detail").asText())
          .isEqualTo("from b");
    }
  }

  @Test
  @Timeout(60)
  void longPollLeavesASickNode() throws Exception {
    URI sick = node(SICK, 200);
    servers.getFirst().createContext("/v1/cluster", _ -> {}); // Holds the request for ever.
    try (var cluster = cluster(sick, node("b", 200))) {
      Request poll = Request.to("cluster").heldFor(Duration.ofHours(1));

      assertThat(cluster.send(poll).path("detail").asText()).isEqualTo("from b");
    }
  }

  @Test
  @Timeout(60)
  void aBusyClientGoesToAWorkflowsLeaderWhileThatAnswers() throws Exception {
    try (var cluster = cluster(node("a", 200), node("b", 200, FreePorts.one()))) {
      HttpServer leader = servers.getLast();
      leader.removeContext("/healthz");
      leader.createContext(
          "/healthz", HttpHandlers.of(200, new Headers(), "{\"shards\":24,\"leads\":[5]}"));
      Workflows workflows = cluster.workflows("ops");
      while (!workflows.get("inc:1").path("detail").asText().equals("from b")) {
        assertThat(workflows.get("inc:2").path("detail").asText()).isEqualTo("from a");
      }
      assertThat(workflows.get("inc:2").path("detail").asText()).isEqualTo("from a");

      leader.stop(0);

      assertThat(workflows.get("inc:1").path("detail").asText()).isEqualTo("from a");
    }
  }

  @Test
  void runAsksToWaitAndPollsOnlyIfTheWorkflowStillRuns() throws Exception {
    try (var cluster = cluster(node("a", 200))) {
      servers
          .getLast()
          .createContext(
              "/v1/namespaces/ops",
              exchange -> {
                String wish = exchange.getRequestHeaders().getFirst("Prefer");
                seen.add(exchange.getRequestMethod() + " " + wish);
                boolean runs = wish != null && exchange.getRequestURI().getPath().endsWith("slow");
                String state = "{\"status\":\"%s\"}".formatted(runs ? "running" : "completed");
                HttpHandlers.of(200, new Headers(), state).handle(exchange);
              });

      for (String id : List.of("quick", "slow")) {
        assertThat(Workflows.hasEnded(cluster.workflows("ops").run(id, "triage", empty))).isTrue();
      }
    }
    assertThat(seen).containsExactly("PUT wait=10", "PUT wait=10", "GET null");
  }

  @Test
  void refusalIsFinal() throws Exception {
    try (var cluster = cluster(node("a", 409), node("b", 200))) {
      assertThatThrownBy(() -> cluster.workflows("ops").cancel("inc-1"))
          .isInstanceOfSatisfying(
              ForklineException.Refused.class, e -> assertThat(e.status()).isEqualTo(409))
          .hasMessage("from a");
    }
    assertThat(seen).hasSize(1);
  }

  @Test
  void refusalOfAChangeProvesNothingAfterATryWithNoAnswerAndBothCarryOneId() throws Exception {
    try (var cluster = cluster(node("a", HANG_UP), node("b", 409))) {
      assertThatThrownBy(() -> cluster.workflows("ops").decide("inc-1", "grave", true, ""))
          .isInstanceOf(ForklineException.Unavailable.class)
          .hasMessageContainingAll("from b", "may have taken effect");
    }
    assertThat(marks).containsExactly(marks.getFirst(), marks.getFirst() + "; again");
  }

  @Test
  @Timeout(60)
  void downloadLeavesAPausedNode(@TempDir Path directory) throws Exception {
    try (var paused = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
        var cluster =
            cluster(URI.create("http://127.0.0.1:" + paused.getLocalPort()), node("b", 200))) {
      cluster.download(Request.to("backup").heldFor(Duration.ofHours(1)), directory.resolve("it"));
    }
    assertThat(directory.resolve("it")).content().contains("from b");
  }

  @Test
  void fileThatCannotBeWrittenIsNotTheClustersFault(@TempDir Path directory) throws Exception {
    try (var cluster = cluster(node("a", 200), node("b", 200))) {
      assertThatThrownBy(() -> cluster.download(Request.to("backup"), directory))
          .isInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  @Timeout(25) // Each of three silent nodes would get ten seconds.
  void shortPatienceCutsTheLaterTries() throws Exception {
    try (var paused = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"))) {
      URI node = URI.create("http://127.0.0.1:" + paused.getLocalPort());
      try (var cluster =
          new Cluster(List.of(node, node, node), "secret", Duration.ofSeconds(1), null)) {
        assertThatThrownBy(() -> cluster.send(Request.to("cluster")))
            .isInstanceOf(ForklineException.Unavailable.class);
      }
    }
  }

  @Test
  void longKeysAndHalfSurrogatePairsComeBackAsTheyWereSent() throws Exception {
    URI echo = node("echo", 200);
    servers
        .getFirst()
        .createContext(
            "/v1/echo",
            exchange -> {
              try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(exchange.getRequestBody().readAllBytes());
              }
            });
    empty.put("k".repeat(60_000), "cut " + (char) 0xd83d);
    try (var cluster = cluster(echo)) {
      assertThat((Object) cluster.send(Request.to("echo").put(empty))).isEqualTo(empty);
    }
  }

  @Test
  void postThatMayHaveArrivedIsNotRepeatedButOneThatCannotHaveIs() throws Exception {
    URI stopped = URI.create("http://127.0.0.1:" + FreePorts.one());
    try (var cluster = cluster(stopped, node("a", HANG_UP), node("b", 201))) {
      assertThatThrownBy(() -> cluster.send(Request.to("tokens").post(empty)))
          .isInstanceOf(ForklineException.Unavailable.class)
          .hasMessageContaining("may have taken effect");
    }
    assertThat(seen).containsExactly("a POST /v1/tokens");
  }

  @Test
  void busyClusterIsLeftAloneForAsLongAsItAsks() throws Exception {
    try (var cluster = cluster(node("a", 429))) {
      assertThatThrownBy(() -> cluster.workflows("ops").submit("inc-1", "triage", empty))
          .isInstanceOf(ForklineException.Unavailable.class)
          .hasMessageContaining("from a");
    }
    assertThat(seen).hasSize(1); // Its Retry-After is longer than the client's patience.
  }

  @Test
  void nameCannotReachAnotherRoute() throws Exception {
    try (var cluster = cluster(node("a", 200))) {
      cluster.workflows("ops").get("x/cancel?y #");
      assertThatThrownBy(() -> cluster.workflows("ops").get(".."))
          .isInstanceOf(IllegalArgumentException.class);
    }
    assertThat(seen).containsExactly("a GET /v1/namespaces/ops/workflows/x%2Fcancel%3Fy%20%23");
  }

  @Test
  @Timeout(60)
  void aLargeBodyGetsTimeToArrive() throws Exception {
    URI busy = node("a", 503);
    URI far = node("b", 201);
    servers
        .getLast()
        .createContext(
            "/v1",
            exchange -> {
              try (exchange) {
                LockSupport.parkNanos(Duration.ofMillis(2500).toNanos()); // Past a last try's time.
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(204, -1);
              }
            });
    Request large = Request.to("tokens").post(empty.put("a", "x".repeat(2 << 20))).safeToRepeat();

    try (var cluster = new Cluster(List.of(busy, far), "secret", Duration.ZERO, null)) {
      assertThat(cluster.send(large).isMissingNode()).isTrue();
    }
  }

  private static Cluster cluster(URI... nodes) {
    return new Cluster(List.of(nodes), "secret", Duration.ofSeconds(20), null);
  }

  private static void markIfSick(String name, HttpExchange exchange) {
    if (name.equals(SICK)) {
      exchange.getResponseHeaders().add("Forkline-Sick", "starved_cpu");
    }
  }

  private URI node(String name, int status) throws IOException {
    return node(name, status, 0);
  }

  private URI node(String name, int status, int port) throws IOException {
    var server =
        HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), port), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            seen.add(name + " " + exchange.getRequestMethod() + " " + exchange.getRequestURI());
            marks.addAll(exchange.getRequestHeaders().getOrDefault("Forkline-request", List.of()));
            markIfSick(name, exchange);
            if (status != HANG_UP) {
              exchange.getResponseHeaders().add("Retry-After", "60");
              exchange.sendResponseHeaders(status, 0);
              exchange
                  .getResponseBody()
                  .write(("{\"detail\":\"from " + name + "\"}").getBytes(UTF_8));
            }
          }
        });
    server.createContext(
        "/healthz",
        exchange -> {
          try (exchange) {
            markIfSick(name, exchange);
            exchange.sendResponseHeaders(200, -1);
          }
        });
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }
}
