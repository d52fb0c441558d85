package dev.forkline.runbook.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.networknt.schema.InputFormat;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.forkline.runbook.Fixtures;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.Includes;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import dev.forkline.runbook.layout.Block;
import dev.forkline.runbook.route.Route;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the editors' schema and the reference pages to what the reader accepts. */
class SchemaTest {
  private static final String SCHEMA_TEXT = read("schema/forkline.schema.json");
  private static final Schema SCHEMA =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
          .getSchema(SCHEMA_TEXT, InputFormat.JSON);

  private static String read(String path) {
    try {
      return Files.readString(Path.of("..", path));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Path> pages() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("../docs"))) {
      return files.filter(file -> file.toString().endsWith(".md")).sorted().toList();
    }
  }

  private static boolean isPartOfARunbook(String yaml) {
    return yaml.startsWith("kind: runbook") && !yaml.contains("steps:");
  }

  @Test
  void theManualsExamplesPassBothTheReaderAndTheSchema() throws IOException {
    var assumed = new HashMap<>(Map.of("logs", ToolEffect.READ));
    List.of("page", "chat", "scale", "start-build", "deploy", "report")
        .forEach(tool -> assumed.put(tool, ToolEffect.WRITE));
    var sources = new ArrayList<String>();
    for (Path page : pages()) {
      List<SourceFile> examples =
          Pattern.compile("(?s)```yaml\n(kind: .*?)```")
              .matcher(Files.readString(page))
              .results()
              .filter(block -> !isPartOfARunbook(block.group(1)))
              .map(block -> new SourceFile(page.toString(), block.group(1).getBytes(UTF_8)))
              .toList();
      Reading reading = Documents.read(examples, assumed);
      assertThat(reading.problems()).isEmpty();
      reading.documents().forEach(document -> sources.add(document.source().toString()));
    }
    assertThat(sources)
        .hasSizeGreaterThan(12)
        .allSatisfy(source -> assertThat(SCHEMA.validate(source, InputFormat.JSON)).isEmpty());
  }

  @Test
  void theExampleToolsCanBeAppliedWithoutAPool() throws IOException {
    try (Stream<Path> entries = Files.list(Path.of("../examples/tools"))) {
      assertThat(entries)
          .isNotEmpty()
          .allSatisfy(file -> assertThat(file).content().doesNotContain("\npool:"));
    }
  }

  @Test
  void theExampleFilesPassTheSchema() throws IOException {
    var files = new ArrayList<SourceFile>();
    for (String directory : List.of("tools", "runbooks", "pools/tools", "pools/runbooks")) {
      try (Stream<Path> entries = Files.list(Path.of("../examples", directory))) {
        for (Path file : entries.toList()) {
          files.add(new SourceFile(file.toString(), Files.readAllBytes(file)));
        }
      }
    }
    assertThat(Documents.read(files, Map.of()).documents())
        .hasSizeGreaterThanOrEqualTo(files.size())
        .allSatisfy(
            document ->
                assertThat(
                        SCHEMA.validate(
                            Includes.written(document.source()).toString(), InputFormat.JSON))
                    .isEmpty());
  }

  @Test
  void everyFieldIsInTheSchemaAndThePages() {
    JsonNode definitions = Json.parse(SCHEMA_TEXT).tree().path("$defs");
    String pages =
        read("docs/reference/runbooks.md")
            + read("docs/reference/tools.md")
            + read("docs/reference/routes.md");
    Map.of(
            "tool",
            Tool.FIELDS,
            "runbook",
            Stream.concat(Runbook.FIELDS.stream(), Stream.of(Includes.FIELD)).toList(),
            "route",
            Route.FIELDS,
            "step",
            StepReader.FIELDS,
            "include",
            Block.INCLUDE_FIELDS,
            "repeat",
            Block.REPEAT_FIELDS)
        .forEach(
            (name, fields) -> {
              assertThat(definitions.path(name).path("properties").propertyStream())
                  .map(Map.Entry::getKey)
                  .containsExactlyInAnyOrderElementsOf(fields);
              fields.forEach(field -> assertThat(pages).contains("`" + field + "`"));
            });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{kind: job, name: t}",
        "{kind: schedule, name: s, cron: '* * * * *', runbook: r}",
        "{kind: hook, name: h, id: a, runbook: r}",
        "{kind: route, name: r}",
        "{kind: route, name: r, runbook: r, matchers: 'a=b'}",
        "{kind: route, name: r, runbook: r, input: {team: shop}}",
        "{kind: route, name: r, runbook: r, input: {team: {constant: shop}}}",
        "{kind: route, name: r, runbook: r, continue: true}",
        "{kind: tool, name: t, url: 'http://h'}",
        "{kind: tool, name: 9t, effect: read, url: 'http://h'}",
        "{kind: tool, name: t, effect: read, url: 'ftp://h'}",
        "{kind: tool, name: t, effect: read, url: 'http://h', timeout: 30}",
        "{kind: tool, name: t, effect: read, url: 'http://h', retries: 3}",
        "{kind: tool, name: t, effect: read, url: 'http://h', deduplicates: 1h}",
        "{kind: tool, name: t, effect: read, url: 'http://h', max_rate: 1, max_burst: 0.5}",
        "{kind: tool, name: t, effect: read, url: 'http://h', max_concurrency: 0}",
        "{kind: tool, name: t, effect: read, url: 'http://h', mcp: {tool: x}, path: /x}",
        "{kind: tool, name: t, effect: read, url: 'https://h', tls: {cert: C}}",
        "{kind: tool, name: t, effect: write, url: 'http://h', fresh_for: 1s}",
        "{kind: tool, name: t, effect: write, url: 'http://h', share_for: 1s}",
        "{kind: tool, name: t, effect: live-read, url: 'http://h', share_for: 1s}",
        "{kind: tool, name: t, effect: write, url: 'http://h', not_applied: [200]}",
        "{kind: runbook, name: r, steps: []}",
        "{kind: runbook, name: r, steps: [7]}",
        "{kind: runbook, name: r, steps: [{id: a}]}",
        "{kind: runbook, name: r, steps: [{id: a-b, tool: logs}]}",
        "{kind: runbook, name: r, steps: [{id: a, tool: logs, wait: 1s}]}",
        "{kind: runbook, name: r, steps: [{id: a, tool: logs, args: [1]}]}",
        "{kind: runbook, name: r, steps: [{id: a, tool: logs, every: 1s}]}",
        "{kind: runbook, name: r, steps: [{id: a, tool: page, idempotency_key: k}]}",
        "{kind: runbook, name: r, steps: [{id: a, wait: soon}]}",
        "{kind: runbook, name: r, steps: [{id: a, wait: 1s, timeout: 1s}]}",
        "{kind: runbook, name: r, steps: [{id: a, wait: 1s, output: 1}]}",
        "{kind: runbook, name: r, steps: [{id: a, end: now}]}",
        "{kind: runbook, name: r, steps: [{id: a, end: failed}]}",
        "{kind: runbook, name: r, steps: [{id: a, end: completed, reason: x}]}",
        "{kind: runbook, name: r, steps: [{id: a, end: failed, reason: x, on_error: continue}]}",
        "{kind: runbook, name: r, steps: [{id: a, tool: logs, on_item_error: continue}]}",
        "{kind: runbook, name: r, steps: [{id: a, approval: {}}]}",
        "{kind: runbook, name: r, steps: [{id: a, approval: {message: m, approvers: []}}]}",
        "{kind: runbook, name: r, steps: [{id: a, approval: {message: m, approvers: sre}}]}",
        "{kind: runbook, name: r, steps: [{id: a, approval: {message: m, approvers: ['']}}]}",
        "{kind: runbook, name: r, steps: [{id: a, approval: {message: m, not_starter: yes}}]}",
        "{kind: runbook, name: r, steps: [{id: a, approval: {message: m, notify: {args: {}}}}]}",
        "{kind: runbook, name: r, inputs: {x: text}, steps: [{id: a, wait: 1s}]}"
      })
  void bothRefuse(String yaml) {
    assertThat(Fixtures.problems(yaml)).isNotEmpty();
    Json document = Documents.readValue(new SourceFile("f.yaml", yaml.getBytes(UTF_8)));
    assertThat(SCHEMA.validate(document.toString(), InputFormat.JSON)).isNotEmpty();
  }
}
