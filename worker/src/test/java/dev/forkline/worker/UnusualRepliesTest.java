package dev.forkline.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_32BE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.testkit.KnownBug;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replies that are within the documented bounds, or just outside what a tool should send. */
class UnusualRepliesTest extends Rig {
  @Test
  void aTextMayBeAsLongAsAnyReply() throws Exception {
    server.script =
        request -> request.reply(200, "x".repeat(21_000_000), "Content-Type: text/plain");

    assertThat(leader.read(tool("read", "output: size(body)"), "{}"))
        .isEqualTo(success("21000000"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Please <a href=x>sign in</a> | Rejected",
        "ok, 1 < 2, owner <none> | Succeeded",
        "OK queued<br> | Succeeded",
        "Expired.<br />Sign in | Rejected"
      })
  void aPageNeedNotStartWithATag(String body, String outcome) throws Exception {
    server.script = request -> request.reply(200, body, "Content-Type: text/html");

    assertThat(
            leader
                .read(tool("read", "output: body.contains('ERROR')"), "{}")
                .getClass()
                .getSimpleName())
        .isEqualTo(outcome);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          text/html                         | <h1>Sign in</h1>         |                | Unknown
          text/html                         | <h1>Sign in</h1>         | output: status | Unknown
          text/html                         | <h1>Sign in</h1>         | outcome: 'null' | Unknown
          text/html; charset=us-ascii       | <h1>Accès</h1>           |                | Unknown
          "text/html\\nContent-Encoding: br" | unreadable               |                | Unknown
          application/json                  | <!-- sso --> <html>      |                | Unknown
          application/xml                   | <?xml ?><!DOCTYPE html>  |                | Unknown
          application/octet-stream          | <script>go()</script>    |                | Unknown
          text/html                         | <h1>Paged</h1>           | replies: text  | Succeeded
          text/html                         | <h1>Paged</h1>           | outcome: '''applied''' | Succeeded
          text/html                         | ok                       |                | Succeeded
          application/yaml                  | index: <html></html>     |                | Succeeded
          application/xml                   | <?xml ?><header/>        |                | Succeeded
          """)
  void aPageDoesNotShowThatAWriteWasApplied(
      String type, String body, @Nullable String field, String outcome) throws Exception {
    server.script =
        request -> request.reply(200, body, "Content-Type: " + type.replace("\\n", "\r\n"));

    assertThat(leader.write(tool("write", Objects.toString(field, "")), "{}"))
        .asString()
        .startsWith(outcome);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void linesOfJsonAreAListHoweverFew(int count) throws Exception {
    server.script =
        request ->
            request.reply(200, "{\"a\":1}\n".repeat(count), "Content-Type: application/x-ndjson");

    assertThat(leader.read(tool("read", "output: size(json.decodeLines(body))"), "{}"))
        .isEqualTo(success("" + count));
  }

  @ParameterizedTest
  @CsvSource({"UTF-8, Succeeded", "none, Succeeded", "br, Rejected"})
  void aCodingThatIsNoneIsPassedOver(String coding, String outcome) throws Exception {
    server.script = request -> request.reply(200, "[\"é\"]", "Content-Encoding: " + coding);

    assertThat(leader.read(tool("read"), "{}")).asString().startsWith(outcome);
  }

  @Test
  void oneLineThatIsAStringIsDecodedOnce() throws Exception {
    server.script =
        request -> request.reply(200, "\"1.10\"\n", "Content-Type: application/x-ndjson");

    assertThat(leader.read(tool("read", "output: json.decodeLines(body)"), "{}"))
        .isEqualTo(success("[\"1.10\"]"));
  }

  @Test
  void theLongestOfSeveralPausesCounts() throws Exception {
    server.script =
        request ->
            request.reply(
                429,
                "",
                "Retry-After: 3",
                "Retry-After: Fri, 15 Jan 2027 08:00:09 GMT",
                "Retry-After: 4",
                "Date: Fri, 15 Jan 2027 08:00:00 GMT");

    assertThat(leader.write(tool("write"), "{}"))
        .isEqualTo(new Outcome.NotApplied("HTTP 429", 9_000, true));
  }

  @Test
  void aConflictWithAResendKeepsItsPause() throws Exception {
    server.script = request -> request.reply(409, "", "Retry-After: 5");

    assertThat(leader.outcomeOf(leader.release(tool("write"), "{}", ToolCall::asResend)))
        .isEqualTo(new Outcome.NotApplied("HTTP 409", 5_000, false));
    assertThat(leader.write(tool("write"), "{}"))
        .isEqualTo(new Outcome.Rejected("HTTP 409", true, 409));
  }

  @Test
  void halfOfACharacterIsNotSentAsAQuestionMark() throws Exception {
    assertThat(
            leader.write(
                tool("write", "method: DELETE", "query: ${{ args }}"),
                "{\"match\":\"cart\\ud83d\"}"))
        .isInstanceOf(Outcome.Rejected.class);
    assertThat(server.seen).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          text/plain | <!DOCTYPE html><title>Sign in</title>
          text/plain | <h1>Sign in</h1>
          text/plain | Notice: no cookie <html><body>Sign in</body></html>
                     | <title>Sign in</title>
                     | <body onload="go()">
                     | <FORM method=post>
                     | <div class="sso"><a href="/in">Sign in</a></div>
          text/xml   | <!-- sso --><body onload="go()"><form></form></body>
          """)
  void norDoesAPageUnderAnotherType(@Nullable String type, String body) throws Exception {
    server.script =
        request -> request.reply(200, body, type == null ? "A: b" : "Content-Type: " + type);

    assertThat(leader.write(tool("write"), "{}")).isInstanceOf(Outcome.Unknown.class);
    assertThat(leader.write(tool("write", "replies: text"), "{}"))
        .isInstanceOf(Outcome.Succeeded.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"<form id='17'/>", "<title>Disk full</title>"})
  void aWriteCompletesOnXmlThatSaysSoTwice(String root) throws Exception {
    server.script =
        request -> request.reply(200, "<?xml version='1.0'?>" + root, "Content-Type: text/xml");

    assertThat(leader.write(tool("write", "output: body"), "{}"))
        .isInstanceOf(Outcome.Succeeded.class);
  }

  @ParameterizedTest
  @CsvSource({"text/plain, <html></html>", "application/xml, <table><title>a</title></table>"})
  void aReadStillGetsItsTextAndItsXml(String type, String body) throws Exception {
    server.script = request -> request.reply(200, body, "Content-Type: " + type);

    assertThat(leader.read(tool("read", "output: body"), "{}"))
        .isEqualTo(success('"' + body + '"'));
  }

  @ParameterizedTest
  @CsvSource({"us-ascii, \u0081", "windows-1252, \u0081", "utf8mb4, \u0081", "utf-8, ÿþ"})
  void aStrayByteHidesNoTextUnderAnyCharset(String charset, String stray) throws Exception {
    byte[] body = (stray + " is down.").getBytes(ISO_8859_1);
    server.script =
        request -> request.reply(200, body, "Content-Type: text/plain; charset=" + charset);

    assertThat(leader.read(tool("read", "replies: text"), "{}"))
        .isEqualTo(success('"' + "\uFFFD".repeat(stray.length()) + " is down.\""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Retry-After: ", "Retry-After: Thu, 01 Jan 2015 00:00:00 GMT\r\nDate: "})
  void aDateThatCannotBeReadAsksForNoPause(String header) throws Exception {
    String date = "Thu Jan 01 2015 00:00:00 GMT+0000 (Western European Standard Time)";
    server.script = request -> request.reply(429, "", header + date);

    assertThat(leader.write(tool("write"), "{}"))
        .isEqualTo(new Outcome.NotApplied("HTTP 429", 0, true));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.1 200 OK\r\nContent-Length: 1",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked",
        "HTTP/1.0 200 OK\r\nConnection: keep-alive\r\nContent-Length: 1"
      })
  void chunksCountUnderAnUntidyHeadButTheirConnectionIsNotUsedAgain(String head) throws Exception {
    server.script =
        request ->
            request.write(head + "\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n12\r\n0\r\n\r\n");

    assertThat(leader.read(tool("read"), "{}")).isEqualTo(success("12"));
    assertThat(leader.read(tool("read"), "{}")).isEqualTo(success("12"));
    assertThat(server.connections).hasSize(2);
    assertThat(leader.write(tool("write"), "{}")).isEqualTo(success("12"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          200 | Content-Encoding: gzip       | ''      | Unknown
          200 | A: b                         | {"a":[1 | Unknown
          200 | A: b                         | [INFO]  | Succeeded
          200 | A: b                         | ''      | Succeeded
          204 | Content-Encoding: gzip       | ''      | Succeeded
          206 | Content-Range: bytes 0-1/9   | ok      | Rejected
          206 | Content-Range: bytes 0-1/2   | ok      | Succeeded
          206 | Content-Range: items 0-0/9   | [1]     | Succeeded
          """)
  void aBodyThatShowsItselfToBeAPartIsNotTheAnswer(
      int status, String header, String body, String outcome) throws Exception {
    server.script =
        request -> {
          request.write(
              "HTTP/1.0 %d X\r\nContent-Type: text/plain\r\n%s\r\n\r\n%s"
                  .formatted(status, header, body));
          request.socket().close();
        };

    assertThat(leader.read(tool("read"), "{}")).asString().startsWith(outcome);
  }

  @Test
  @KnownBug("WI6")
  void norIsAGzipReplyWithNoLengthThatIsCutAfterAMember() throws Exception {
    byte[] firstOfTwo = ScriptedTool.gzip("ok\n");
    server.script =
        request -> {
          request.write("HTTP/1.0 200 OK\r\nContent-Type: text/plain\r\n");
          request.write("Content-Encoding: gzip\r\n\r\n");
          request.socket().getOutputStream().write(firstOfTwo);
          request.socket().close();
        };

    assertThat(leader.read(tool("read"), "{}")).isNotInstanceOf(Outcome.Succeeded.class);
  }

  @Test
  void unlessTheToolAskedForThatPart() throws Exception {
    server.script = request -> request.reply(206, "12", "Content-Range: bytes 0-1/9");

    assertThat(leader.read(tool("read", "headers: {range: bytes=0-1}"), "{}"))
        .isEqualTo(success("12"));
  }

  @Test
  void aPageWhoseCompressionIsDamagedDoesNotCompleteAWrite() throws Exception {
    String page = "<!DOCTYPE html><title>Sign in</title>";
    byte[] coded = ScriptedTool.gzip(page);
    for (byte[] body :
        List.of(
            Arrays.copyOf(coded, coded.length + 2),
            Arrays.copyOf(coded, coded.length - 12),
            ScriptedTool.gzip(page + " ".repeat(5 << 20)),
            page.getBytes(ISO_8859_1))) {
      server.script = request -> request.reply(200, body, "Content-Encoding: gzip");

      assertThat(leader.write(tool("write"), "{}")).isInstanceOf(Outcome.Unknown.class);
    }
  }

  @Test
  void chunksInsideChunksAreNoOutput() throws Exception {
    server.script =
        request ->
            request.write(
                "HTTP/1.1 200 OK\r\n"
                    + "Transfer-Encoding: chunked\r\n".repeat(2)
                    + "\r\nc\r\n2\r\nok\r\n0\r\n\r\n\r\n0\r\n\r\n");

    assertThat(leader.read(tool("read", "replies: text"), "{}"))
        .asString()
        .contains("chunked twice");
  }

  @ParameterizedTest
  @MethodSource
  void aBodyThatCannotBeToldFromAPageDoesNotCompleteAWrite(String coding, byte[] body)
      throws Exception {
    server.script = request -> request.reply(200, body, "Content-Encoding: " + coding);

    assertThat(leader.write(tool("write"), "{}")).isInstanceOf(Outcome.Unknown.class);
    assertThat(leader.write(tool("write", "outcome: \"'applied'\""), "{}"))
        .isInstanceOf(Outcome.Succeeded.class);
  }

  static List<Arguments> aBodyThatCannotBeToldFromAPageDoesNotCompleteAWrite() throws IOException {
    String page = "<!DOCTYPE html><title>Sign in</title>";
    byte[] coded = ScriptedTool.gzip(page);
    byte[] opening = ScriptedTool.gzip("<!-- sso --> <!DOC");
    return List.of(
        argumentSet("in br", "br", coded),
        argumentSet("in a coding with no name", "x-new", coded),
        argumentSet("in too many codings", "gzip, gzip, gzip, gzip", coded),
        argumentSet("cut before its text", "gzip", Arrays.copyOf(coded, 10)),
        argumentSet("cut in its first tag", "gzip", Arrays.copyOf(opening, opening.length - 8)),
        argumentSet("in UTF-16 with no mark", "identity", page.getBytes(UTF_16LE)),
        argumentSet("in UTF-32", "identity", ("\uFEFF" + page).getBytes(UTF_32BE)),
        argumentSet("too large", "identity", (page + " ".repeat(5 << 20)).getBytes(ISO_8859_1)));
  }

  @Test
  void unlessItsTypeSaysWhatItIs() throws Exception {
    server.script =
        request ->
            request.reply(
                200, new byte[] {-1}, "Content-Encoding: br", "Content-Type: application/json");

    assertThat(leader.write(tool("write"), "{}")).isInstanceOf(Outcome.Succeeded.class);
  }

  /** Each page is a doctype and a title before 300,000 spaces. The others are short JSON. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          br,    application/json, Unknown,   WwSUhN84jGPIfy8lhjLt7KVBeKbcdCG8EPOYFsABFdYRrpPz2DhzkQAB
          br,    text/plain,       Succeeded, GzwA+I3UVnkhHSgliMhe66y99Sk3ZIkgugw4AA==
          zstd,  application/json, Unknown,   KLUv/QRYZAEABAI8IURPQ1RZUEUgaHRtbD48dGl0bGU+U2lnbiBpbjwvIAIA1/+4LBZsOgECABAgK6AEIFkM5FU=
          zstd,  text/plain,       Succeeded, KLUv/QRYlQAAYHsib2siOnRydWV9IAEARiAJRLl0uQ==
          x-new, application/json, Unknown,   WwSUhN84jGPIfy8lhjLt7KVBeKbcdCG8EPOYFsABFdYRrpPz2DhzkQAB
          """)
  void aBodyInAnotherCodingIsJudgedByWhatItHolds(
      String coding, String type, String outcome, String base64) throws Exception {
    byte[] body = Base64.getDecoder().decode(base64);
    server.script =
        request -> request.reply(200, body, "Content-Encoding: " + coding, "Content-Type: " + type);

    assertThat(leader.write(tool("write"), "{}"))
        .asString()
        .startsWith(outcome)
        .contains("coding " + coding);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip, br", "gzip, gzip, gzip, gzip"})
  void noTypeVouchesForLayersThatAreNotLookedInto(String codings) throws Exception {
    byte[] body = ScriptedTool.gzip("<html>");
    server.script =
        request ->
            request.reply(
                200, body, "Content-Encoding: " + codings, "Content-Type: application/json");

    assertThat(leader.write(tool("write"), "{}")).isInstanceOf(Outcome.Unknown.class);
  }
}
