package dev.forkline.worker;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A secret is masked in whatever spelling its tool sends it back. */
class EchoedSecretsTest extends Rig {
  private static final String PIECE = "wP3vN7tRb5";
  private static final String SECRET = "Z~" + PIECE + "/H+s=";
  private static final String KEYED = "headers: {X-Key: '${{ secrets.KEY }}'}";

  @BeforeEach
  void putKey() throws IOException {
    putSecret("KEY", SECRET);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Z~@/H%2Bs%3D",
        "Z%7e@%2fH%2bs%3d",
        "Z~@%252FH%252Bs%253D",
        "Z~@\\/H+s=",
        "Z~@\\\\\\/H\\u002Bs\\\\u003d",
        "Z~@&#x2F;H&#43;s="
      })
  void escaped(String spelling) throws Exception {
    server.script = request -> request.reply(200, "<" + spelling.replace("@", PIECE) + ">");

    assertThat(leader.read(tool("read", KEYED, "replies: text"), "{}"))
        .asString()
        .contains("<[secret]>");
  }

  @ParameterizedTest
  @ValueSource(strings = {"text/plain; charset=utf-16le", "text/plain"})
  void inAnErrorInUtf16(String type) throws Exception {
    server.script =
        request ->
            request.reply(
                401,
                new String(("bad " + SECRET).getBytes(UTF_16LE), UTF_8),
                "Content-Type: " + type);

    assertThat(leader.read(tool("read", KEYED), "{}"))
        .isEqualTo(new Outcome.Rejected("HTTP 401: bad [secret]", false));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'a':['k7Qz9']}",
        "{'k7Qz9':1}",
        "k7Qz9\n",
        "{'seen':'Authorization: Bearer k7Qz9'}",
        "{'url':'http://h/tool/k7Qz9?a=1&pin=k7Qz9'}",
        "{'data':'{\\'pin\\':\\'k7Qz9\\'}'}"
      })
  void aShortOneAsAWholeValueOrAsItWasSent(String echo) throws Exception {
    putSecret("KEY", "k7Qz9");
    server.script =
        request -> request.reply(200, echo.replace('\'', '"'), "Content-Type: text/plain");
    Json tool =
        tool(
            "read",
            "path: /${{ secrets.KEY }}",
            "query: {pin: '${{ secrets.KEY }}'}",
            "headers: {Authorization: 'Bearer ${{ secrets.KEY }}'}");

    assertThat(leader.read(tool, "{}"))
        .asString()
        .contains("Succeeded", "[secret]")
        .doesNotContain("k7Qz9");
  }

  @Test
  void aShortOneIsLeftInsideOtherValues() throws Exception {
    putSecret("KEY", "1234");
    server.script = request -> request.reply(200, "[1234,12345,\"cart-1234\"]");

    assertThat(leader.read(tool("read", KEYED), "{}"))
        .asString()
        .contains("[\"[secret]\" ,12345,\"cart-1234\"]");
  }

  @Test
  void inACursor() throws Exception {
    server.script =
        request ->
            request.reply(
                200, server.seen.size() == 1 ? "{\"next\":\"key=" + SECRET + "\"}" : "{}");

    Outcome read =
        leader.read(
            tool(
                "read",
                KEYED,
                "pages: {max: 2, next: {cursor: '${{ body.?next }}'}}",
                "output: ['${{ args.?cursor }}']"),
            "{}");

    assertThat(read).asString().contains("key=[secret]");
    assertThat(server.seen.getLast().body()).contains(SECRET);
  }

  @Test
  void inTheLoginOfATokenRequest() throws Exception {
    server.script =
        request -> request.reply(401, String.valueOf(request.headers().get("Authorization")));

    Outcome read =
        leader.read(
            tool(
                "read",
                "oauth: {token_url: '" + server.url() + "', client_id: fl, client_secret: KEY}"),
            "{}");

    assertThat(read)
        .asString()
        .contains("[secret]")
        .doesNotContain(
            String.valueOf(server.seen.getFirst().headers().get("Authorization"))
                .substring(14, 26));
  }

  @Test
  void inTheLoginOfAProxy() throws Exception {
    server.script =
        request -> request.reply(403, "You sent " + request.headers().get("Proxy-Authorization"));
    try (var own = new StandInLeader("c1")) {
      own.environment =
          Map.of(
              "http_proxy",
              "http://me:proxy-password@127.0.0.1:" + server.port(),
              "no_proxy",
              "none.test");
      Process process = own.startProcess(directory, WorkerMain.JVM_FLAGS);
      try {
        assertThat(own.read(StandInLeader.tool("read", "http://tool.test"), "{}"))
            .isEqualTo(new Outcome.Rejected("HTTP 403: You sent Basic [secret]", false));
      } finally {
        process.destroyForcibly();
      }
    }
  }

  @Test
  void aReplyThatItsMasksTakePastTheBoundIsTooLarge() throws Exception {
    putSecret("USER", "elastic");
    server.script = request -> request.reply(200, "[" + "\"elastic\",".repeat(400_000) + "1]");
    String header = "headers: {X-User: '${{ secrets.USER }}'}";
    String why = "the reply is larger than 4 MiB once its secrets are masked";

    assertThat(leader.read(tool("read", header), "{}").bytes()).isZero();
    assertThat(leader.write(tool("write", header), "{}"))
        .isEqualTo(new Outcome.Succeeded(Json.NULL, why));
  }
}
