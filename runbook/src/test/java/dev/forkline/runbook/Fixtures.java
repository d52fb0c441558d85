package dev.forkline.runbook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Problem;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.List;
import java.util.Map;

/** Builds definitions from YAML, the way that a user's files become them. */
public final class Fixtures {
  /** The tools that the tests' runbooks call. */
  public static final Map<String, ToolEffect> TOOLS =
      Map.of("logs", ToolEffect.READ, "page", ToolEffect.WRITE);

  /** 2027-01-15T08:00:00Z. */
  static final long STARTED_AT = 1_800_000_000_000L;

  private Fixtures() {}

  public static Reading read(String yaml) {
    return Documents.read(List.of(new SourceFile("f.yaml", yaml.getBytes(UTF_8))), TOOLS);
  }

  public static List<String> problems(String yaml) {
    return read(yaml).problems().stream().map(Problem::toString).toList();
  }

  public static Runbook runbook(String fields) {
    return Runbook.of(source("kind: runbook\nname: r\n" + fields));
  }

  public static Tool tool(String fields) {
    return Tool.of(source("kind: tool\nname: t\n" + fields));
  }

  /** A definition that an earlier release accepted, and that no check has seen since. */
  public static Json stored(String yaml) {
    return Documents.readValue(new SourceFile("f.yaml", yaml.getBytes(UTF_8)));
  }

  /** JSON in which single quotes stand for double ones. */
  public static Json json(String text) {
    return Json.parse(text.replace('\'', '"'));
  }

  /** The scope after the first steps have given these outputs. */
  public static Scope scope(Runbook runbook, String input, String... outputs) {
    Scope scope = runbook.firstScope("inc-1", STARTED_AT, json(input)).in(Dialect.SORTING);
    for (int step = 0; step < outputs.length; step++) {
      scope = scope.with(step, runbook.steps().get(step).view(json(outputs[step])));
    }
    return scope;
  }

  private static Json source(String yaml) {
    Reading reading = read(yaml);
    assertThat(reading.problems()).isEmpty();
    return reading.documents().getFirst().source();
  }
}
