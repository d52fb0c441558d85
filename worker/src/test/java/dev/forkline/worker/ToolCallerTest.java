package dev.forkline.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.KnownBug;
import dev.forkline.transport.Network;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import dev.forkline.worker.call.OwnersRules;
import dev.forkline.worker.call.SentDigests;
import dev.forkline.worker.call.ToolCaller;
import dev.forkline.worker.http.Http;
import dev.forkline.worker.http.Proxies;
import dev.forkline.worker.http.ReplyRoom;
import dev.forkline.worker.http.Sending;
import dev.forkline.worker.mcp.McpCarrier;
import dev.forkline.worker.mcp.ParsingTurn;
import dev.forkline.worker.secret.Secrets;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that are made with the test's own clock and environment. */
@Timeout(120)
class ToolCallerTest {
  private static final long SEND_BY = 4_000;
  private static final String SQUID = "X-Squid-Error: ERR_ACCESS_DENIED 0";

  @AutoClose private final ScriptedTool server = new ScriptedTool();

  @AutoClose
  private final Network network =
      new Network(new Peer("w0", NodeRole.WORKER, "a", "1"), StandInLeader.TOKEN, null, 1);

  private final AtomicLong clock = new AtomicLong();

  private volatile String proxyHeader = "Server: any";

  ToolCallerTest() throws IOException {}

  private ToolCaller caller(Map<String, String> environment) {
    EventLoop loop = network.bootstrap().config().group().next();
    var http = new Http(network.bootstrap(), new Proxies(environment), loop, clock::get);
    var sentDigests = new SentDigests(List.of(StandInLeader.TOKEN), _ -> {});
    return new ToolCaller(
        http,
        new Secrets(null, Map.of("FORKLINE_SECRET_DEFAULT__KEY", "a-client-secret")),
        new McpCarrier(),
        sentDigests,
        new OwnersRules(null),
        _ -> {},
        loop);
  }

  private static ToolCall call(Json tool, @Nullable String key) {
    return new ToolCall(
        new CallId(0, 1, 1), StandInLeader.WORKFLOW, "a", tool, Json.parse("{}"), false, key, null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"size(body) | true", "size(body.filter(a, body.all(b, a == b))) | false"})
  void aReplyLeavesTheWorkersThreadOnlyIfItProvesDear(String output, boolean stays)
      throws Exception {
    server.script = request -> request.reply(200, "[%s1]".formatted("1,".repeat(199)));
    Json tool =
        StandInLeader.tool(
            "read", server.url(), "output: ${{ %s }}".formatted(output), "timeout: 10m");
    EventLoop loop = network.bootstrap().config().group().next();
    ToolCaller caller = caller(Map.of());

    boolean stayed = false;
    // Cold code, or a lost core, can make any one reply slow.
    for (int left = stays ? 50 : 3; left > 0 && !stayed; left--) {
      var ended = new CompletableFuture<Map.Entry<Outcome, Boolean>>();
      caller.read(
          call(tool, null),
          SEND_BY,
          ReplyRoom.unlimited(),
          new CompletableFuture<>(),
          _ -> {},
          outcome -> ended.complete(Map.entry(outcome, loop.inEventLoop())));
      assertThat(ended.get().getKey()).isEqualTo(Rig.success("200"));
      stayed = ended.get().getValue();
    }

    assertThat(stayed).isEqualTo(stays);
  }

  /** A leader tries an unsent write again for ever, but never gives it more than about a minute. */
  @ParameterizedTest
  @CsvSource({"59000, NotSent", "61000, NotApplied"})
  void aWriteWhoseMcpHandshakeTakesOverAMinuteUsesUpItsRetryTime(long millis, String outcome)
      throws Exception {
    server.script =
        request -> {
          if (!request.body().contains("\"initialize\"")) {
            request.reply(202, "");
            return;
          }
          clock.set(millis);
          request.reply(
              200,
              """
              {"jsonrpc":"2.0","id":%s,"result":{"protocolVersion":"2025-06-18",\
              "capabilities":{"tools":{}},"serverInfo":{"name":"s","version":"1"}}}"""
                  .formatted(Json.parse(request.body()).tree().path("id")));
        };
    Json tool = StandInLeader.tool("write", server.url(), "mcp: {tool: page}", "timeout: 10m");
    var ended = new CompletableFuture<Outcome>();

    caller(Map.of())
        .write(call(tool, "k"), SEND_BY, ReplyRoom.unlimited(), new Sending(null), ended::complete);

    assertThat(ended.get().getClass().getSimpleName()).isEqualTo(outcome);
    assertThat(server.seen).noneMatch(seen -> seen.body().contains("tools/call"));
  }

