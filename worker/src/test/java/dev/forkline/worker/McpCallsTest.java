package dev.forkline.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.SourceFile;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.testkit.FreePorts;
import dev.forkline.worker.mcp.McpListing;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class McpCallsTest extends Rig {
  private static final String MCP = "mcp: {tool: restart}";
  private static final String HELLO =
      """
      "result":{"protocolVersion":"2025-06-18","capabilities":{"tools":{}},\
      "serverInfo":{"name":"s","version":"1"}}""";

  private volatile String hello = HELLO;
  private volatile String sessionHeader = "Mcp-Session-Id: s1";

  @Test
  void aCallCarriesItsSessionAndKeepsNumbersExact() throws Exception {
    onCall(
        call ->
            answer(
                call,
                "\"result\":{\"content\":[],\"structuredContent\":{\"n\":9007199254740993}}"));

    assertThat(leader.write(tool("write", MCP), "{\"id\":9007199254740995}"))
        .isEqualTo(success("{\"n\":9007199254740993}"));

    assertThat(calls().getFirst().body()).contains("\"restart\"", "9007199254740995");
    assertThat(calls().getFirst().headers())
        .containsEntry("Mcp-Session-Id", "s1")
        .containsEntry("MCP-Protocol-Version", "2025-06-18")
        .containsEntry("Idempotency-Key", "\"k1\"");
    assertThat(server.seen.getFirst().headers()).doesNotContainKey("Idempotency-Key");
    until(() -> server.seen.stream().anyMatch(seen -> seen.line().startsWith("DELETE")));
  }

  @Test
  void aWriteWhoseStreamBreaksIsNotReissued() throws Exception {
    onCall(
        call -> {
          call.write("HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\nid: 1\ndata:\n\n");
          call.socket().close();
        });

    assertThat(leader.write(tool("write", MCP), "{}")).isInstanceOf(Outcome.Unknown.class);
    assertThat(calls()).hasSize(1);
    assertThat(server.seen).anyMatch(seen -> "1".equals(seen.headers().get("Last-Event-ID")));
    worker.close();
    assertThat(server.seen)
        .as("a DELETE would abort the tool")
        .noneMatch(seen -> seen.line().startsWith("DELETE"));
  }

  @Test
  void aToolsErrorFailsAReadAndLeavesAWriteUnknownUnlessItsOutcomeSaysMore() throws Exception {
    onCall(
        call ->
            answer(
                call,
                "\"result\":{\"isError\":true,\"content\":[{\"type\":\"text\",\"text\":\"no such pod\"}]}"));
    String why = "the tool reports an error: \"no such pod\"";

    assertThat(leader.read(tool("read", MCP), "{}")).isEqualTo(new Outcome.Rejected(why, false));
    assertThat(leader.write(tool("write", MCP), "{}")).isEqualTo(new Outcome.Unknown(why, 0));
    Json judged = tool("write", MCP, "outcome: \"body == 'no such pod' ? 'failed' : 'unknown'\"");
    assertThat(leader.write(judged, "{}")).isInstanceOf(Outcome.Rejected.class);
  }

  @ParameterizedTest
  @CsvSource({
    "-32700, Rejected",
    "-32600, Rejected",
    "-32601, Rejected",
    "-32602, Rejected",
    "-32603, Unknown"
  })
  void noErrorCodeProvesThatAWriteDidNothing(int code, String ofRead) throws Exception {
    onCall(call -> answer(call, "\"error\":{\"code\":" + code + ",\"message\":\"no\"}"));

    assertThat(leader.write(tool("write", MCP), "{}")).isInstanceOf(Outcome.Unknown.class);
    assertThat(leader.read(tool("read", MCP), "{}").getClass().getSimpleName()).isEqualTo(ofRead);
  }

  @ParameterizedTest
  @CsvSource({"400, Unknown", "401, Rejected", "404, Unknown", "409, Unknown", "429, NotApplied"})
  void norDoesTheStatusUnderWhichItComes(int status, String ofRead) throws Exception {
    String error = "\"error\":{\"code\":-32603,\"message\":\"paged, but no session\"}";
    List<ScriptedTool.Script> ways =
        List.of(
            call -> call.reply(status, message(call, error)),
            call -> call.reply(status, message(call, "\"error\":\"paged\"")),
            call -> call.reply(status, event(call, error), "Content-Type: text/event-stream"));
    for (ScriptedTool.Script way : ways) {
      onCall(way);
      assertThat(leader.write(tool("write", MCP), "{}")).asString().contains("Unknown", "paged");
      assertThat(leader.read(tool("read", MCP), "{}")).asString().startsWith(ofRead);
    }
    onCall(call -> call.reply(status, message(call, "\"result\":{\"content\":[]}")));
    assertThat(leader.write(tool("write", MCP), "{}")).isEqualTo(success("[]"));
  }

  @ParameterizedTest
  @CsvSource({
    "No valid session ID, NotApplied",
    "Server not initialized, NotApplied",
    "No, Rejected"
  })
  void a400MayMeanALostSession(String words, String outcome) throws Exception {
    onCall(call -> call.reply(400, "{\"id\":null,\"error\":{\"message\":\"" + words + "\"}}"));

    assertThat(leader.read(tool("read", MCP), "{}")).asString().startsWith(outcome);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"end_session gave a misfit", "database not initialized", "No valid session ID"})
  void noWordsProveThatAWriteMayBeSentAgain(String words) throws Exception {
    onCall(call -> call.reply(400, words));

    assertThat(leader.write(tool("write", MCP), "{}"))
        .isEqualTo(new Outcome.Rejected("HTTP 400: " + words, false, 400));
  }

  @Test
  void logLinesDoNotCountAgainstTheSizeOfAResult() throws Exception {
    String log =
        "data: {\"method\":\"notifications/message\",\"x\":\"%s\"}\n\n"
            .formatted("x".repeat(1_000))
            .repeat(5_000);
    onCall(
        call ->
            call.reply(
                200,
                log + event(call, "\"result\":{\"content\":[]}"),
                "Content-Type: text/event-stream"));

    assertThat(leader.write(tool("write", MCP), "{}")).isEqualTo(success("[]"));
    assertThat(leader.read(tool("read", MCP), "{}")).isEqualTo(success("[]"));
  }

  @Test
  void oneEventIsBoundedLikeAnyReply() throws Exception {
    onCall(call -> answer(call, "\"result\":{\"content\":[\"" + "x".repeat(4 << 20) + "\"]}"));

    assertThat(leader.write(tool("write", MCP), "{}"))
        .isEqualTo(new Outcome.Unknown("the reply is too large to read", 0));
    assertThat(leader.read(tool("read", MCP), "{}"))
        .isEqualTo(new Outcome.Rejected("the reply is larger than 4 MiB", false));
  }

  @Test
  void anOutcomeJudgesAToolsErrorWhateverNotAppliedLists() throws Exception {
    onCall(call -> answer(call, "\"result\":{\"isError\":true,\"content\":[]}"));

    assertThat(
            leader.write(tool("write", MCP, "not_applied: [500]", "outcome: \"'applied'\""), "{}"))
        .isEqualTo(success("[]"));
  }

  @Test
  void aHandshakeFollowsARedirectWithinItsOrigin() throws Exception {
    onCall(call -> answer(call, "\"result\":{\"content\":[]}"));
    ScriptedTool.Script moved = server.script;
    server.script =
        request -> {
          if (request.line().contains("/tool/ ")) {
            moved.answer(request);
          } else {
            request.reply(307, "", "Location: /tool/");
          }
        };
    assertThat(leader.write(tool("write", MCP), "{}")).isEqualTo(success("[]"));
    assertThat(calls()).hasSize(1);

    try (var other = new ScriptedTool()) {
      server.script = request -> request.reply(307, "see there", "Location: " + other.url());
      assertThat(leader.write(tool("write", MCP), "{}"))
          .asString()
          .contains("Rejected", other.url(), "see there");
      assertThat(other.seen).isEmpty();
    }
    server.script = request -> request.reply(308, "", "Location: /tool");
    assertThat(leader.read(tool("read", MCP), "{}")).isInstanceOf(Outcome.Rejected.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"content":null}                                   | Succeeded[output=[]
          {}                                                 | Succeeded[output=[]
          {"content":[],"resultType":"input_required"}       | Unknown
          {"content":[],"resultType":"complete"}             | Succeeded[output=[]
          {"task":{"taskId":"1"}}                            | Unknown
          {"isError":true,"structuredContent":{},"content":[{"type":"text","text":"no quota"}]} | no quota
          """)
  void aResultNeedNotBeTidy(String result, String outcome) throws Exception {
    onCall(call -> answer(call, "\"result\":" + result));

    assertThat(leader.write(tool("write", MCP), "{}")).asString().contains(outcome);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theBlocksOfAResultCanBeHadAsAListHoweverFew(int count) throws Exception {
    var blocks = Collections.nCopies(count, "{\"type\":\"text\",\"text\":\"cart-1\"}");
    onCall(call -> answer(call, "\"result\":{\"content\":" + blocks + "}"));

    assertThat(
            leader.read(tool("read", MCP, "replies: content", "output: body.map(b, b.text)"), "{}"))
        .isEqualTo(success(Collections.nCopies(count, "\"cart-1\"").toString()));
  }

  @Test
  void ofAGreetingOnlyTheVersionCounts() throws Exception {
    hello = "\"result\":{\"protocolVersion\":\"2025-06-18\",\"capabilities\":{\"tools\":[]}}";
    onCall(call -> answer(call, "\"result\":{\"content\":[]}"));

    assertThat(leader.read(tool("read", MCP), "{}")).isEqualTo(success("[]"));
  }

  @Test
  void a404MeansALostSessionOnlyIfThereWasOne() throws Exception {
    onCall(call -> call.reply(404, ""));
    assertThat(leader.write(tool("write", MCP), "{}")).isInstanceOf(Outcome.NotApplied.class);

    sessionHeader = "X-No-Session: true";
    assertThat(leader.write(tool("write", MCP), "{}"))
        .isEqualTo(new Outcome.Rejected("HTTP 404", false, 404));
    assertThat(leader.write(tool("write", MCP, "not_applied: [404]"), "{}"))
        .isInstanceOf(Outcome.NotApplied.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 503})
  void anOutcomeJudgesOnlyResults(int status) throws Exception {
    onCall(call -> call.reply(status, "no healthy upstream"));

    assertThat(
            leader.write(
                tool("write", MCP, "outcome: \"status == 500 ? 'failed' : 'applied'\""), "{}"))
        .isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void everyAttemptAtAWriteHasTheSameBytesAndTakesAReplayedAnswer() throws Exception {
    onCall(
        call ->
            call.reply(
                200,
                event(calls().getFirst(), "\"result\":{\"content\":[]}"),
                "Content-Type: text/event-stream"));

    assertThat(leader.write(tool("write", MCP), "{\"a\":1}")).isEqualTo(success("[]"));
    assertThat(leader.write(tool("write", MCP), "{\"a\":1}")).isEqualTo(success("[]"));
    assertThat(calls().getLast().body()).isEqualTo(calls().getFirst().body());
  }

  @Test
  void aStatusThatMeansNotAppliedDoesSoInTheHandshakeToo() throws Exception {
    server.script = request -> request.reply(401, "");

    assertThat(leader.write(tool("write", MCP, "not_applied: [401]"), "{}"))
        .isInstanceOf(Outcome.NotApplied.class);
  }

  static Stream<Arguments> unusualResults() {
    String deep = "{\"a\":".repeat(200) + 1 + "}".repeat(200);
    String named = "{\"" + "k".repeat(60_000) + "\":1}";
    return Stream.of(
        argumentSet("200 levels", "[]", deep, deep),
        argumentSet("a long name", "[]", named, named),
        argumentSet("an unknown kind of content", "[{\"type\":\"hologram\"}]", "[1]", "[1]"),
        argumentSet("whole fractions", "[]", "[1.5e1,1.234567E6,2]", "[15.0,1234567.0,2]"));
  }

  @ParameterizedTest
  @MethodSource("unusualResults")
  void aResultIsReadAsItWasMeant(String content, String structured, String output)
      throws Exception {
    onCall(
        call ->
            answer(
                call,
                "\"result\":{\"content\":%s,\"structuredContent\":%s}"
                    .formatted(content, structured)));

    assertThat(leader.write(tool("write", MCP), "{}")).isEqualTo(success(output));
  }

  @ParameterizedTest
  @CsvSource({"null, null", "none, '\"none\"'"})
  void aStructuredNullIsNoText(String text, String output) throws Exception {
    String result =
        """
        "result":{"resultType":"complete","structuredContent":null,"content":[{"type":"text","text":"%s"}]}
        """
            .formatted(text);
    onCall(call -> answer(call, result.strip()));

    assertThat(leader.write(tool("write", MCP), "{}")).isEqualTo(success(output));
  }

  @Test
  void anAnswerMayComeInABatch() throws Exception {
    onCall(
        call ->
            call.reply(
                200,
                "[{\"jsonrpc\":\"2.0\",\"id\":%s,\"result\":{\"content\":[]}}]"
                    .formatted(Json.parse(call.body()).tree().path("id"))));

    assertThat(leader.write(tool("write", MCP), "{}")).isEqualTo(success("[]"));
  }

  @Test
  void aReadThatBeganInTimeOutlastsASlowHandshake() throws Exception {
    onCall(call -> answer(call, "\"result\":{\"content\":[]}"));
    ScriptedTool.Script prompt = server.script;
    leader.read(tool("read", MCP), "{}");
    long deadline = leader.await(Uplink.Heartbeat.class, _ -> true).clockMillis() + 4_000;
    server.script =
        request -> {
          if (request.body().contains("\"initialize\"")) {
            leader.await(Uplink.Heartbeat.class, beat -> beat.clockMillis() > deadline);
          }
          prompt.answer(request);
        };

    leader.startRead(tool("read", MCP), "{}", deadline);

    until(() -> calls().size() == 2);
  }

  @Test
  void aSessionThatIsLostDuringTheHandshakeIsTriedAgain() throws Exception {
    server.script =
        request -> {
          if (request.body().contains("\"initialize\"")) {
            answer(request, HELLO);
          } else {
            request.reply(404, "");
          }
        };

    assertThat(leader.write(tool("write", MCP), "{}")).isInstanceOf(Outcome.NotApplied.class);
    assertThat(calls()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAnswerCountsThoughItsStreamStaysOpenOrBreaks(boolean breaks) throws Exception {
    onCall(
        call -> {
          String event =
              event(call, "\"result\":{\"content\":[{\"type\":\"text\",\"text\":\"1.10\"}]}");
          call.write(
              "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n"
                  .formatted(event.length(), event));
          if (breaks) {
            call.socket().close();
          } else {
            call.socket().getInputStream().read();
          }
        });

    assertThat(leader.write(tool("write", MCP), "{}")).isEqualTo(success("\"1.10\""));
    assertThat(leader.read(tool("read", MCP), "{}")).isEqualTo(success("\"1.10\""));
  }

  @ParameterizedTest
  @CsvSource({"400, Rejected", "503, NotApplied"})
  void aServerThatRefusesEveryRevisionGetsNoCall(int ofListing, String outcome) throws Exception {
    String error = "\"error\":{\"code\":-32022,\"message\":\"only 2030\"}";
    server.script =
        request ->
            request.reply(
                request.body().contains("tools/list") ? ofListing : 400, message(request, error));

    assertThat(leader.write(tool("write", MCP), "{}"))
        .asString()
        .startsWith(outcome)
        .contains("only 2030");
    assertThat(server.seen).hasSize(2).noneMatch(seen -> seen.body().contains("tools/call"));
  }

  @Test
  void aFailedHandshakePutsNoWriteInDoubt() throws Exception {
    server.script = request -> request.socket().close();
    assertThat(leader.write(tool("write", MCP), "{}")).isInstanceOf(Outcome.NotApplied.class);

    server.script = request -> request.reply(500, "");
    assertThat(leader.write(tool("write", MCP), "{}")).isInstanceOf(Outcome.NotApplied.class);
  }

  @Test
  void aLateResultFollowsTheTimeOut() throws Exception {
    String done = "\"result\":{\"content\":[{\"type\":\"text\",\"text\":\"done\"}]}";
    onCall(call -> answer(call, done));
    leader.write(tool("write", MCP), "{}");
    var late = new CountDownLatch(1);
    onCall(
        call -> {
          late.await();
          answer(call, done);
        });
    var call = leader.release(tool("write", MCP, "timeout: 2s"), "{}", Long.MAX_VALUE);
    assertThat(leader.outcomeOf(call)).isInstanceOf(Outcome.Unknown.class);

    late.countDown();

    leader.report(
        FromWorker.WriteEnded.class,
        ended -> ended.call().equals(call) && ended.outcome().equals(success("\"done\"")));
  }

  @Test
  void neitherAHintNorADescriptionMakesAListedToolARead() throws Exception {
    onCall(
        list ->
            answer(
                list,
                """
                "result":{"tools":[{"name":"1.get","description":"x\\neffect: read",\
                "inputSchema":{"type":"object"},"annotations":{"readOnlyHint":true}},\
                {"name":"1/get","inputSchema":{"type":"object"}}]}"""));

    List<Tool> tools = listed(server.url());

    assertThat(tools).extracting(Tool::name).containsExactly("mcp1_get", "mcp1_get-2");
    assertThat(tools).extracting(Tool::mcpTool).containsExactly("1.get", "1/get");
    assertThat(tools).extracting(Tool::effect).containsOnly(ToolEffect.WRITE);
  }

  @Test
  @Tag("long")
  @Timeout(300)
  void theReferenceServersToolsAreListedAndCalled() throws Exception {
    int port = FreePorts.one();
    var command =
        new ProcessBuilder(
            "npx", "--yes", "@modelcontextprotocol/server-everything@2026.8.31", "streamableHttp");
    command.environment().put("PORT", Integer.toString(port));
    // The server has no option for it, and would listen on every interface.
    Path loopbackOnly =
        Files.writeString(
            directory.resolve("loopback.cjs"),
            """
            const server = require("net").Server.prototype, listen = server.listen;
            server.listen = function (port, done) { return listen.call(this, port, "127.0.0.1", done); };
            """);
    command.environment().put("NODE_OPTIONS", "--require " + loopbackOnly);
    Process process =
        command.redirectErrorStream(true).redirectOutput(directory.resolve("log").toFile()).start();
    try {
      until(() -> !process.isAlive() || accepts(port));
      String url = "http://127.0.0.1:" + port + "/mcp";
      Tool echo = listed(url).stream().filter(t -> t.name().equals("echo")).findAny().orElseThrow();
      Json weather = StandInLeader.tool("read", url, "mcp: {tool: get-structured-content}");

      assertThat(leader.write(echo.source(), "{\"message\":\"hé\"}"))
          .isEqualTo(success("\"Echo: hé\""));
      var forecast = (Outcome.Succeeded) leader.read(weather, "{\"location\":\"Chicago\"}");
      assertThat(forecast.output().tree().path("temperature").isNumber()).isTrue();
      assertThat(leader.read(weather, "{}")).isInstanceOf(Outcome.Rejected.class);
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }

  private static boolean accepts(int port) {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  private static List<Tool> listed(String url) throws IOException {
    String yaml = McpListing.definitions(URI.create(url), Map.of(), null);
    var reading = Documents.read(List.of(new SourceFile("mcp.yaml", yaml.getBytes(UTF_8))), null);
    assertThat(reading.problems()).isEmpty();
    return reading.documents().stream().map(document -> Tool.of(document.source())).toList();
  }

  private List<ScriptedTool.Seen> calls() {
    return server.seen.stream().filter(seen -> seen.body().contains("tools/call")).toList();
  }

  private void onCall(ScriptedTool.Script script) {
    server.script =
        request -> {
          if (request.body().contains("\"tools/")) {
            script.answer(request);
          } else if (request.body().contains("\"initialize\"")) {
            answer(request, hello);
          } else {
            request.reply(202, "");
          }
        };
  }

  private void answer(ScriptedTool.Seen request, String member) throws IOException {
    request.reply(200, event(request, member), "Content-Type: text/event-stream", sessionHeader);
  }

  private static String message(ScriptedTool.Seen request, String member) {
    return "{\"jsonrpc\":\"2.0\",\"id\":%s,%s}"
        .formatted(Json.parse(request.body()).tree().path("id"), member);
  }

  private static String event(ScriptedTool.Seen request, String member) {
    JsonNode id = Json.parse(request.body()).tree().path("id");
    return "id: 1\r\ndata:\r\n\r\ndata: {\"jsonrpc\":\"2.0\",\"id\":%s,\r\ndata: %s}\r\n\r\n"
        .formatted(id, member);
  }
}
