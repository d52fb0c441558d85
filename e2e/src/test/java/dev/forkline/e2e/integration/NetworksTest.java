package dev.forkline.e2e.integration;

import static dev.forkline.e2e.integration.Site.assertStatus;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.forkline.testkit.FreePorts;
import dev.forkline.transport.certs.CertificateAuthority;
import dev.forkline.transport.certs.TlsFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cluster whose workers have a proxy, and look names up in a file that leads only to loopback.
 */
@Tag("long")
@EnabledOnOs(OS.LINUX) // Elsewhere, loopback has only one address.
class NetworksTest {
  private static final String TLS_SERVER =
      """
      const read = (file) => require("fs").readFileSync(file), [, , cert, key, port] = process.argv;
      require("https")
        .createServer({ cert: read(cert), key: read(key) }, (request, reply) => reply.end(JSON.stringify(request.headers)))
        .listen(Number(port), "127.0.0.1");
      """;
  private static final AtomicInteger RUNS = new AtomicInteger();

  @TempDir static Path directory;
  @AutoClose private static Machine machine;
  private static LoopbackProxy proxy;
  private static Site site;

  @BeforeAll
  static void start() throws Exception {
    machine = new Machine(directory);
    proxy = machine.own(new LoopbackProxy());
    String url = "http://me:p%40ss@127.0.0.1:" + proxy.port();
    machine.variables.putAll(
        Map.of(
            "JAVA_TOOL_OPTIONS",
            "-Xmx1g -Djdk.net.hosts.file=" + hosts(""),
            "http_proxy",
            url,
            "https_proxy",
            url,
            "no_proxy",
            "10.0.0.0/8, .direct.test"));
    site = new Site(machine);
  }

  @Test
  void readsAndWritesFollowANameThoughItsFirstAddressIsDown() throws Exception {
    var old = machine.own(new Stub(_ -> new Stub.Answer(200, "1")));
    int port = URI.create(old.url()).getPort();
    machine.own(new Stub(new InetSocketAddress("127.0.0.2", port), _ -> new Stub.Answer(200, "2")));
    hosts("127.0.0.3 shop_cart.direct.test\n127.0.0.1 shop_cart.direct.test");
    define("moving", "url: 'http://shop_cart.direct.test:" + port + "'");
    for (int i = 0; i < 5; i++) {
      assertThat(run("moving", "completed").path("output")).isEqualTo(Site.json("[1, 1]"));
    }

    hosts("127.0.0.2 shop_cart.direct.test");
    long movedAt = System.nanoTime();
    while (System.nanoTime() - movedAt < 3e9) {
      run("moving", "completed"); // Keeps the old connections busy.
    }

    for (int i = 0; i < 5; i++) {
      assertThat(run("moving", "completed").path("output")).isEqualTo(Site.json("[2, 2]"));
    }
    assertThat(proxy.heads).noneMatch(head -> head.contains("direct.test"));
  }

  @Test
  void plainCallsAreAddressedToTheProxy() throws Exception {
    var tool = machine.own(new Stub(_ -> new Stub.Answer(200, "1")));
    proxy.ports.put("plain.test", URI.create(tool.url()).getPort());
    define("plain", "url: 'http://plain.test/a?b=1'");

    run("plain", "completed");

    assertThat(tool.calls).hasSize(2);
    assertThat(proxy.heads)
        .anyMatch(
            head ->
                head.startsWith("POST http://plain.test/a?b=1 ")
                    && head.contains("Basic bWU6cEBzcw=="));
  }

