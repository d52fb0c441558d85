package dev.forkline.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Clients that each keep within the limits, and together ask a node for several times its heap. It
 * may refuse them or cut them off, but it must live, and serve again once they have gone. Nothing
 * here depends on how many it serves, since a slow machine refuses more.
 */
@Tag("long")
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SmallHeapTest {
  private static final String BEARER = "Bearer " + Rig.ROOT_TOKEN;
  private static final String LARGE = "x".repeat(30_000);
  private static final int CUT_OFF = 0;

  @SuppressWarnings("NullAway.Init") // Set before all the tests.
  private static SmallNode node;

  private final Client team = node.team;
  private final Vertx vertx = Vertx.vertx();
  private final HttpClient http = connect(1 << 20);
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException {
    node = new SmallNode(directory);
    insist(() -> node.team.put("/runbooks/look", "steps: [{id: look, tool: echo}]"));
  }

  @AfterAll
  static void stop() throws IOException {
    node.close();
  }

  @AfterEach
  void itServesAgain() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    vertx.close().await();
    insist(() -> team.get("/workflows?limit=1"));
  }

  @Test
  @Order(Integer.MAX_VALUE) // Its streams take a while to close, and would weigh on the next test.
  void longPollsThatAreAllAnsweredAtOnce() {
    run("ask", "[{id: ask, approval: {message: go}}]", "{'a': '%s'}".formatted(LARGE));
    List<Future<Integer>> polls =
        many(12_000, HttpMethod.GET, "/workflows/ask?wait=10m&while=waiting", "");
    Future.any(polls).await(); // Only a refusal ends one so soon, so the node is at its bound.

    insist(() -> team.post("/workflows/ask/cancel", ""));

    assertServedOrTurnedAway(polls);
  }

  @Test
  void largeAnswersThatAreNotRead() {
    run(
        "wide",
        "[{id: a, tool: echo, args: {a: '${{ input.a }}'}}, {id: b, tool: echo, args: {a: '${{ input.b }}'}}]",
        "{'a': '%s', 'b': '%s'}".formatted(LARGE, LARGE));
    HttpClient deaf = connect(0);
    var cutOff = new AtomicBoolean();

    Rig.until(
        () -> {
          for (int i = 0; i < 100; i++) {
            send(deaf, HttpMethod.GET, "/workflows/wide", "").onComplete(_ -> cutOff.set(true));
          }
          return cutOff.get();
        });
  }

  @Test
  void timelinesOfLargeArguments() {
    run(
        "deep",
        "[{id: a, tool: page, args: {a: '${{ input.a }}'}}]",
        "{'a': %s}".formatted(nests(1 << 20)));

    assertServedOrTurnedAway(many(100, HttpMethod.GET, "/workflows/deep/timeline", ""));
  }

  @Test
  void listsOfLongMessages() {
    for (int i = 0; i < 20; i++) {
      run("long" + i, "[{id: ask, approval: {message: %s}}]".formatted(LARGE), "{}");
    }

    assertServedOrTurnedAway(many(600, HttpMethod.GET, "/workflows", ""));
  }

  @Test
  void bodiesWhoseTreesAreLarge() {
    String body = "{\"output\": %s}".formatted(nests(60_000));

    assertServedOrTurnedAway(many(500, HttpMethod.POST, "/bulk/resolve", body));
  }

  @Test
  void definitionsThatAliasesMakeLarge() {
    String runbook =
        "steps: [{id: a, tool: echo, args: {a: &a %s, b: [%s]}}]"
            .formatted(LARGE, "*a, ".repeat(66));

    assertServedOrTurnedAway(many(200, HttpMethod.PUT, "/runbooks/large", runbook));
  }

  @Test
  void definitionsWhoseTreesAreLarge(@TempDir Path directory) throws IOException {
    // A node of its own, since they stay in its heap for as long as that has room.
    try (var own = new SmallNode(directory)) {
      IntStream.range(0, 8).forEach(i -> insist(() -> own.team.put("/tools/t" + i, tool(800_000))));

      own.team.put("/tools/larger", tool(4_000_000)).expect(413);
    }
  }

  @Test
  void liveWorkflowsOfLargeRunbooks() {
    // Each takes a ninth of the heap once it is compiled, and a namespace gets a fifth.
    String runbook =
        "[{id: ask, approval: {message: go}}, {id: a, tool: echo, args: {a: %s}}]"
            .formatted(nests(700_000));
    run("first", runbook, "{}");
    insist(() -> team.put("/runbooks/second", "steps: " + runbook));

    assertThat(team.put("/workflows/second", "{'runbook': 'second'}").detail(429))
        .contains("large definitions");

    insist(() -> team.post("/workflows/first/cancel", ""));
    insist(() -> team.put("/workflows/second", "{'runbook': 'second'}"));
    insist(() -> team.post("/workflows/second/cancel", ""));
  }

  @Test
  void deliveriesOfManySmallAlerts() {
    insist(() -> team.put("/alert-routes", "{'routes': [{'runbook': 'look'}]}"));
    String alert =
        "{\"status\":\"resolved\",\"fingerprint\":\"a\",\"startsAt\":\"2024-01-01T00:00:00Z\"}";
    String body = "{\"alerts\": %s}".formatted(Collections.nCopies(200, alert));

    assertServedOrTurnedAway(many(1500, HttpMethod.POST, "/alertmanager", body));
  }

  @Test
  void bulkRequests() {
    String body =
        IntStream.range(0, 50)
            .mapToObj(i -> "{\"id\":\"w" + i + "\"}")
            .collect(joining(",", "{\"workflows\":[", "]}"));

    assertServedOrTurnedAway(many(3000, HttpMethod.POST, "/bulk/cancel", body));
  }

  @Test
  void aBodyThatComesByteByByte() throws IOException {
    String head =
        "PUT %s/workflows/slow HTTP/1.1\r\nHost: a\r\nAuthorization: %s\r\n"
            .formatted(prefix(), BEARER);

    Socket socket =
        open(
            head
                + "Transfer-Encoding: chunked\r\n\r\n"
                + "1\r\n \r\n".repeat(4 << 20)
                + "0\r\n\r\n");

    Rig.until(() -> Sockets.hasNews(socket));
  }

  @Test
  void headersThatNeverEnd() throws IOException {
    for (int i = 0; i < 600; i++) {
      open("GET /healthz HTTP/1.1\r\n" + "a:b\r\n".repeat(6000));
    }

    Rig.until(() -> sockets.stream().anyMatch(Sockets::hasNews));
  }

  /** Starts a workflow of a runbook of the same name, and waits until it no longer runs. */
  private void run(String name, String steps, String input) {
    insist(() -> team.put("/runbooks/" + name, "steps: " + steps));
    insist(
        () ->
            team.put(
                "/workflows/" + name, "{'runbook': '%s', 'input': %s}".formatted(name, input)));
    insist(() -> team.get("/workflows/" + name + "?wait=60s&from=9"));
  }

  /** The node may still be working off the last test's requests. */
  private static void insist(Supplier<Client.Response> request) {
    int status;
    do {
      node.assertAlive();
      LockSupport.parkNanos(10_000_000);
      status = request.get().status();
    } while ((status == 429 || status == 503) && !Thread.currentThread().isInterrupted());
    assertThat(status).isIn(200, 201);
  }

  private static void assertServedOrTurnedAway(List<Future<Integer>> answers) {
    List<Integer> statuses = answers.stream().map(answer -> answer.await()).distinct().toList();
    node.assertAlive();
    assertThat(statuses).isSubsetOf(200, 201, 408, 503, CUT_OFF);
  }

  private static String tool(int bytes) {
    return "{'effect': 'read', 'url': 'http://a.test/', 'body': {'a': %s}}".formatted(nests(bytes));
  }

  /** JSON of about this size, whose tree is forty times as large. */
  private static String nests(int bytes) {
    return Collections.nCopies(bytes / 253, "{\"\":".repeat(50) + 0 + "}".repeat(50)).toString();
  }

  private String prefix() {
    return URI.create(team.base()).getPath();
  }

  private Socket open(String text) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), node.port);
    sockets.add(socket);
    Sockets.offer(socket, text);
    return socket;
  }

  /** HTTP/2, which takes this many bytes of each answer before it is read. */
  private HttpClient connect(int window) {
    return vertx
        .httpClientBuilder()
        .withConnectHandler(link -> link.exceptionHandler(_ -> {}))
        .with(
            new HttpClientOptions()
                .setProtocolVersion(HttpVersion.HTTP_2)
                .setHttp2ClearTextUpgrade(false)
                .setInitialSettings(new Http2Settings().setInitialWindowSize(window)))
        .build();
  }

  private List<Future<Integer>> many(int count, HttpMethod method, String path, String body) {
    return Stream.generate(() -> send(http, method, path, body)).limit(count).toList();
  }

  private Future<Integer> send(HttpClient client, HttpMethod method, String path, String body) {
    return client
        .request(method, node.port, "127.0.0.1", prefix() + path)
        .compose(
            request ->
                request
                    .exceptionHandler(_ -> {})
                    .putHeader("Authorization", BEARER)
                    .send(Buffer.buffer(body))
                    .compose(
                        answer -> answer.exceptionHandler(_ -> {}).end().map(answer.statusCode())))
        .otherwise(CUT_OFF);
  }
}
