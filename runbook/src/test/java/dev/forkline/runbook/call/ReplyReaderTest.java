package dev.forkline.runbook.call;

import static dev.forkline.runbook.Fixtures.json;
import static dev.forkline.runbook.Fixtures.tool;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.expression.Dialect;
import java.nio.charset.Charset;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplyReaderTest {
  private static final String CHAT =
      "outcome: >\n  body.ok ? 'applied' : {'busy': 'not_applied', 'denied': 'failed'}[?body.error].orValue('?')";

  private static ReplyReader of(String fields) {
    return new ReplyReader(
        tool("effect: write\nurl: http://127.0.0.1:1/\n" + fields),
        Dialect.REVISED,
        json("{'a':1}"),
        UnaryOperator.identity(),
        100);
  }

  private static ToolReply reply(ReplyReader to, int status, @Nullable String type, byte[] body) {
    return new ToolReply(
        status,
        name -> name.equalsIgnoreCase("etag") ? "v1" : null,
        Payload.of(to.tool(), to.dialect(), status, MediaType.of(type), body),
        body);
  }

  private static Evaluated output(String fields, @Nullable String type, byte[] body) {
    ReplyReader replies = of(fields);
    return replies.output(reply(replies, 200, type, body));
  }

  private static Evaluated output(String fields, @Nullable String type, String body) {
    return output(fields, type, body.getBytes(UTF_8));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      ''            |                          | ''           | null
      ''            | text/plain               | ''           | null
      ''            | Text/Plain;charset=utf-8 | 1.10         | "1.10"
      output: body  | text/plain               | 1.10         | "1.10"
      ''            | text/plain               | true         | "true"
      ''            | text/plain               | "a"          | "\\"a\\""
      ''            | text/plain               | [INFO] up    | "[INFO] up"
      ''            | text/plain               | ' {"a": 1}'  | {"a":1}
      ''            | text/html                | [1]          | [1]
      ''            | application/json         | 1.10         | 1.10
      ''            |                          | 7            | 7
      ''            | application/vnd.a+json   | null         | null
      ''            | application/octet-stream | 1.10         | "1.10"
      output: body  | text/csv                 | 4021e17      | "4021e17"
      ''            | text/html                | true         | "true"
      ''            | application/xml          | ' null'      | " null"
      ''            | application/octet-stream | "a"          | "a"
      output: body  |                          | ok           | "ok"
      output: body  | text/html                | ok           | "ok"
      output: body  |                          | [INFO] up    | "[INFO] up"
      output: body  | application/xml          | <a>1</a>     | "<a>1</a>"
      output: body  | application/json         | {} {}        | "{} {}"
      output: status| text/html                | <html>       | 200
      replies: text | application/json         | [1.10]       | "[1.10]"
      replies: text | text/html                | <html>       | "<html>"
      replies: text |                          | ''           | ""
      """)
  void aBodyIsJsonOrText(String fields, @Nullable String type, String body, String expected) {
    assertThat(output(fields, type, body)).isEqualTo(Evaluated.of(Json.parse(expected)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      text/html                | <!-- x --><p>Sign in | HTML page
                               | <!DOCTYPE html>      | HTML page
      application/json         | <html>               | HTML page
      application/json         | {"firing": tr        | cut off
                               | [{"firing": 1},      | cut off
      application/x-ndjson     | {"a": 1} {"a"        | cut off
      application/problem+json | {"firing": NaN}      | not JSON
      text/plain; charset=us-ascii | é                | US-ASCII
      """)
  void noExpressionGetsAValueFromABodyThatIsNoAnswer(
      @Nullable String type, String body, String cause) {
    for (String fields :
        new String[] {"", "output: size(body)", "output: size(body) > 0 || true"}) {
      assertThat(output(fields, type, body).error()).contains(cause);
    }
    ReplyReader judging = of("outcome: \"size(body) > 0 ? 'applied' : 'failed'\"");
    assertThatThrownBy(() -> judging.outcome(reply(judging, 200, type, body.getBytes(UTF_8))))
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      ISO-8859-1 | false | text/plain; charset=ISO-8859-1
      ISO-8859-1 | false | text/plain;x=y; Charset="latin1";
      UTF-16LE   | false | text/plain; charset=utf-16le
      UTF-16LE   | true  | text/plain
      UTF-16BE   | true  | text/plain; charset=utf-8
      UTF-8      | true  | text/plain; charset=ISO-8859-1
      """)
  void textIsDecoded(Charset charset, boolean marked, String type) {
    String mark = marked ? "\uFEFF" : "";
    assertThat(output("", type, (mark + "é").getBytes(charset)).value()).isEqualTo(json("'é'"));
    assertThat(output("", type, (mark + "[\"é\"]").getBytes(charset)).value())
        .isEqualTo(json("['é']"));
  }

  @ParameterizedTest
  @CsvSource({
    "ISO-8859-1, ISO-8859-1, application/xml",
    "ISO-8859-15, iso-8859-15, text/xml; x=y",
    "windows-1252, windows-1252, ",
    "UTF-16LE, UTF-16, application/xml",
    "UTF-16BE, UTF-16, application/xml",
    "UTF-8, utf-16, application/xml",
    "UTF-8, unheard-of, application/xml",
    "UTF-8, ISO-8859-1, application/xml; charset=utf-8"
  })
  void xmlMayNameItsOwnEncoding(Charset charset, String declared, @Nullable String type) {
    String xml = "<?xml version='1.0' encoding='%s'?><site>Zürich</site>".formatted(declared);
    for (String fields : new String[] {"output: body", "replies: text"}) {
      assertThat(output(fields, type, xml.getBytes(charset)).value()).hasToString('"' + xml + '"');
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      application/json; charset=ISO-8859-1     | ["é"] | ["é"]
      application/json; charset=us-ascii       | "é"   | "é"
      text/html; charset=windows-1252          | ["é"] | ["é"]
      application/json; charset=utf8mb4        | ["é"] | ["é"]
      text/plain; charset=utf8mb4              | é     | "é"
      application/x-ndjson; charset=ISO-8859-1 | "é"   | "\\"é\\""
      text/plain; charset=ISO-8859-1           | é     | "Ã©"
      """)
  void jsonInUtf8IsThatWhateverItsLabel(String type, String body, String expected) {
    assertThat(output("output: body", type, body).value()).isEqualTo(Json.parse(expected));
  }

  @Test
  void aStrayByteIsMarkedWhereAllRepliesAreText() {
    assertThat(output("replies: text", "text/plain", new byte[] {(byte) 0xE9, 'a'}).value())
        .isEqualTo(json("'\uFFFDa'"));
  }

  @Test
  void bytesThatAreNotTextAreAnError() {
    assertThat(output("", "text/plain; charset=klingon", new byte[] {(byte) 0xE9}).error())
        .contains("klingon");
    assertThat(output("output: body", "text/plain", new byte[] {'a', (byte) 0xE9}).error())
        .contains("not valid UTF-8");
    assertThat(output("", null, "ok").error()).contains("not JSON");
  }

  @Test
  void anOutputReadsTheStatusTheHeadersAndTheArguments() {
    String picking =
        "output: ['${{ body.data[0].id }}', '${{ status }}', '${{ args.a }}', '${{ headers.ETag }}', '${{ has(headers.link) }}']";
    assertThat(output(picking, null, "{\"data\":[{\"id\":4}]}").value())
        .isEqualTo(json("[4,200,1,'v1',false]"));
    assertThat(output(picking, null, "{\"data\":[]}").error()).contains("body.data has no item 0");
  }

  @Test
  void onlySoManyValuesOfALargeBodyAreRead() {
    String body = "{\"n\":1,\"items\":[" + "0,".repeat(Limits.MAX_OUTPUT_BYTES / 2) + "0]}";
    assertThat(output("output: body.n", null, body).value()).isEqualTo(json("1"));
    assertThat(output("output: size(body.items)", null, body).error())
        .contains("more than 100 values");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      200 | {"ok":true}                   | APPLIED
      200 | {"ok":false,"error":"busy"}   | NOT_APPLIED
      200 | {"ok":false,"error":"denied"} | FAILED
      200 | {"ok":false,"error":"other"}  | UNKNOWN
      403 | <html>                        |
      429 | {"ok":false,"error":"other"}  |
      """)
  void aWriteIsJudgedFromItsBody(int status, String body, @Nullable WriteVerdict expected) {
    ReplyReader chat = of(CHAT);
    assertThat(chat.outcome(reply(chat, status, null, body.getBytes(UTF_8)))).isEqualTo(expected);
  }
}
