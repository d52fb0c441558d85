package dev.forkline.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.json.Masks;
import dev.forkline.testkit.FreePorts;
import dev.forkline.testkit.KnownBug;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpCallsTest extends Rig {
  @Test
  void aToolReceivesTheArgumentsAndTheIds() throws Exception {
    server.script = request -> request.reply(200, "{\"n\": 9007199254740993, \"é\": 1.10}");

    assertThat(leader.read(tool("read"), "{\"q\":\"é\"}"))
        .isEqualTo(success("{\"n\":9007199254740993,\"é\":1.10}"));
    leader.write(tool("write"), "{}");

    var read = server.seen.get(0);
    assertThat(read.line()).isEqualTo("POST /tool HTTP/1.1");
    assertThat(read.body()).isEqualTo("{\"q\":\"é\"}");
    assertThat(read.headers())
        .containsEntry("Content-Type", "application/json")
        .containsEntry("Forkline-Workflow", "inc-1")
        .containsEntry("Forkline-Step", "logs")
        .containsEntry("Forkline-Speculative", "true")
        .doesNotContainKey("Idempotency-Key");
    assertThat(server.seen.get(1).headers())
        .containsEntry("Idempotency-Key", "\"k1\"")
        .containsEntry("traceparent", StandInLeader.TRACE)
        .doesNotContainKey("Forkline-Speculative");
  }

  @ParameterizedTest
  @CsvSource({
    "202, Succeeded, Succeeded",
    "302, Rejected, Unknown",
    "307, Rejected, Unknown",
    "400, Rejected, Rejected",
    "408, Unknown, Unknown",
    "409, Rejected, Rejected",
    "429, NotApplied, NotApplied",
    "499, Unknown, Unknown",
    "500, Unknown, Unknown",
    "503, Unknown, Unknown"
  })
  void eachStatusHasItsOutcomeAndNothingIsSentAgain(int status, String ofRead, String ofWrite)
      throws Exception {
    String elsewhere = server.url().replace("127.0.0.1", "localhost"); // Another origin.
    server.script = request -> request.reply(status, "", "Location: " + elsewhere);

    assertThat(leader.read(tool("read"), "{}").getClass().getSimpleName()).isEqualTo(ofRead);
    assertThat(leader.write(tool("write"), "{}").getClass().getSimpleName()).isEqualTo(ofWrite);
    assertThat(server.seen).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"5,", "6, false"})
  void aReplySaysThatNoCacheKeepsItOnceItsLinkCanCarryThat(int format, Boolean cacheable)
      throws Exception {
    leader.format = format;
    server.script = request -> request.reply(200, "1");

    assertThat(leader.read(tool("read"), "{}"))
        .isInstanceOfSatisfying(
            Outcome.Succeeded.class, it -> assertThat(it.cacheable()).isEqualTo(cacheable));
  }

  @ParameterizedTest
  @CsvSource({"5, false", "6, true"})
  void anOutputLeavesCompressedOnceItsLinkCanCarryThat(int format, boolean compressed)
      throws Exception {
    String text = "[" + "1.50,".repeat(200) + "0]";
    leader.format = format;
    server.script = request -> request.reply(200, text);

    var success = (Outcome.Succeeded) leader.read(tool("read"), "{}");

    assertThat(success.output()).hasToString(text);
    assertThat(success.output().blocks() != null).isEqualTo(compressed);
  }

  @ParameterizedTest
  @CsvSource({
    "202, '', x-amzn-waf-action: challenge",
    "200, {}, CF-Mitigated: Challenge",
    "202, '', Content-Type: text/html; charset=UTF-8",
    "200, ' ', Content-Type: application/xhtml+xml"
  })
  void aFirewallsChallengeIsNoAnswer(int status, String body, String header) throws Exception {
    server.script = request -> request.reply(status, body, header);

    assertThat(leader.write(tool("write"), "{}")).isInstanceOf(Outcome.Unknown.class);
    for (String field : List.of("output: body", "pages: {max: 2}", "retry_for: 1s")) {
      assertThat(leader.read(tool("read", field), "{}"))
          .asString()
          .contains("Rejected", "firewall");
    }
    assertThat(leader.write(tool("write", "replies: text"), "{}"))
        .as("a tool of text may answer with a page, but a marked challenge is never its own")
        .isInstanceOf(
            header.startsWith("Content-Type") ? Outcome.Succeeded.class : Outcome.Unknown.class);
  }

  @Test
  @KnownBug("RP2")
  void aToolsOwnEmptyReplyUnderAnHtmlTypeAppliesAWrite() throws Exception {
    server.script = request -> request.reply(204, "", "Content-Type: text/html; charset=utf-8");

    assertThat(leader.write(tool("write"), "{}")).isInstanceOf(Outcome.Succeeded.class);
  }

  @Test
  void aChallengeWithAnErrorsStatusKeepsThatStatus() throws Exception {
    server.script = request -> request.reply(405, "", "x-amzn-waf-action: captcha");

    assertThat(leader.write(tool("write"), "{}")).isInstanceOf(Outcome.Rejected.class);
  }

  @Test
  void aToolSaysWhichStatusesMeanNotApplied() throws Exception {
    Json tool = tool("write", "not_applied: [503]");
    server.script = request -> request.reply(503, "later", "Retry-After: 2");
    assertThat(leader.write(tool, "{}"))
        .isEqualTo(new Outcome.NotApplied("HTTP 503: later", 2_000, true));

    server.script = request -> request.reply(409, "");
    assertThat(leader.write(tool, "{}")).isEqualTo(new Outcome.Rejected("HTTP 409", true, 409));
  }

  @Test
  void aRetryAfterDateCountsFromTheToolsOwnClock() throws Exception {
    server.script =
        request ->
            request.reply(
                429,
                "",
                "Date: Sun, 06 Nov 1994 08:49:37 GMT",
                "Retry-After: Sun, 06 Nov 1994 08:49:44 GMT");

    assertThat(leader.read(tool("read"), "{}"))
        .isEqualTo(new Outcome.NotApplied("HTTP 429", 7_000, true));
  }

  @Test
  void anUnusableBodyFailsAReadAndStillCompletesAWrite() throws Exception {
    String largest = '"' + "x".repeat(Limits.MAX_OUTPUT_BYTES - 2) + '"';
    server.script = request -> request.reply(200, largest);
    assertThat(leader.read(tool("read"), "{}").equals(success(largest))).isTrue();
    server.script = request -> request.write("HTTP/1.1 103 Hints\r\n\r\nHTTP/1.1 204 None\r\n\r\n");
    assertThat(leader.read(tool("read"), "{}")).isEqualTo(success("null"));

    for (String body : List.of("ok", largest + " ")) {
      server.script = request -> request.reply(200, body);
      assertThat(leader.read(tool("read"), "{}")).isInstanceOf(Outcome.Rejected.class);
      var written = (Outcome.Succeeded) leader.write(tool("write"), "{}");
      assertThat(written.output()).isEqualTo(Json.NULL);
      assertThat(written.error()).containsAnyOf("not JSON", "larger than 4 MiB");
    }
  }

  @Test
  void aWriteThatItsWorkerHasGivenUpIsNotDeliveredLater() throws Exception {
    try (var stalled = new ServerSocket()) {
      // A window this small holds the request in the worker's kernel, as a partition would.
      stalled.setReceiveBufferSize(1_024);
      stalled.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Json tool = StandInLeader.tool("write", "http://127.0.0.1:" + stalled.getLocalPort());
      String args = "{\"text\":\"" + "x".repeat(12_000) + "\"}";
      var outcome = new FutureTask<>(() -> leader.write(tool, args));
      Thread.startVirtualThread(outcome);
      try (Socket socket = stalled.accept()) {
        InputStream in = socket.getInputStream();
        assertThat(in.read()).isEqualTo('P');
        socket.shutdownOutput();
        assertThat(outcome.get()).isInstanceOf(Outcome.Unknown.class);
        worker.close();

        assertThatThrownBy(in::readAllBytes).isInstanceOf(SocketException.class);
      }
    }
  }

  @Test
  void aSuccessBeforeTheRequestIsAllSentIsUnknown() throws Exception {
    try (var hasty = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Json tool = StandInLeader.tool("write", "http://127.0.0.1:" + hasty.getLocalPort());
      CallId call =
          leader.release(tool, "{\"text\":\"" + "x".repeat(1 << 20) + "\"}", Long.MAX_VALUE);
      try (Socket socket = hasty.accept()) {
        assertThat(socket.getInputStream().read()).isEqualTo('P');
        socket.getOutputStream().write("HTTP/1.1 204 Done\r\n\r\n".getBytes(UTF_8));

        assertThat(leader.outcomeOf(call)).isInstanceOf(Outcome.Unknown.class);
      }
    }
  }

  @Test
  void aLaterPageThatIsLimitedIsAskedForAgainByItself() throws Exception {
    server.script =
        request -> {
          switch (server.seen.size()) {
            case 1 -> request.reply(200, "[1]", "Link: <?page=2>; rel=next");
            case 2 -> request.reply(429, "");
            default -> request.reply(200, "[2]");
          }
        };

    assertThat(leader.read(tool("read", "pages: {max: 2}"), "{}")).isEqualTo(success("[1,2]"));
    assertThat(server.seen.getLast().line()).isEqualTo("POST /tool?page=2 HTTP/1.1");
  }

  @Test
  void aRefusedConnectionAppliesNothing() throws Exception {
    Json tool = StandInLeader.tool("write", "http://127.0.0.1:" + FreePorts.one());

    assertThat(leader.write(tool, "{}")).isInstanceOf(Outcome.NotApplied.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "not HTTP\r\n\r\n",
        "HTTP/1.1 200 OK\r\nContent-Le",
        "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\n12",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n12\r\n"
      })
  void aReplyThatBreaksOffIsUnknownAndNeverAnOutput(String start) throws Exception {
    server.script =
        request -> {
          request.write(start);
          request.socket().close();
        };

    assertThat(leader.read(tool("read"), "{}")).isInstanceOf(Outcome.Unknown.class);
    assertThat(leader.write(tool("write"), "{}")).isInstanceOf(Outcome.Unknown.class);
    assertThat(server.seen).hasSize(2);
  }

  @Test
  void readsShareAConnectionAndEachWriteHasANewOne() throws Exception {
    leader.read(tool("read"), "{}");
    leader.write(tool("write"), "{}");
    leader.write(tool("write"), "{}");
    leader.read(tool("read"), "{}");

    assertThat(server.seen.stream().map(seen -> server.connections.indexOf(seen.socket())))
        .containsExactly(0, 1, 2, 0);
  }

  @Test
  void eachCallOnAConnectionHasItsOwnTimeOut() throws Exception {
    leader.read(tool("read", "timeout: 1h"), "{}");
    server.script = _ -> {};
    assertThat(leader.read(tool("read", "timeout: 1s"), "{}"))
        .isEqualTo(new Outcome.Unknown("no reply within 1000 ms", 0));

    server.script = request -> request.reply(200, "{}");
    leader.read(tool("read", "timeout: 1s"), "{}");
    server.script = _ -> {};
    long began = System.nanoTime();
    assertThat(leader.read(tool("read", "timeout: 2s"), "{}")).isInstanceOf(Outcome.Unknown.class);
    assertThat(System.nanoTime() - began).isGreaterThan(1_900_000_000L);
  }

  @Test
  void aReplyToHeadHasNoBodyAndTheNextOnItsConnectionHasOne() throws Exception {
    server.script = request -> request.write("HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n");
    assertThat(leader.read(tool("read", "method: HEAD"), "{}")).isEqualTo(success("null"));

    server.script = request -> request.reply(200, "[1]");
    assertThat(leader.read(tool("read"), "{}")).isEqualTo(success("[1]"));
    assertThat(server.connections).hasSize(1);
  }

  @Test
  void onlyAFirstAttemptThatCouldBeSentAgainTakesAUsedConnection() throws Exception {
    Json deduplicating = tool("write", "deduplicates: 1h");
    while (!takesAUsedConnection(deduplicating, ToolCall::wantingTimes)) {
      Thread.sleep(100); // Until the server has been seen to keep its connections.
    }
    Socket used = server.seen.getLast().socket();
    leader.read(tool("read"), "{}");
    assertThat(server.seen.getLast().socket()).isSameAs(used);

    assertThat(takesAUsedConnection(deduplicating, it -> it.wantingTimes().asResend())).isFalse();
    assertThat(takesAUsedConnection(tool("write"), ToolCall::wantingTimes)).isFalse();
    Json neverRetried = tool("write", "deduplicates: 1h", "retry_for: 0s");
    assertThat(takesAUsedConnection(neverRetried, ToolCall::wantingTimes)).isFalse();
    // A connection whose other end has gone shows that only at the time-out.
    Json forgetful = tool("write", "deduplicates: 35s", "timeout: 30s");
    assertThat(takesAUsedConnection(forgetful, ToolCall::wantingTimes)).isFalse();
    Json impatient = tool("write", "deduplicates: 1h", "retry_for: 30s", "timeout: 30s");
    assertThat(takesAUsedConnection(impatient, ToolCall::wantingTimes)).isFalse();
  }

  private boolean takesAUsedConnection(Json tool, UnaryOperator<ToolCall> kind) throws Exception {
    leader.read(tool("read"), "{}");
    int before = server.connections.size();
    assertThat(leader.outcomeOf(leader.release(tool, "{}", kind))).isEqualTo(success("{}"));
    return server.connections.size() == before;
  }

  @Test
  void aSuccessAfterTheTimeOutIsReportedToo() throws Exception {
    var answer = new CountDownLatch(1);
    server.script =
        request -> {
          answer.await();
          request.reply(200, "7");
        };
    CallId call = leader.release(tool("write", "timeout: 2s"), "{}", Long.MAX_VALUE);
    assertThat(leader.outcomeOf(call)).isInstanceOf(Outcome.Unknown.class);
    leader.order(new ToWorker.Acknowledge(call, false));

    answer.countDown();

    leader.report(FromWorker.WriteEnded.class, ended -> ended.outcome().equals(success("7")));
    assertThat(server.seen).hasSize(1);
  }

  @Test
  void noCallWaitsForAnother() throws Exception {
    int count = 1_500;
    var allOpen = new CountDownLatch(count);
    server.script =
        request -> {
          allOpen.countDown();
          allOpen.await();
          request.reply(200, "1");
        };
    Json tool = tool("read", "timeout: 2m");
    for (int i = 0; i < count; i++) {
      leader.startRead(tool, "{}");
    }
    for (int i = 0; i < count; i++) {
      assertThat(leader.report(FromWorker.ReadEnded.class, _ -> true).outcome())
          .isEqualTo(success("1"));
    }
  }

  @Test
  void aTemplatedToolIsJudgedByItsBody() throws Exception {
    Json tool =
        tool(
            "write",
            "method: PUT",
            "path: /rooms/${{ args.room }}",
            "body: {text: '${{ args.text }}'}",
            "outcome: \"body.ok ? 'applied' : 'failed'\"",
            "output: body.ts");
    server.script = request -> request.reply(200, "{\"ok\":true,\"ts\":\"17.1\"}");
    assertThat(leader.write(tool, "{\"room\":\"a b\",\"text\":\"hi\"}"))
        .isEqualTo(success("\"17.1\""));
    assertThat(server.seen.getFirst().line()).isEqualTo("PUT /tool/rooms/a%20b HTTP/1.1");
    assertThat(server.seen.getFirst().body()).isEqualTo("{\"text\":\"hi\"}");

    server.script = request -> request.reply(200, "{\"ok\":false}");
    assertThat(leader.write(tool, "{\"room\":\"a\",\"text\":\"hi\"}"))
        .isInstanceOf(Outcome.Rejected.class);

    assertThat(leader.write(tool, "{\"room\":\"..\",\"text\":\"hi\"}"))
        .isInstanceOf(Outcome.Rejected.class);
    assertThat(server.seen).hasSize(2);
  }

  @Test
  void aSecretReachesTheToolAndNeverComesBack() throws Exception {
    Json tool = tool("read", "headers: {Authorization: 'Bearer ${{ secrets.api_key }}'}");
    assertThat(leader.read(tool, "{}")).isInstanceOf(Outcome.NotApplied.class);
    assertThat(server.seen).isEmpty();

    putSecret("api_key", "first-value\r\n");
    server.script =
        request -> request.reply(200, '"' + request.headers().get("Authorization") + '"');
    assertThat(leader.read(tool, "{}"))
        .isEqualTo(Outcome.Succeeded.with(Json.of(new Masks.Text("Bearer [secret]")), false));

    putSecret("api_key", "rotated-value");
    server.script = request -> request.reply(401, "bad " + request.headers().get("Authorization"));
    assertThat(leader.read(tool, "{}"))
        .isEqualTo(new Outcome.Rejected("HTTP 401: bad Bearer [secret]", false));
    assertThat(server.seen.stream().map(seen -> seen.headers().get("Authorization")))
        .containsExactly("Bearer first-value", "Bearer rotated-value");
  }
}
