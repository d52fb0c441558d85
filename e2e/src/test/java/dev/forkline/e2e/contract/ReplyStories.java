package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.RawServer.reply;
import static dev.forkline.e2e.rig.Reply.ok;
import static dev.forkline.e2e.rig.Terse.json;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.RawServer;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What is sent to a tool, and what is made of the bytes that come back. */
abstract class ReplyStories extends Story {
  private static final String TEXT = "Content-Type: text/plain";
  private static final String GZIP = "Content-Encoding: gzip";
  private static final String DEFLATE = "Content-Encoding: deflate";

  static Stream<Arguments> answers() throws IOException {
    return Stream.of(
        argumentSet("text", reply(200, "1.10", TEXT), "'1.10'"),
        argumentSet("Latin-1", reply(200, "é", TEXT + "; charset=ISO-8859-1"), "'é'"),
        argumentSet("gzip", reply(200, gzip("[1]"), GZIP), "[1]"),
        argumentSet("zlib", reply(200, deflate("[1]", false), DEFLATE), "[1]"),
        argumentSet("bare deflate", reply(200, deflate("[1]", true), DEFLATE), "[1]"),
        argumentSet("both", reply(200, gzip(deflate("[1]", false)), DEFLATE, GZIP), "[1]"),
        argumentSet("two lengths", reply(200, "[1]", "Content-Length: 3"), "[1]"),
        argumentSet("line feeds", reply(200, "[1]").replace("\r", ""), "[1]"));
  }

  @ParameterizedTest
  @MethodSource("answers")
  void aReplyIsReadAsItsToolMeantIt(String reply, String output) throws IOException {
    try (var server = new RawServer(_ -> reply)) {
      assertAt(run(server, "effect: 'read'", "completed"), "/steps/0/output", output);
    }
  }

  static Stream<Arguments> noAnswers() throws IOException {
    String whole = gzip("firing\n".repeat(50));
    return Stream.of(
        argumentSet("page", reply(200, "<h1>Sign in</h1>", "Content-Type: text/html"), "HTML page"),
        argumentSet("cut JSON", reply(200, "{\"firing\": 1"), "cut off"),
        argumentSet(
            "cut gzip", reply(200, whole.substring(0, whole.length() - 9), GZIP, TEXT), "gzip"),
        argumentSet("brotli", reply(200, "{}", "Content-Encoding: br"), "coding br"),
        argumentSet("bomb", reply(200, gzip(" ".repeat(33 << 20)), GZIP), "larger than"),
        argumentSet("not UTF-8", reply(200, "é", TEXT), "not valid UTF-8"));
  }

  @ParameterizedTest
  @MethodSource("noAnswers")
  void aBodyThatIsNoAnswerFailsAReadAndProvesNothingOfAWrite(String reply, String cause)
      throws IOException {
    try (var server = new RawServer(_ -> reply)) {
      JsonNode read = run(server, "effect: 'read', output: 'body.?firing.orValue(0)'", "failed");
      assertThat(read.at("/steps/0/error").asText()).contains(cause);
      run(
          server,
          "effect: 'write', outcome: 'has(body.error) ? \"failed\" : \"applied\"'",
          "in_doubt");
      if (cause.equals("HTML page")) {
        run(server, "effect: 'write'", "in_doubt");
      } else {
        assertAt(run(server, "effect: 'write'", "completed"), "/steps/0/output", "null");
      }
      assertThat(server.heads()).filteredOn(head -> head.contains("Idempotency-Key")).hasSize(2);
    }
  }

  @Test
  void aToolCanSayThatItsRepliesAreText() {
    Tool logs = tool("effect: 'read', replies: 'text'").answers(Reply.text("[1.10]"));
    assertAt(call(logs).ends("completed"), "/steps/0/output", "'[1.10]'");
  }

  @Test
  void aSuccessBeforeTheRequestIsAllSentIsUnknown() throws IOException {
    try (var server = new RawServer(_ -> reply(200, "{}"))) {
      run(server, "effect: 'write', body: '" + "x".repeat(1 << 20) + "'", "in_doubt");
    }
  }

  @Test
  void aLargeReplyWorksIfItsOutputKeepsLittle() {
    String pod = "{\"phase\":\"Running\",\"spec\":\"" + "x".repeat(7_000) + "\"},";
    Reply pods =
        Reply.text("{\"items\":[" + pod.repeat(700) + "{\"phase\":\"Failed\",\"name\":\"a\"}]}");
    Tool failed =
        tool(
            "effect: 'read', output: 'body.items.filter(p, p.phase == \"Failed\").map(p, p.name)'");
    assertAt(call(failed.answers(pods)).ends("completed"), "/steps/0/output", "['a']");
  }

  @Test
  void aReadJudgesItsReplyByItsStatusAndHeaders() {
    Tool lookup =
        tool("""
            effect: 'read', output: {n: '${{ args.n }}', why: '${{ headers["x-WHY"] }}'},
            outcome: 'status == 404 ? "applied" : headers[?"Retry-After"].hasValue() ? "not_applied" : null'
            """)
            .answers(
                Reply.status(403).with("Retry-After", 0), Reply.status(404).with("X-Why", "gone"));
    assertAt(call(lookup).ends("completed"), "/steps/0/output", "{n: 1, why: 'gone'}");
    call(lookup.answers(Reply.status(403))).ends("failed");
  }

  @Test
  void aStringUnderATextTypeIsSentRaw() {
    Tool push =
        tool("effect: 'write', headers: {'Content-Type': 'text/plain'}, body: 'up{job=\"a\"} ${{ args.n }}\\n'")
            .answers(ok("{}"));
    call(push).ends("completed");
    assertThat(push.calls().getFirst().body()).isEqualTo("up{job=\"a\"} 1\n");
  }

  @Test
  void argumentsThatAToolWouldDropAreRefusedInEitherOrder(@TempDir Path files) throws IOException {
    Tool search = tool("effect: 'read', method: 'GET', query: {q: '${{ args.q }}'}");
    String steps = "steps: [{id: 'a', tool: '%s', args: {%s: 1}}]";
    assertThat(
            api.put("/runbooks/" + fresh("r"), json("{" + steps + "}", search, "p")).isProblem(400))
        .contains("never uses");

    String runbook = runbook(steps, search, "q");
    String renamed =
        json(
                "{kind: 'tool', name: '%s', effect: 'read', url: '%s', method: 'GET', query: {q: '${{ args.p }}'}}",
                search, search.url())
            .toString();
    assertThat(api.put("/tools/" + search, renamed).isProblem(409)).contains(runbook);

    String caller =
        json("{kind: 'runbook', name: '%s', " + steps + "}", runbook, search, "p").toString();
    Path both = Files.writeString(files.resolve("both.json"), "[" + renamed + "," + caller + "]");
    cluster.forkline("apply", both).exits(0);
    start(runbook).ends("completed");
  }

  private JsonNode run(RawServer server, String fields, String status) {
    return call(server, fields).stops(status);
  }

  private static String gzip(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    return through(new GZIPOutputStream(bytes), bytes, text);
  }

  private static String deflate(String text, boolean bare) throws IOException {
    var bytes = new ByteArrayOutputStream();
    return through(new DeflaterOutputStream(bytes, new Deflater(1, bare)), bytes, text);
  }

  private static String through(OutputStream coder, ByteArrayOutputStream bytes, String text)
      throws IOException {
    try (coder) {
      coder.write(text.getBytes(ISO_8859_1));
    }
    return bytes.toString(ISO_8859_1);
  }
}
