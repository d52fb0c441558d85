package dev.forkline.runbook.tool;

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
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.json.Usage;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CallsTest {
  private static final String WRITE = "effect: write\nurl: http://127.0.0.1:1/api/?v=1\n";
  private static final Map<String, String> SECRETS =
      Map.of("TOKEN", "hunter2", "BROKEN", "hunter2\nx");

  private static Request request(String fields, Json args) throws RequestException {
    return Requests.build(tool(WRITE + fields), args, "key-1", SECRETS::get);
  }

  @Test
  void aPlainToolGetsTheArgumentsOwnBytesAndTheDefaults() throws RequestException {
    Json args = json("{'z':1.10,'a':2}");
    Request request = request("", args);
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
      Object request =
          loader
              .loadClass(Requests.class.getName())
              .getMethod("build", tool, json, String.class, Function.class)
              .invoke(null, plain, source, null, null);
      Object output =
          loader
              .loadClass(Replies.class.getName())
              .getMethod("output", tool, int.class, byte[].class)
              .invoke(null, plain, 200, "7".getBytes(UTF_8));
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
    Request request =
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
        .isEqualTo(json("{'key':'key-1','text':'a b?c=d&e#@é+\\''}"));
    assertThat(request.toString()).doesNotContain("hunter2");
  }

  @Test
  void aFormIsUrlEncoded() throws RequestException {
    Request request =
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
        "path: /${{ secrets.TOKEN }}",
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

  @Test
  void theOutputIsTheBodyOrWhatTheToolPicks() {
    assertThat(Replies.output(tool(WRITE), 204, new byte[0]).value()).isEqualTo(Json.NULL);
    assertThat(Replies.output(tool(WRITE), 200, "ok".getBytes(UTF_8)).error()).contains("not JSON");
    assertThat(Replies.output(tool(WRITE + "output: body"), 200, "ok".getBytes(UTF_8)).value())
        .isEqualTo(json("'ok'"));
    Tool picking = tool(WRITE + "output: {id: '${{ body.data[0].id }}', status: '${{ status }}'}");
    assertThat(Replies.output(picking, 201, json("{'data':[{'id':4}]}").bytes()).value())
        .isEqualTo(json("{'id':4,'status':201}"));
    assertThat(Replies.output(picking, 200, json("{'data':[]}").bytes()).error())
        .contains("body.data has no item 0");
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
      200 | <html>                        | UNKNOWN
      403 | <html>                        |
      429 | {"ok":false,"error":"other"}  |
      """)
  void aWriteIsJudgedFromItsBody(int status, String body, @Nullable Outcome expected) {
    Tool chat =
        tool(
            WRITE
                + "outcome: >\n  body.ok ? 'applied' : {'busy': 'not_applied', 'denied': 'failed'}[?body.error].orValue('?')");
    assertThat(Replies.outcome(chat, status, body.getBytes(UTF_8))).isEqualTo(expected);
  }
}