  @ParameterizedTest
  @CsvSource({
    "method: GET, 'no-cache, no-store'",
    "headers: {cache-control: max-age=5}, max-age=5"
  })
  void aProxyMayNotAnswerFromItsCacheUnlessTheToolAllowsIt(String field, String sent)
      throws Exception {
    Json tool = StandInLeader.tool("read", "http://tool.test", field, "timeout: 10m");
    var ended = new CompletableFuture<Outcome>();

    caller(Map.of("HTTP_PROXY", "http://127.0.0.1:" + server.port()))
        .read(
            call(tool, null),
            SEND_BY,
            ReplyRoom.unlimited(),
            new CompletableFuture<>(),
            _ -> {},
            ended::complete);

    assertThat(ended.get()).isInstanceOf(Outcome.Succeeded.class);
    assertThat(server.seen.getFirst().headers()).containsEntry("Cache-Control", sent);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE", "PUT", "GET"})
  void aWriteThatAProxyMightRepeatGoesThroughATunnel(String method) throws Exception {
    assertThat(writeThroughProxy(method, 200, 404)).isInstanceOf(Outcome.Rejected.class);

    assertThat(server.seen)
        .extracting(ScriptedTool.Seen::line)
        .containsExactly("CONNECT tool.test:80 HTTP/1.1", method + " / HTTP/1.1");
    assertThat(server.seen.getLast().headers()).doesNotContainKey("Proxy-Authorization");
  }

  @ParameterizedTest
  @ValueSource(ints = {404, 409, 429})
  void withoutATunnelItsRefusalMayBeThatOfASecondCopy(int status) throws Exception {
    proxyHeader = SQUID;
    assertThat(writeThroughProxy("DELETE", 403, status)).isInstanceOf(Outcome.Unknown.class);
  }

  @ParameterizedTest
  @CsvSource({"DELETE, 200, Succeeded", "DELETE, 407, Rejected", "POST, 404, Rejected"})
  void aSquidThatGivesNoTunnelStillCarriesWrites(String method, int status, String outcome)
      throws Exception {
    proxyHeader = SQUID;
    assertThat(writeThroughProxy(method, 403, status)).asString().startsWith(outcome);
    assertThat(server.seen).filteredOn(seen -> seen.line().startsWith(method)).hasSize(1);
  }

  @Test
  void anySuccessOpensATunnel() throws Exception {
    assertThat(writeThroughProxy("PUT", 204, 200)).isInstanceOf(Outcome.Succeeded.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.0 200 Connection established\nProxy-Agent: old\n\n",
        "HTTP/1.1 201 Created\r\nContent-Length: 7\r\n\r\n",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n",
        "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\n\r\n"
      })
  void howeverItIsFramed(String answer) throws Exception {
    server.script =
        request -> {
          if (request.line().startsWith("CONNECT")) {
            request.write(answer);
          } else {
            request.reply(200, "1");
          }
        };

    assertThat(writeThroughProxy("PUT")).isEqualTo(Rig.success("1"));
    assertThat(server.seen.getFirst().headers()).containsKeys("Host", "Proxy-Authorization");
  }

  @Test
  void aProxysPasswordIsMaskedInErrorsButSpoilsNoOutput() throws Exception {
    assertThat(writeThroughProxy("POST", 403, 407))
        .isEqualTo(new Outcome.Rejected("HTTP 407: \"[secret]\"", false, 407));
    assertThat(writeThroughProxy("POST", 403, 200)).isEqualTo(Rig.success("\"checkout\""));
  }

  @ParameterizedTest
  @ValueSource(strings = {SQUID, "Server: Apache/2.4", "Server: ATS/9.2"})
  void aProxyThatRepeatsNoBodyIsGivenAByteOfOne(String header) throws Exception {
    proxyHeader = header;

    assertThat(writeThroughProxy("DELETE", 403, 200)).isInstanceOf(Outcome.Succeeded.class);
    assertThat(server.seen.get(1).body()).isEqualTo("\n");
  }

  @ParameterizedTest
  @CsvSource({
    "200, true, body: null, 0",
    "403, true, body: null, 1",
    "403, false, body: null, 0",
    "403, true, form: {}, -1"
  })
  void squidGetsNoEmptyPostEither(int toConnect, boolean squid, String field, int bytes)
      throws Exception {
    server.script =
        request ->
            request.reply(
                request.line().startsWith("CONNECT") ? toConnect : 200,
                "",
                squid ? SQUID : proxyHeader);

    assertThat(writeThroughProxy("POST", field))
        .asString()
        .startsWith(bytes < 0 ? "NotApplied" : "Succeeded");
    assertThat(server.seen.getFirst().line()).startsWith("CONNECT");
    assertThat(server.seen.size() == 1 ? -1 : server.seen.get(1).body().length()).isEqualTo(bytes);
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, 400, Server: nginx",
    "DELETE, 403, Server: any",
    "GET, 403, Server: ATS/9.2",
    "GET, 403, " + SQUID
  })
  void anyOtherProxyIsNotHandedAWriteThatItMightRepeat(String method, int status, String header)
      throws Exception {
    proxyHeader = header;

    assertThat(writeThroughProxy(method, status, 200))
        .asString()
        .startsWith("NotApplied")
        .contains("allow CONNECT");
    assertThat(server.seen).hasSize(1);
    assertThat(writeThroughProxy(method, "deduplicates: 1h")).isInstanceOf(Outcome.Succeeded.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 502, 503, 504})
  void aProxyThatCannotReachTheToolIsNotHandedTheWrite(int status) throws Exception {
    assertThat(writeThroughProxy("DELETE", status, status)).isInstanceOf(Outcome.NotApplied.class);
    assertThat(server.seen).hasSize(1);
  }

