package dev.forkline.runbook.call;

import static dev.forkline.runbook.Fixtures.json;
import static dev.forkline.runbook.Fixtures.problems;
import static dev.forkline.runbook.Fixtures.tool;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.tool.Tool;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CallsTest {
  private static final String WRITE = "effect: write\nurl: http://127.0.0.1:1/api/?v=1\n";
  private static final Map<String, String> SECRETS =
      Map.of("TOKEN", "hunter2", "BROKEN", "hunter2\nx");

  private static ToolRequest request(String fields, Json args) throws RequestException {
    return RequestBuilder.build(tool(WRITE + fields), Dialect.REVISED, args, "key-1", SECRETS::get);
  }

  @Test
  void aPlainToolGetsTheArgumentsOwnBytesAndTheDefaults() throws RequestException {
    Json args = json("{'z':1.10,'a':2}");
    ToolRequest request = request("", args);
    assertThat(request.method() + " " + request.target()).isEqualTo("POST /api/?v=1");
    assertThat(request.headers()).containsExactly(Map.entry("Content-Type", "application/json"));
    assertThat(request.body()).isEqualTo(args.bytes());
    Tool tool = tool(WRITE);
    assertThat(
            List.of(
                tool.freshForMillis(),
                tool.timeoutMillis(),
                tool.retryForMillis(),
                tool.deduplicatesMillis()))
        .containsExactly(60_000L, 30_000L, 600_000L, 0L);
    assertThat(List.of(tool.notApplied(429), tool.notApplied(503), tool.affects("any")))
        .containsExactly(true, false, true);
  }

  @Test
  void aPlainToolNeedsNeitherCelNorYaml() throws Exception {
    URL[] jars =
        Stream.of(
                Tool.class,
                JsonNode.class,
                JsonParser.class,
                com.fasterxml.jackson.annotation.JsonValue.class)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
            .toArray(URL[]::new);
    try (var loader = new URLClassLoader(jars, ClassLoader.getPlatformClassLoader())) {
      Class<?> json = loader.loadClass(Json.class.getName());
      Class<?> tool = loader.loadClass(Tool.class.getName());
      Object source =
          json.getMethod("parse", String.class).invoke(null, tool(WRITE).source().toString());
      Object plain = tool.getMethod("of", json).invoke(null, source);
      Class<?> dialect = loader.loadClass(Dialect.class.getName());
      Object revised = dialect.getField("REVISED").get(null);
      Object request =
          loader
              .loadClass(RequestBuilder.class.getName())
              .getMethod("build", tool, dialect, json, String.class, Function.class)
              .invoke(null, plain, revised, source, null, null);
      Class<?> media = loader.loadClass(MediaType.class.getName());
      Class<?> payload = loader.loadClass(Payload.class.getName());
      Class<?> reply = loader.loadClass(ToolReply.class.getName());
      Class<?> replies = loader.loadClass(ReplyReader.class.getName());
      byte[] seven = {'7'};
      Object body =
          payload
              .getMethod("of", tool, dialect, int.class, media, byte[].class)
              .invoke(
                  null,
                  plain,
                  revised,
                  200,
                  media.getMethod("of", String.class).invoke(null, ""),
                  seven);
      Object output =
          replies
              .getMethod("output", reply)
              .invoke(
                  replies
                      .getConstructor(tool, dialect, json, UnaryOperator.class, long.class)
                      .newInstance(plain, revised, source, UnaryOperator.identity(), 0),
                  reply.getConstructors()[0].newInstance(200, null, body, seven));
      assertThat(request + " " + output).isEqualTo("POST request " + Evaluated.of(Json.parse("7")));
    }
  }

  @Test
  void readsLimitsAndNeverGuessMarks() {
    Tool tool =
        tool(
            WRITE
                + "max_rate: 0.5\naffects: [logs]\nnever_guess: {args: [user], output: ['items[0].id']}");
    assertThat(tool.maxBurst()).isEqualTo(1);
    assertThat(tool.affects("metrics")).isFalse();
    assertThat(tool.neverGuessArgs()).containsExactly("user");
    assertThat(tool.allowsGuessAt(Usage.whole().under("id").under("0").under("items"))).isFalse();
    assertThat(tool.allowsGuessAt(Usage.whole().under("id").under("1").under("items"))).isTrue();
  }

  @Test
  void argumentsAreEscapedForWhereTheyLand() throws RequestException {
    ToolRequest request =
        request(
            """
        method: PUT
        path: /pods/${{ args.x }}/scale
        query: {q: "${{ args.x }}", n: [1, 2], gone: "${{ args.?gone }}", none: null}
        headers: {Authorization: "Bearer ${{ secrets.TOKEN }}"}
        body: {text: "${{ args.x }}\\"", key: "${{ idempotency_key }}"}
        """,
            json("{'x':'a b?c=d&e#@é+'}"));
    String escaped = "a%20b%3Fc%3Dd%26e%23%40%C3%A9%2B";
    assertThat(request.target())
        .isEqualTo("/api/pods/" + escaped + "/scale?v=1&n=1&n=2&q=" + escaped);
    assertThat(request.headers()).containsEntry("Authorization", "Bearer hunter2");
    assertThat(Json.parse(request.body()))
        .isEqualTo(json("{'text':'a b?c=d&e#@é+\\'','key':'key-1'}"));
    assertThat(request.toString()).doesNotContain("hunter2");
  }

  @Test
  void aFormIsUrlEncoded() throws RequestException {
    ToolRequest request =
        request("form: ${{ args }}", json("{'query':'up{job=1}','time':1700000000.5}"));
    assertThat(new String(request.body(), UTF_8))
        .isEqualTo("query=up%7Bjob%3D1%7D&time=1700000000.5");
    assertThat(request.headers())
        .containsEntry("Content-Type", "application/x-www-form-urlencoded");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'..'",
        "'.'",
        "''",
        "'a/b'",
        "'a\\\\b'",
        "'a%2Fb'",
        "'%252e%252e'",
        "'..;x'",
        "'a\\nb'",
        "null",
        "[1]"
      })
  void noArgumentLeavesItsPathSegment(String value) {
    assertThatThrownBy(() -> request("path: /pods/${{ args.x }}", json("{'x':" + value + "}")))
        .isInstanceOf(RequestException.class);
  }

  @Test
  void twoArgumentsCannotMeetToClimb() {
    assertThatThrownBy(() -> request("path: /a/${{ args.x }}${{ args.x }}/b", json("{'x':'.'}")))
        .hasMessageContaining(".. segment");
  }

  @Test
  void noArgumentAddsAHeader() {
    assertThatThrownBy(
            () -> request("headers: {X-Who: '${{ args.x }}'}", json("{'x':'a\\r\\nX-Admin: 1'}")))
        .hasMessageContaining("line break");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "${{ int(secrets.TOKEN) }}",
        "${{ args[secrets.TOKEN] }}",
        "${{ secrets.BROKEN }}",
        "${{ secrets.TOKEN }}${{ args.gone }}"
      })
  void noErrorShowsASecret(String header) {
    assertThatThrownBy(() -> request("headers: {X-Key: '" + header + "'}", json("{}")))
        .isInstanceOf(RequestException.class)
        .hasMessageNotContaining("hunter2")
        .hasNoCause();
  }

  @Test
  void aMissingSecretIsNamed() {
    assertThatThrownBy(() -> request("query: {k: '${{ secrets.OTHER }}'}", json("{}")))
        .hasMessageContaining("OTHER")
        .isInstanceOfSatisfying(
            RequestException.class, e -> assertThat(e.secretMissing()).isTrue());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pages: {max: 2}",
        "output: headers",
        "encode_slashes: [x]",
        "oauth: {token_url: 'http://127.0.0.1:1', client_id: a, client_secret: 'not a name!'}",
        "oauth: {token_url: 'http://127.0.0.1:1', client_id: a, client_secret: S}\nheaders: {authorization: x}",
        "aws: {region: r, service: s, access_key_id: A}",
        "path: ${{ args.x }}",
        "path: /a?b=1",
        "body: ${{ secrets[args.x] }}",
        "headers: {host: other}",
        "output: secrets.TOKEN",
        "method: GET\nbody: {}"
      })
  void anUnsafeDefinitionIsRefused(String fields) {
    assertThat(problems("kind: tool\nname: t\n" + WRITE + fields)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      text/plain                      | a=é b
      application/x-ndjson            | a=é b
      application/xml; charset=UTF-8  | a=é b
      application/merge-patch+json    | "a=é b"
      application/x-amz-json-1.1      | "a=é b"
      text/plain; charset=ISO-8859-1  | a=\uFFFD b
      """)
  void aStringIsSentRawUnlessItsTypeIsJson(String type, String sent) throws RequestException {
    ToolRequest request =
        request(
            "headers: {content-type: '" + type + "'}\nbody: a=${{ args.x }}", json("{'x':'é b'}"));
    assertThat(new String(request.body(), UTF_8)).isEqualTo(sent);
  }

  @Test
  void aStringThatItsCharsetCannotHoldIsNotSent() {
    assertThatThrownBy(
            () ->
                request(
                    "headers: {Content-Type: text/plain; charset=us-ascii}\nbody: é", json("{}")))
        .hasMessageContaining("US-ASCII");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      method: GET, query: {a: '${{ args.a }}'}      | {a: 1}         | 0
      method: GET, query: {a: '${{ args.a }}'}      | {a: 1, b: 2}   | 1
      method: DELETE                                | {a: 1, b: 2}   | 2
      method: HEAD                                  | "${{ input }}" | 1
      method: GET, query: '${{ args }}'             | {a: 1}         | 0
      method: GET, output: 'body[args.a]'           | {a: 1}         | 0
      method: GET, max_rate: 1, max_rate_per: a     | {a: 1}         | 0
      method: POST                                  | {a: 1}         | 0
      """)
  void argumentsThatWouldBeDroppedAreRefused(String fields, String args, int mistakes) {
    assertThat(
            problems(
                """
                kind: runbook
                name: r
                steps: [{id: s, tool: t, args: %s}]
                ---
                {kind: tool, name: t, effect: write, url: 'http://127.0.0.1:1', %s}
                """
                    .formatted(args, fields)))
        .hasSize(mistakes);
  }
}
