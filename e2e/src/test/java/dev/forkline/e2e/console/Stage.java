package dev.forkline.e2e.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import dev.forkline.client.Workflows;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** A cluster for each test class; a namespace, tools and a signed-in browser for each test. */
@Tag("long")
@Timeout(300)
abstract class Stage {
  record Reply(int status, String body) {}

  private static final AtomicInteger NAMESPACES = new AtomicInteger();

  static LocalCluster cluster;

  @TempDir Path downloads;
  final String namespace = "team" + NAMESPACES.incrementAndGet();
  Browser browser;
  Workflows workflows;
  private Cluster client;
  private HttpServer tools;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new LocalCluster(directory, 3, 1, "--shards", 3);
    cluster.up();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.down();
  }

  @BeforeEach
  void arrive() throws Exception {
    tools = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    tools.setExecutor(Thread::startVirtualThread);
    tools.start();
    client =
        Cluster.at(
            cluster.coordinators().stream().limit(2).map(node -> URI.create(node.api())).toList(),
            cluster.token());
    send(at().put(json("{}")));
    workflows = client.workflows(namespace);
    browser = new Browser(downloads);
    visit("workflows");
    signIn(cluster.token());
    sees("No workflows yet");
  }

  @AfterEach
  void leave() {
    try (var _ = client;
        var closing = browser) {
      tools.stop(0);
      assertThat(closing.scriptErrors()).isEmpty();
    }
  }

  /** Defines a tool, whose behaviour is given the arguments as text. */
  void tool(String name, String effect, Function<String, Reply> behaviour) throws Exception {
    tool(name, effect, "", behaviour);
  }

  /** The same, with more fields, each after a comma. */
  void tool(String name, String effect, String fields, Function<String, Reply> behaviour)
      throws Exception {
    tools.createContext(
        "/" + name,
        exchange -> {
          try (exchange) {
            Reply reply =
                behaviour.apply(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            exchange.sendResponseHeaders(reply.status(), 0);
            exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
          }
        });
    String url = "http://127.0.0.1:%d/%s".formatted(tools.getAddress().getPort(), name);
    send(
        at("tools", name)
            .put(json("{'effect': '%s', 'url': '%s'%s}".formatted(effect, url, fields))));
  }

  void runbook(String name, String... steps) throws Exception {
    send(at("runbooks", name).put(json("{'steps': [" + String.join(",", steps) + "]}")));
  }

  /** Starts a workflow, and returns once it ends or needs a person. */
  JsonNode run(String id, String runbook, String input) throws Exception {
    workflows.submit(id, runbook, Json.parse(input).tree());
    return send(at("workflows", id).with("wait", "20s"));
  }

  void visit(String page) throws IOException {
    browser.open(cluster.coordinators().getFirst().api() + "/#/" + namespace + "/" + page);
  }

  void signIn(String token) {
    browser.fill("input[type=password]", token + Keys.ENTER);
  }

  void sees(String... texts) {
    Browser.soon().untilAsserted(() -> assertThat(browser.find("body").getText()).contains(texts));
  }

  void seesExactly(String css, String... texts) {
    Browser.soon().untilAsserted(() -> assertThat(browser.texts(css)).containsExactly(texts));
  }

  Request at(String... path) {
    return Request.to("namespaces", namespace).under(path);
  }

  JsonNode send(Request request) throws InterruptedException {
    return client.send(request);
  }

  /** JSON, written with single quotes. */
  static JsonNode json(String text) {
    return Json.parse(text.replace('\'', '"')).tree();
  }
}
