package dev.forkline.runbook.file;

import static dev.forkline.runbook.Fixtures.TOOLS;
import static dev.forkline.runbook.Fixtures.json;
import static dev.forkline.runbook.Fixtures.problems;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.runbook.Fixtures;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Runbook;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentsTest {
  private static Json value(String name, byte[] bytes) {
    return Documents.readValue(new SourceFile(name, bytes));
  }

  private static Json value(String yaml) {
    return value("f.yaml", yaml.getBytes(UTF_8));
  }

  @Test
  void everyMistakeIsReportedAtOnceWithItsLineAndFix() {
    assertThat(
            problems(
                """
        kind: tool
        name: metrics
        url: http://127.0.0.1:1/metrics
        timout: 5s
        ---
        kind: runbook
        name: r
        steps:
          - id: errors
            tool: lgos
            args: {who: "${{ steps.wake.owner }}"}
          - id: errors
            tool: metrics
            if: steps.erors.hits >
          - id: wake
            tool: page
            args:
              a: ${{ steps.erors.culprit }}
              b: 1.10
              b: ${{ item }}
            until: output.ok
        """))
        .satisfiesExactly(
            line ->
                assertThat(line).startsWith("f.yaml:1: \"effect\" is missing. Add effect: read"),
            line ->
                assertThat(line)
                    .isEqualTo("f.yaml:4: unknown field \"timout\". Change it to \"timeout\"."),
            line ->
                assertThat(line)
                    .isEqualTo(
                        "f.yaml:10: step \"errors\": unknown tool \"lgos\". Change it to \"logs\"."),
            line ->
                assertThat(line)
                    .startsWith(
                        "f.yaml:11: step \"errors\": \"who\" reads step \"wake\", which comes later."),
            line ->
                assertThat(line)
                    .startsWith("f.yaml:12: step \"errors\": an earlier step already has this id."),
            line ->
                assertThat(line)
                    .startsWith(
                        "f.yaml:14: step \"errors\": `steps.erors.hits >` is not valid CEL"),
            line -> assertThat(line).startsWith("f.yaml:18:").endsWith("Change it to \"errors\"."),
            line ->
                assertThat(line)
                    .startsWith("f.yaml:19: step \"wake\": YAML would change 1.10 to 1.1."),
            line ->
                assertThat(line)
                    .startsWith(
                        "f.yaml:20: step \"wake\": duplicate key \"b\", first given on line 19."),
            line ->
                assertThat(line)
                    .startsWith("f.yaml:20:")
                    .contains("\"item\", which does not exist here"),
            line -> assertThat(line).startsWith("f.yaml:21:").contains("would repeat the write"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      {id: a, tool: logs, idempotency_key: k, idempotency_window: 1m} -> is for writes only
      {id: a, tool: logs, if: 'steps.a.ok'} -> this step itself
      {id: a, tool: logs, if: 'input.service.matches("((a{1000}){1000}){1000}")'} -> repeats too much
      {id: a, tool: logs, if: 'hits > 1'} -> undeclared reference to 'hits'
      {id: a, tool: logs, if: 'secrets.TOKEN == ""'} -> does not exist here
      {id: a, tool: logs, if: 'input.servce == ""'} -> Change it to "service"
      {id: a, tool: logs, if: 'workflow.now > 1'} -> It has id, started_at, url
      {id: a, tool: logs, if: 'input.service == “x”'} -> curly quotes
      {id: a, tool: logs, if: '${{ 1 }} > ${{ 2 }}'} -> must be one expression
      {id: a, tool: logs, args: {x: '${{ input.service }'}} -> no closing }}
      {id: a, tool: logs, args: {'${{ input.service }}': 1}} -> a key cannot hold an expression
      {id: a, tool: logs, args: {x: ${{ input.service }}}} -> Put the whole value in quotes
      """)
  void aMistakeInAStepNamesItsCause(String step, String cause) {
    assertThat(problems("kind: runbook\nname: r\ninputs: {service: string}\nsteps:\n- " + step))
        .isNotEmpty()
        .allSatisfy(line -> assertThat(line).startsWith("f.yaml:5:").contains(cause));
  }

  @Test
  void yamlKeepsWhatWasWritten() {
    assertThat(
            value(
                "{a: [no, on, 12:30, 2027-01-15, 1_000, '010', !!str 1.10, 1.0, -0.25, 9007199254740993, ~], 010: True}"))
        .isEqualTo(
            json(
                "{'010':true,'a':['no','on','12:30','2027-01-15','1_000','010','1.10',1.0,-0.25,9007199254740993,null]}"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "010",
        "1.10",
        "1e3",
        "0x10",
        "0o7",
        "+1",
        ".5",
        "1.",
        "-0",
        ".inf",
        "1e999",
        "0.12345678901234567890",
        "#ops",
        "see #42",
        "!input.quiet",
        "“x”",
        "{{ x }}",
        "*.example"
      })
  void aValueThatYamlWouldChangeIsRefused(String written) {
    assertThatThrownBy(() -> value("a: 1\nb: " + written + "\n"))
        .isInstanceOf(InvalidFileException.class)
        .hasMessageStartingWith("f.yaml:2: ");
  }

  @Test
  void filesFromWindowsReadLikeCleanOnes() {
    for (String text :
        List.of("a: é\nb: |\n  x\n  y\n", "{\n\t\"a\": \"é\",\n\t\"b\": \"x\\ny\\n\"\n}\n")) {
      String windows = "\ufeff" + text.replace("\n", "\r\n");
      assertThat(
              List.of(value("f", windows.getBytes(UTF_8)), value("f", windows.getBytes(UTF_16LE))))
          .containsOnly(json("{'a':'é','b':'x\\ny\\n'}"));
    }
  }

  @Test
  void aFileThatCannotBeReadSaysWhy() {
    assertThatThrownBy(() -> value("f", "a: é!".getBytes(ISO_8859_1)))
        .hasMessageContaining("Save it as UTF-8");
    assertThatThrownBy(() -> value("f", "a: b".getBytes(UTF_16LE))).hasMessageContaining("UTF-8");
    assertThatThrownBy(() -> value("a:\n\tb: 1")).hasMessageContainingAll("f.yaml:2:", "not tabs");
    assertThatThrownBy(() -> value("a:\n\u00a0\u00a0b: 1"))
        .hasMessageContainingAll("f.yaml:2:", "non-breaking");
    assertThatThrownBy(() -> value("f.json", "{\n“a”: 1}".getBytes(UTF_8)))
        .hasMessageContainingAll("f.json:2:", "curly");
    assertThatThrownBy(() -> value("f.json", "{\"a\": 1,\n\"a\": 2}".getBytes(UTF_8)))
        .hasMessageContainingAll("f.json:2:", "duplicate key");
    assertThatThrownBy(() -> value("a:\u00a01\nb: 2")).hasMessageContaining("non-breaking");
    assertThatThrownBy(() -> value("```yaml\na: 1\n```")).hasMessageContaining("Markdown fence");
    assertThat(problems("# nothing\n")).singleElement().asString().contains("empty");
  }

  @Test
  void aliasesAndMergesWorkButCannotExplode() {
    assertThat(value("a: &d {x: 1, y: 2}\nb: {<<: *d, y: 3}"))
        .isEqualTo(json("{'a':{'x':1,'y':2},'b':{'x':1,'y':3}}"));
    String doubling =
        IntStream.range(0, 60)
            .mapToObj(i -> "a%d: &a%1$d [*a%d, *a%2$d]\n".formatted(i + 1, i))
            .collect(Collectors.joining());
    assertThatThrownBy(() -> value("a0: &a0 x\n" + doubling))
        .hasMessageContaining("aliases expanded");
    assertThatThrownBy(() -> value("a: &a [*a]")).hasMessageContaining("no finished anchor");
    assertThatThrownBy(() -> value("[".repeat(100_000))).hasMessageContaining("200 levels");
  }

  @Test
  void largeRunbooksAndInputsAreWithinTheLimits() {
    String steps =
        IntStream.range(0, 500)
            .mapToObj(
                i ->
                    "- {id: s%d, tool: logs, args: {x: '${{ steps.s%d.x }}'}}\n"
                        .formatted(i + 1, i))
            .collect(Collectors.joining());
    Runbook runbook = Fixtures.runbook("steps:\n- {id: s0, tool: logs}\n" + steps);
    assertThat(runbook.steps()).hasSize(501);
    assertThat(runbook.checkInput(value("text: " + "x".repeat(1 << 20))).size())
        .isGreaterThan(1 << 20);
  }

  @Test
  void theSameDefinitionHasOneSourceInEverySpelling() {
    String yaml = "---\nkind: tool\nname: t\neffect: read\nurl: http://h\nmax_rate: 0.50\n---\n";
    String list =
        "[{\"url\": \"http://h\", \"max_rate\": 5e-1, \"effect\": \"read\", \"name\": \"t\", \"kind\": \"tool\"}]";
    Reading body =
        Documents.readBody(
            Document.Kind.TOOL,
            "t",
            json("{'effect':'read','url':'http://h','max_rate':0.5}").bytes(),
            TOOLS);
    Json source = body.documents().getFirst().source();
    assertThat(Fixtures.read(yaml).documents()).map(Document::source).containsExactly(source);
    assertThat(Fixtures.read(list).documents()).map(Document::source).containsExactly(source);
    assertThat(problems(yaml + yaml))
        .singleElement()
        .asString()
        .contains("already defined at f.yaml:2");
  }

  @Test
  void aBodyMustAgreeWithItsPath() {
    Reading reading =
        Documents.readBody(
            Document.Kind.TOOL,
            "t",
            json("{'name':'u','effect':'read','url':'http://h'}").bytes(),
            TOOLS);
    assertThat(reading.documents()).isEmpty();
    assertThat(reading.problems()).map(Problem::pointer).containsExactly("/name");
    assertThat(Documents.readBody(Document.Kind.TOOL, "t", "[]".getBytes(UTF_8), TOOLS).ok())
        .isFalse();
  }

  @Test
  void withNoCatalogToolsAreTakenOnTrust() {
    var file =
        new SourceFile(
            "f", "kind: runbook\nname: r\nsteps: [{id: a, tool: elsewhere}]".getBytes(UTF_8));
    assertThat(Documents.read(List.of(file), null).ok()).isTrue();
    assertThat(Documents.read(List.of(file), Map.of()).ok()).isFalse();
  }
}
