package dev.forkline.e2e.fuzz;

import static dev.forkline.e2e.rig.Terse.fill;
import static dev.forkline.e2e.rig.Terse.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.SourceFile;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * The parsers of files, expressions and JSON, in this process. Bad input is a result, not a throw.
 */
@Tag("long")
@Timeout(value = 1200, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ParserFuzzTest {
  private static final JsonNode DATA =
      json("{n: 7, f: 0.5, s: 'a,b', nothing: null, list: [1, 'a', {k: [2]}], map: {k: 1}}");
  private static final List<String> TEMPLATES =
      List.of(
          "${{ input.n + steps.a.n * 2 }} and ${{ input.map }}",
          "${{ steps.a != null ? steps.a.list[2].k : {'a': [input.f]} }}",
          "${{ input.list.filter(x, x != 1).map(x, [x, steps.a.map['k']]).size() }}",
          "${{ has(steps.a.s) && steps.a.s.matches('^a.*') || input.s.split(',')[0] in ['a'] }}",
          "${{ workflow.started_at - duration('15m') }}",
          "${{ int(steps.a.f) / input.n }} ${{ string(double(input.n)) + input.s.substring(1) }}");

  private final Mutator mutator = new Mutator();

  private void survives(byte[] input, Runnable reading) {
    try {
      reading.run();
    } catch (RuntimeException | Error e) {
      throw new AssertionError(mutator.blame("Thrown", input), e);
    }
  }

  /** Reads a file, and evaluates what it can of each runbook that is sound. */
  private List<Document> read(byte[] file) {
    var documents = new ArrayList<Document>();
    JsonNode input = mutator.tree(DATA);
    Json output = Json.of(mutator.tree(DATA));
    survives(
        file,
        () -> {
          documents.addAll(
              Documents.read(List.of(new SourceFile("a.yaml", file)), null).documents());
          documents.stream()
              .filter(document -> document.kind() == Document.Kind.RUNBOOK)
              .forEach(document -> evaluate(Runbook.of(document.source()), Json.of(input), output));
        });
    return documents;
  }

  private static void evaluate(Runbook runbook, Json input, Json output) {
    Scope onViews = runbook.firstScope("w", 0, input);
    Scope onWholes = onViews;
    for (Step step : runbook.steps()) {
      assertThat(step.evaluate(onViews)).isEqualTo(step.evaluate(onWholes));
      onViews = onViews.with(step.index(), step.view(output));
      onWholes = onWholes.with(step.index(), output.tree());
    }
    assertThat(runbook.output(onViews).value()).isEqualTo(runbook.output(onWholes).value());
  }

  @Test
  void filesOfToolsAndRunbooks() throws IOException {
    var files = new ArrayList<byte[]>();
    for (String kind : List.of("tools", "runbooks", "pools/tools", "pools/runbooks")) {
      try (Stream<Path> examples = Files.list(Path.of("../examples", kind))) {
        for (Path example : examples.sorted().toList()) {
          files.add(Files.readAllBytes(example));
        }
      }
    }
    List<Document> documents = files.stream().flatMap(file -> read(file).stream()).toList();
    assertThat(documents).hasSizeGreaterThanOrEqualTo(files.size());
    for (int round = 0; round < Mutator.rounds(5_000); round++) {
      read(mutator.bytes(mutator.pick(files)));
      read(
          mutator.either(
              mutator.pick(documents).source().tree(), tree -> tree.toString().getBytes(UTF_8)));
    }
  }

  @Test
  void templates() {
    String runbook =
        """
        {"kind": "runbook", "name": "r", "output": %1$s,
         "steps": [{"id": "a", "tool": "t"}, {"id": "b", "tool": "t", "args": {"v": %1$s}}]}
        """;
    int sound = 0;
    for (int round = 0; round < Mutator.rounds(20_000); round++) {
      String good = mutator.pick(TEMPLATES);
      var template = TextNode.valueOf(round % 10 == 0 ? good : mutator.text(good));
      sound += read(fill(runbook, template).getBytes(UTF_8)).size();
    }
    assertThat(sound).isGreaterThan(Mutator.rounds(20_000) / 10);
  }

  @Test
  void jsonIsRefusedOrKeepsItsValue() {
    for (int round = 0; round < Mutator.rounds(100_000); round++) {
      byte[] text = mutator.either(DATA, tree -> tree.toPrettyString().getBytes(UTF_8));
      Json parsed;
      try {
        parsed = Json.parse(text);
      } catch (IllegalArgumentException refused) {
        continue;
      }
      survives(
          text,
          () -> assertThat(Json.parse(Json.of(parsed.tree()).bytes()).sameValue(parsed)).isTrue());
    }
  }
}