  @Test
  void aWriteArrivesOnceThroughAnyProxyThatGivesNoTunnel() throws Exception {
    try (var tool = new ScriptedTool()) {
      tool.script = request -> request.socket().close();
      server.script =
          request -> {
            for (int tries = 0; tries < 2 && request.line().startsWith("DELETE"); tries++) {
              try (var onward = new Socket(InetAddress.getLoopbackAddress(), tool.port())) {
                onward.getOutputStream().write((request.line() + "\r\n\r\n").getBytes(UTF_8));
                onward.getInputStream().readAllBytes();
              }
            }
            request.reply(request.line().startsWith("CONNECT") ? 403 : 502, "");
          };

      var _ = writeThroughProxy("DELETE");

      assertThat(tool.seen).hasSizeLessThan(2);
    }
  }

  private Outcome writeThroughProxy(String method, int toConnect, int toWrite) throws Exception {
    server.script =
        request -> {
          if (request.line().startsWith("CONNECT")) {
            request.reply(toConnect, "", proxyHeader);
          } else {
            request.reply(toWrite, "\"checkout\"");
          }
        };
    return writeThroughProxy(method);
  }

  private Outcome writeThroughProxy(String method) throws Exception {
    return writeThroughProxy(method, "");
  }

  private Outcome writeThroughProxy(String method, String field) throws Exception {
    Json tool =
        StandInLeader.tool("write", "http://tool.test", "method: " + method, "timeout: 10m", field);
    var ended = new CompletableFuture<Outcome>();
    caller(Map.of("HTTP_PROXY", "http://worker:checkout@127.0.0.1:" + server.port()))
        .write(call(tool, "k"), SEND_BY, ReplyRoom.unlimited(), new Sending(null), ended::complete);
    return ended.get();
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, false, Succeeded, 2",
    "true, false, false, NotApplied, 1",
    "false, true, false, NotApplied, 1",
    "true, true, true, Succeeded, 2"
  })
  void aGuessIsNotRedirectedToAGetThatACacheMightKeep(
      boolean guess, boolean early, boolean uncached, String outcome, int requests)
      throws Exception {
    server.script =
        request ->
            request.reply(request.line().startsWith("POST") ? 303 : 200, "1", "Location: /a");
    Json tool = StandInLeader.tool("read", server.url(), "timeout: 10m\nuncached: " + uncached);
    var call =
        new ToolCall(
            new CallId(0, 1, 1),
            StandInLeader.WORKFLOW,
            "a",
            tool,
            Json.parse("{}"),
            guess,
            null,
            null);
    var ended = new CompletableFuture<Outcome>();

    caller(Map.of())
        .read(
            early ? call.wantingAge() : call,
            SEND_BY,
            ReplyRoom.unlimited(),
            new CompletableFuture<>(),
            _ -> {},
            ended::complete);

    assertThat(ended.get()).asString().startsWith(outcome);
    assertThat(server.seen).hasSize(requests);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/a", "/jobs/checkout-5xx"})
  void norIsAJobsEarlySubmit(String location) throws Exception {
    assertThat(earlyJobThatRedirectsTo(location)).isEqualTo(Outcome.awaitingItsTurn());
  }

  @ParameterizedTest
  @CsvSource({
    "200, 1, Age: 0, taken",
    "200, 1, X-Cache: Miss from cloudfront, taken",
    "412, 1, Server: nginx, cached",
    "200, 1, Age: 2, cached",
    "200, 1, X-Varnish: 32770 3, cached",
    "200, 1, X-Cache: HIT from squid, cached",
    "403, 1, Server: any, awaits",
    "302, 1, Location: /b, awaits",
    "200, '\"/?_=00000000000000ff\"', Server: any, awaits"
  })
  void aGetWithACacheBusterCountsOnlyIfNothingShowsACacheOrTheBuster(
      int status, String body, String header, String verdict) throws Exception {
    var lines = new ConcurrentLinkedQueue<String>();
    server.script =
        request -> {
          lines.add(request.line());
          request.reply(status, body, header);
        };
    Json tool =
        StandInLeader.tool("read", server.url(), "timeout: 10m", "method: GET", "query: {of: db}");
    var ended = new CompletableFuture<Outcome>();

    caller(Map.of())
        .read(
            call(tool, null).withBuster(255),
            SEND_BY,
            ReplyRoom.unlimited(),
            new CompletableFuture<>(),
            _ -> {},
            ended::complete);

    assertThat(ended.get())
        .isEqualTo(
            switch (verdict) {
              case "taken" -> Outcome.Succeeded.with(Json.parse("1"), header.startsWith("Age"));
              case "cached" -> Outcome.metACache();
              default -> Outcome.awaitingItsTurn();
            });
    assertThat(lines).singleElement().asString().contains("?of=db&_=00000000000000ff ");
  }

  private Outcome earlyJobThatRedirectsTo(String location) throws Exception {
    return jobThatRedirects(location, ToolCall::wantingAge, 303, 200, 200, 200);
  }

  private Outcome jobThatRedirects(
      String location, UnaryOperator<ToolCall> timing, Integer... answers) throws Exception {
    var statuses = new ConcurrentLinkedQueue<>(List.of(answers));
    server.script =
        request ->
            request.reply(statuses.remove(), "{\"id\": 1}", "Location: " + server.url() + location);
    Json tool =
        StandInLeader.tool(
            "read",
            server.url(),
            "timeout: 10m",
            """
            job: {id: body.id, done: 'true', every: 100ms, fetch: {path: '/results/${{ job_id }}/all'}, poll: {path: '/jobs/${{ job_id }}', query: {form: json}}}""");
    var ended = new CompletableFuture<Outcome>();

    caller(Map.of())
        .read(
            timing.apply(call(tool, null)),
            SEND_BY,
            ReplyRoom.unlimited(),
            new CompletableFuture<>(),
            _ -> {},
            ended::complete);
    return ended.get();
  }

  @ParameterizedTest
  @CsvSource({"429, /jobs/1", "503, /jobs/1", "503, /jobs/1?form=json", "503, /results/1"})
  void troubleAfterASubmitsRedirectStartsNoSecondJob(int status, String location) throws Exception {
    assertThat(jobInItsTurn(location, 303, status, 200, 200, 200))
        .isInstanceOf(Outcome.Succeeded.class);
    assertThat(server.seen).hasSize(5).filteredOn(it -> it.line().startsWith("POST")).hasSize(1);
  }

  @Test
  @KnownBug("VW4")
  void norDoesItIfTheJobsIdHasNoDigit() throws Exception {
    assertThat(jobInItsTurn("/jobs/one", 303, 503, 200, 200, 200))
        .isInstanceOf(Outcome.Succeeded.class);
  }

  @Test
  void butAPageThatIsNoJobsIsNotAskedAgain() throws Exception {
    assertThat(jobInItsTurn("/maintenance", 303, 503, 200, 200, 200))
        .isNotInstanceOf(Outcome.Succeeded.class);
    assertThat(server.seen).hasSize(2);
  }

  private Outcome jobInItsTurn(String location, Integer... answers) throws Exception {
    return jobThatRedirects(location, call -> call, answers);
  }

  @Test
  void theWaitForATokenIsNotTheToolsTime() throws Exception {
    assertThat(writeAfterSlowToken(timedRoom())).isInstanceOf(Outcome.Succeeded.class);
  }

  private ReplyRoom timedRoom() {
    var portion = ByteBudget.unlimited().portion(new ByteBudget.Line("", ""));
    return new ReplyRoom(portion, clock::get, () -> 0, _ -> {});
  }

  private Outcome writeAfterSlowToken(ReplyRoom room) throws Exception {
    server.script =
        request -> {
          clock.set(3_600_000);
          request.reply(200, "{\"access_token\":\"a-long-token\"}");
        };
    Json tool =
        StandInLeader.tool(
            "write",
            server.url(),
            "timeout: 10m",
            "oauth: {token_url: '" + server.url() + "', client_id: a, client_secret: KEY}");
    var ended = new CompletableFuture<Outcome>();
    caller(Map.of())
        .write(call(tool, "k"), Long.MAX_VALUE, room, new Sending(null), ended::complete);
    return ended.get();
  }

  @Test
  void anMcpWriteIsNotChargedForItsWorkersWaits() throws Exception {
    server.script =
        request -> {
          if (!request.body().startsWith("{")) {
            clock.set(3_600_000);
            request.reply(200, "{\"access_token\":\"a-long-token\"}");
            return;
          }
          Thread.sleep(100);
          request.reply(
              200,
              "{\"id\":%s,\"result\":{\"protocolVersion\":\"2025-06-18\",\"structuredContent\":[1]}}"
                  .formatted(Json.parse(request.body()).tree().get("id")));
        };
    String oauth = "oauth: {token_url: '" + server.url() + "', client_id: a, client_secret: KEY}";
    Json tool = StandInLeader.tool("write", server.url(), "timeout: 10m", "mcp: {tool: t}", oauth);
    var ended = new CompletableFuture<Outcome>();

    caller(Map.of())
        .write(
            call(tool, "k"), Long.MAX_VALUE, alwaysStalled(), new Sending(null), ended::complete);

    assertThat(ended.get()).isEqualTo(Rig.success("[1]"));
  }

  @Test
  void anMcpHandshakeIsNotChargedForOtherCallsReplies() throws Exception {
    var waits = new AtomicInteger();
    var portion = ByteBudget.unlimited().portion(new ByteBudget.Line("", ""));
    var room = new ReplyRoom(portion, clock::get, () -> 0, _ -> waits.incrementAndGet());

    Thread.startVirtualThread(() -> new ParsingTurn(room).decode("{}".getBytes(UTF_8), _ -> false))
        .join();

    assertThat(waits).as("the start and the end of its wait for the thread").hasValue(2);
  }

  private ReplyRoom alwaysStalled() {
    var portion = ByteBudget.unlimited().portion(new ByteBudget.Line("", ""));
    return new ReplyRoom(portion, clock::get, clock::get, _ -> {});
  }

  @Test
  void aJobTimesOutAlthoughItsWorkerIsAlwaysLate() throws Exception {
    server.script =
        request -> {
          clock.addAndGet(100_000);
          request.reply(200, "{\"id\": 1, \"done\": false}");
        };

    assertThat(readJobWhileStalled().get(60, SECONDS).toString()).contains("did not finish");
    assertThat(server.seen).anyMatch(seen -> seen.line().startsWith("DELETE"));
  }

  @Test
  void aPauseOfItsWorkerDoesNotTimeAJobOut() throws Exception {
    server.script =
        request -> {
          clock.addAndGet(server.seen.size() == 2 ? 3_600_000 : 0);
          request.reply(200, "{\"id\": 1, \"done\": %s}".formatted(server.seen.size() > 2));
        };

    assertThat(readJobWhileStalled().get(60, SECONDS)).isInstanceOf(Outcome.Succeeded.class);
  }

  private CompletableFuture<Outcome> readJobWhileStalled() {
    String job =
        """
        job: {id: body.id, done: body.done, every: 10ms, poll: {path: "/${{ job_id }}"}, \
        cancel: {method: DELETE, path: "/${{ job_id }}"}}""";
    var ended = new CompletableFuture<Outcome>();
    caller(Map.of())
        .read(
            call(StandInLeader.tool("read", server.url(), job, "timeout: 10m"), null),
            SEND_BY,
            alwaysStalled(),
            new CompletableFuture<>(),
            _ -> {},
            ended::complete);
    return ended;
  }
}
