package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.observe.Tracing;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each client here gets a refusal, and the node goes on. */
class BadClientsTest {
  private static final Duration BRIEFLY = Duration.ofSeconds(1);
  private static final Rig RIG =
      new Rig(
          Tracing.RELAY, new ApiLimits.Patience(BRIEFLY, BRIEFLY, Duration.ofMinutes(5), BRIEFLY));
  private static final String SUBMIT =
      "PUT /v1/namespaces/default/workflows/w HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer "
          + Rig.ROOT_TOKEN
          + "\r\n";

  @AfterEach
  void theNodeGoesOn() {
    RIG.root.get("/v1/namespaces/default/workflows/w").expect(404);
  }

  @AfterAll
  static void stop() {
    RIG.close();
  }

  @Test
  void headersThatTrickleInAreCutOff() throws IOException {
    try (Socket socket = connect("GET /healthz HTTP/1.1\r\nX: ")) {
      Rig.until(
          () -> {
            try {
              socket.getOutputStream().write('x');
              return false;
            } catch (IOException closed) {
              return true;
            }
          });
    }
  }

  @Test
  void aBodyThatStallsGets408AndIsCutOff() throws IOException {
    assertThat(untilClosed(SUBMIT + "Content-Length: 100\r\n\r\n{")).startsWith("HTTP/1.1 408");
    String deliver = SUBMIT.replace("PUT", "POST").replace("/workflows/w", "/alertmanager");
    assertThat(untilClosed(deliver + "Content-Length: 100\r\n\r\n{")).startsWith("HTTP/1.1 408");
  }

  @Test
  void aBodyThatIsDeclaredHugeIsRefusedUnread() throws IOException {
    assertThat(untilClosed(SUBMIT + "Expect: 100-continue\r\nContent-Length: 99999999999\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
  }

  @Test
  void anUpgradeIsDeclinedIfItsBodyWaitsForAnInvitation() throws IOException {
    String upgrade = "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: \r\n";

    assertThat(untilClosed(SUBMIT + upgrade + "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n"))
        .startsWith("HTTP/1.1 100");
  }

  @Test
  void aChunkedBodyIsRefusedWhenItPassesTheLimit() throws IOException {
    String chunk = "100001\r\n" + " ".repeat(0x100001) + "\r\n";
    String request =
        SUBMIT.replace("/workflows/w", "/hold") + "Transfer-Encoding: chunked\r\n\r\n" + chunk;

    assertThat(untilClosed(request)).startsWith("HTTP/1.1 413");
    assertThat(Rig.shared().root.put("/v1/cluster/hold", " ".repeat(8 << 20)).detail(413))
        .contains("1048576");
  }

  @Test
  void garbageGetsAProblemDocument() throws IOException {
    assertThat(untilClosed("what is this\r\n\r\n")).contains(" 400 ", "application/problem+json");
    assertThat(untilClosed("GET /" + "a".repeat(10_000) + " HTTP/1.1\r\n\r\n")).contains(" 414 ");
    assertThat(untilClosed("GET / HTTP/1.1\r\nX: " + "a".repeat(33_000) + "\r\n\r\n"))
        .contains(" 431 ");
    for (String path : List.of("/v1/namespaces/%zz", "/v1/namespaces/default/workflows/w?wait=%")) {
      assertThat(untilClosed("GET " + path + " HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n"))
          .contains(" 400 ", "application/problem+json");
    }
    RIG.root.get("/v2/anything").expect(404);
    RIG.root.delete("/healthz").expect(405);
  }

  @Test
  void randomBytesAreHungUpOn() throws IOException {
    byte[] noise = new byte[2000];
    new Random(1).nextBytes(noise);
    for (String start : List.of("", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")) {
      assertThat(untilClosed(start + new String(noise, UTF_8))).doesNotContain(" 200 ");
    }
  }

  @Test
  void aLongPollIsNotMistakenForASlowClientOverHttp2() {
    Client team = RIG.namespace();
    team.put("/runbooks/r", "steps: [{id: nap, wait: 1h}]").expect(201);
    team.run("w", "r");

    try (HttpClient http2 = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          http2
              .sendAsync(
                  team.request("GET", "/workflows/w?wait=2500ms&while=waiting", ""),
                  HttpResponse.BodyHandlers.ofString())
              .join();

      assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_2);
      assertThat(response.body()).contains("\"for\":\"timer\"");
    }
  }

  @Test
  void onlyTheConsolesOwnFilesAreServed() {
    Client anyone = RIG.root.with(null);

    anyone.get("/console/..%2Fopenapi.yaml").expect(404);
    assertThat(
            anyone
                .get("/openapi.yaml")
                .headers()
                .firstValue("content-security-policy")
                .orElseThrow())
        .contains("default-src 'none'");
  }

  private static Socket connect(String first) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), RIG.port);
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(first.getBytes(UTF_8));
    return socket;
  }

  private static String untilClosed(String request) throws IOException {
    var answer = new ByteArrayOutputStream();
    try (Socket socket = connect(request)) {
      socket.getInputStream().transferTo(answer);
    } catch (SocketException reset) {
      // Closing with unread input resets the connection, which is as good as closing it.
    }
    return answer.toString(UTF_8);
  }
}
