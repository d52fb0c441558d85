package dev.forkline.runbook.route;

import static dev.forkline.runbook.Fixtures.problems;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.SourceFile;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RouteTest {
  private static final String RUNBOOK =
      """
      kind: runbook
      name: triage
      inputs: {pod: string, team: {type: string, enum: [shop, pay], default: shop}}
      labels: {where: "${{ input.pod }}"}
      steps: [{id: a, wait: 1s}]
      ---
      """;

  private static String matching(String matcher) {
    return "{\"kind\": \"route\", \"name\": \"r\", \"runbook\": \"b\", \"matchers\": [%s]}"
        .formatted(TextNode.valueOf(matcher));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " :: ",
      quoteCharacter = '`',
      textBlock =
          """
          a=b                         :: a :: b         :: true
          a = "b"                     :: a :: bb        :: false
          a!="info"                   :: z :: info      :: true
          a=""                        :: z :: 1         :: true
          a=                          :: a :: 1         :: false
          a=~"Kube.*"                 :: a :: KubePod   :: true
          a=~"Kube"                   :: a :: KubePod   :: false
          a=~"x|y"                    :: a :: xy        :: false
          a!~"x|y"                    :: a :: y         :: false
          a=~".+"                     :: z :: 1         :: false
          a=~"\\d+"                   :: a :: 42        :: true
          a=~"\\\\d+"                 :: a :: 42        :: true
          a=~"(?i)prod"               :: a :: PROD      :: true
          a=two words                 :: a :: two words :: true
          a="x,y"                     :: a :: x,y       :: true
          a="say \\"hi\\""            :: a :: say "hi"  :: true
          a='b'                       :: a :: b         :: false
          {a="b", z="",}              :: a :: b         :: true
          a=b,z=c                     :: a :: b         :: false
          {}                          :: a :: b         :: true
          k8s.pod="b"                 :: k8s.pod :: b   :: true
          "a b"=~"\\u00e9\\xc3\\xa9"  :: a b :: éé      :: true
          a=~"\\u00e9"                :: a :: é         :: true
          a="\\u00e9"                 :: a :: é         :: false
          """)
  void matchersAreReadAsInAlertmanager(String matcher, String label, String value, boolean fits) {
    assertThat(problems(matching(matcher))).isEmpty();
    assertThat(Route.of(Json.parse(matching(matcher))).matches(Map.of(label, value)))
        .isEqualTo(fits);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a",
        "=b",
        "a=\"b",
        "a=b\"",
        "a==\"b\"",
        "a=b,,c=d",
        "a=\"b\" c=\"d\"",
        "a=~\"(\"",
        "a=~\"(?=b)\"",
        "a.b=",
        "a.b=\"\\d\"",
        "a=~\"((a{999}){999}){999}\""
      })
  void aMatcherThatCannotBeReadIsNamed(String matcher) {
    assertThat(problems(matching(matcher))).singleElement().asString().contains("cannot be read");
  }

  @Test
  void matchersHaveBounds() {
    assertThat(problems(matching("a=b,".repeat(100)))).isEmpty();
    assertThat(problems(matching("a=b,".repeat(101))).toString()).contains("over 100 matchers");
    assertThat(problems(matching("a=\"" + "\\\\".repeat(2_046) + "\""))).isEmpty();
    assertThat(problems(matching("a=" + "b".repeat(4_095))).toString()).contains("over 4096");
    assertThat(problems(matching("a=~\"b{999}\",".repeat(6))).toString()).contains("over 5000");
  }

  @Test
  void quotesThatWouldBeComparedGetAWarning() {
    var files = List.of(new SourceFile("f.json", matching("severity='critical'").getBytes(UTF_8)));

    assertThat(Documents.suspects(files, Documents.read(files, Map.of())))
        .singleElement()
        .asString()
        .contains("straight double quotes");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " :: ",
      textBlock =
          """
          runbook: triag                                              :: unknown runbook "triag"
          runbook: triage, input: {}                                  :: requires the input "pod"
          runbook: triage, input: {pod: labels.pod, tema: labels.t}   :: Change it to "team"
          runbook: triage, input: {pod: {value: 7}}                   :: of type string
          runbook: triage, input: {pod: labels.a, team: {value: ops}} :: one of
          runbook: triage, input: {pod: {value: "${{ input.a }}"}}    :: is not filled in
          runbook: triage, labels: {where: labels.pod}                :: is set by runbook triage
          runbook: triage, labels: {size: {value: 7}}                 :: must be a string
          runbook: triage, on_resolved: a                             :: a signal step
          runbook: triage, prepare: {tool: logs}                      :: prepare: true
          """)
  void aRouteIsCheckedAgainstItsRunbook(String fields, String cause) {
    assertThat(problems(RUNBOOK + "{kind: route, name: r, " + fields + "}"))
        .singleElement()
        .asString()
        .contains(":7: ", cause);
  }
}