  @Test
  void secureCallsTunnelThroughItAndARefusedTunnelSendsNothing() throws Exception {
    TlsFiles files =
        CertificateAuthority.in(directory.resolve("pki"))
            .issue("tool", List.of("secure.test", "secure_tool.test"));
    int port = FreePorts.one();
    machine.serve(
        machine.command(
            "node", machine.write("tls.cjs", TLS_SERVER), files.cert(), files.key(), port));
    machine.until(
        "it listens",
        () -> {
          new Socket("127.0.0.1", port).close();
          return true;
        });
    for (String host : List.of("secure.test", "secure_tool.test", "other_tool.test")) {
      proxy.ports.put(host, port);
    }
    site.secret("CA", Files.readString(files.ca()));
    define("secure", "url: 'https://secure.test', tls: {ca: CA}");
    define("barred", "url: 'https://barred.test', retry_for: 1s");

    assertThat(run("secure", "completed").path("output").toString())
        .contains("secure.test")
        .doesNotContain("proxy-auth");
    assertThat(proxy.heads)
        .anyMatch(
            head ->
                head.startsWith("CONNECT secure.test:443 ") && head.contains("Basic bWU6cEBzcw=="));
    assertThat(run("barred", "failed").at("/steps/0/error").asText())
        .contains("no connection", "403");

    define("underscored", "url: 'https://secure_tool.test', tls: {ca: CA}, retry_for: 10s");
    define("misnamed", "url: 'https://other_tool.test', tls: {ca: CA}, retry_for: 1s");
    define("untrusted", "url: 'https://secure_tool.test', retry_for: 1s");
    run("underscored", "completed");
    assertThat(run("misnamed", "failed").toString()).contains("the certificate is not for");
    assertThat(run("untrusted", "failed").toString()).contains("certification path");
  }

  @Test
  void moreLargeRepliesThanTheHeapsHoldAreReadInTurn() throws Exception {
    String pod = "{\"name\":\"a\",\"spec\":\"" + "x".repeat(1_000) + "\"}";
    byte[] pods = ("{\"items\":[" + (pod + ",").repeat(27_999) + pod + "]}").getBytes(UTF_8);
    var tool = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 100);
    machine.<AutoCloseable>own(() -> tool.stop(0));
    tool.setExecutor(Thread::startVirtualThread);
    // No reply ends for a while, so a worker that took all that it is offered would hold them all.
    var end = new CompletableFuture<Boolean>();
    tool.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, pods.length);
            new ByteArrayInputStream(pods, 0, pods.length - 1)
                .transferTo(exchange.getResponseBody());
            end.completeOnTimeout(true, 30, TimeUnit.SECONDS).join();
            exchange.getResponseBody().write('}');
          }
        });
    tool.start();
    machine.write(
        "definitions/large.yaml",
        """
        {kind: tool, name: large, effect: read, url: 'http://127.0.0.1:%d', output: size(body.items), timeout: 2m, retry_for: 1s, max_concurrency: 100}
        ---
        {kind: runbook, name: large, steps: [{id: all, tool: large, for_each: %s, args: {n: '${{ item }}'}}]}
        """
            .formatted(tool.getAddress().getPort(), IntStream.range(0, 100).boxed().toList()));
    site.apply("default");

    assertThat(run("large", "completed").at("/steps/0/output"))
        .hasSize(100)
        .allMatch(size -> size.intValue() == 28_000);
    assertThat(site.forkline("status").exits(0).out()).contains("2 workers");
  }

  private static Path hosts(String lines) throws IOException {
    return Files.move(
        machine.write("hosts.new", "127.0.0.1 localhost\n" + lines + "\n"),
        directory.resolve("hosts"),
        StandardCopyOption.ATOMIC_MOVE);
  }

  /** A runbook of this name that makes a write and a read with these fields. */
  private static void define(String name, String fields) throws Exception {
    machine.write(
        "definitions/" + name + ".yaml",
        """
        {kind: tool, name: %1$s-read, effect: read, %2$s}
        ---
        {kind: tool, name: %1$s-write, effect: write, %2$s}
        ---
        kind: runbook
        name: %1$s
        steps: [{id: w, tool: %1$s-write}, {id: r, tool: %1$s-read}]
        output: ${{ [steps.w, steps.r] }}
        """
            .formatted(name, fields));
    site.apply("default");
  }

  private static JsonNode run(String runbook, String status) throws InterruptedException {
    JsonNode state = site.run("run-" + RUNS.incrementAndGet(), runbook, "{}");
    assertStatus(state, status);
    return state;
  }
}
