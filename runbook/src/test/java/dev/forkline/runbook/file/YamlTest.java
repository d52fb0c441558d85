package dev.forkline.runbook.file;

import static dev.forkline.runbook.Fixtures.json;
import static dev.forkline.runbook.Fixtures.problems;
import static dev.forkline.runbook.Fixtures.runbook;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Runbook;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** YAML gives what its author meant, or is refused. */
class YamlTest {
  private static Json output(String yaml) {
    Runbook runbook = runbook("steps: [{id: a, wait: 1s}]\noutput: " + yaml);
    return Objects.requireNonNull(runbook.output(runbook.firstScope("w", 0, json("{}"))).value());
  }

  @ParameterizedTest
  @ValueSource(strings = {">", "|", ">-", "|+", ">1", "| # five"})
  void onePlaceholderInABlockGivesItsValue(String header) {
    assertThat(output(header + "\n  ${{ 2 +\n  3 }} \n\n")).isEqualTo(json("5"));
    assertThat(output(header + "\r\n\r\n  ${{ [5] }}\r\n")).isEqualTo(json("[5]"));
  }

  @Test
  void otherTextKeepsItsLineBreak() {
    assertThat(output("|\n  n=${{ 5 }}\n")).isEqualTo(json("'n=5\\n'"));
    assertThat(output("\"${{ 5 }}\\n\"")).isEqualTo(json("'5\\n'"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{app=\"cart\"}",
        "{ app = \"cart\" }",
        "{app=\"cart\", env!~\"dev|test\"}",
        "{host=\"db:5432\"}",
        "{msg=\"disk: full\"}",
        "{app=\"cart\"} |= \"error\"",
        "{limit:5}",
        "{service}",
        "{text: one, two}",
        "{q: topk(5, errors)}",
        "[max(a, b)]",
        "{{ service }}",
        "{\"app\"}",
        "&limit=5",
        "tell #ops",
        "\"\\berror\\b\"",
        "[{app=\"cart\"}]"
      })
  void textThatYamlWouldReadAsSomethingElseIsRefused(String value) {
    String file = "kind: runbook\nname: r\nsteps:\n- id: a\n  tool: logs\n  args:\n    q: ";

    assertThat(problems(file + value + "\n"))
        .isNotEmpty()
        .allSatisfy(problem -> assertThat(problem).startsWith("f.yaml:7:").contains("quotes"));
  }

  @Test
  void whatWasMeantAsYamlStaysSo() {
    assertThat(output("{a: , b: null, c: {}, d: [f(x), ':('], 'e=\"': a=b, \"f\":1} #note"))
        .hasToString(
            "{\"a\":null,\"b\":null,\"c\":{},\"d\":[\"f(x)\",\":(\"],\"e=\\\"\":\"a=b\",\"f\":1}");
  }

  @Test
  void aTopLevelExtensionHoldsAnchorsAndIsNotStored() {
    assertThat(runbook("x-look: &look {tool: logs}\nsteps: [{<<: *look, id: a}]"))
        .isEqualTo(runbook("steps: [{id: a, tool: logs}]"));
  }

  @Test
  void aDurationMayHaveSeveralParts() {
    assertThat(runbook("deadline: 1d1h30m1.5s5ms\nsteps: [{id: a, wait: 1m30s}]").deadlineMillis())
        .isEqualTo(91_801_505);
  }

  @Test
  void aBodyMayBeFlowStyleButBrokenJsonIsStillRefused() {
    assertThat(body("{effect: read, url: 'http://h'}").problems()).isEmpty();
    assertThat(body("{\"effect\": read, \"url\": \"http://h\"}").problems())
        .singleElement()
        .asString()
        .contains("not valid JSON");
  }

  private static Reading body(String text) {
    return Documents.readBody(Document.Kind.TOOL, "t", text.getBytes(UTF_8), Map.of());
  }
}
