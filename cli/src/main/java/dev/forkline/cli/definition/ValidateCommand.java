package dev.forkline.cli.definition;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Problem;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "validate",
    description = {
      "Check tools, runbooks and routes, without a cluster.",
      "It warns of comparisons that fail if a number comes as text, or a quotient is cut.",
      "It lists the writes that have neither settle nor deduplicates.",
      "A tool that the files do not define is a mistake, unless they define no tool at all.",
      "The same goes for a route's runbook."
    })
public final class ValidateCommand implements Callable<Integer> {
  private record Report(
      List<Problem> errors,
      List<Problem> warnings,
      @JsonProperty("unchecked_writes") List<String> uncheckedWrites) {}

  @Mixin DefinitionFiles named;

  @Option(names = "--json", description = "Print the mistakes as JSON.")
  boolean json;

  @Mixin Terminal terminal;

  @Override
  public Integer call() throws IOException {
    List<SourceFile> files = named.read(false, terminal::note);
    Reading reading = Documents.read(files, Map.of());
    if (!reading.ok()) {
      Reading trusting = Documents.read(files, null);
      if (trusting.documents().stream().noneMatch(each -> each.kind() == Document.Kind.TOOL)) {
        reading = trusting;
        terminal.note("These files define no tool, so the tools' names were not checked.");
      }
    }
    List<Problem> suspects = reading.ok() ? Documents.suspects(files, reading) : List.of();
    List<String> unchecked = reading.ok() ? uncheckedWrites(reading) : List.of();
    if (json) {
      terminal.json(
          new ObjectMapper().valueToTree(new Report(reading.problems(), suspects, unchecked)));
    } else if (reading.ok()) {
      reading.documents().forEach(each -> terminal.line(each.id() + " is valid"));
      if (!unchecked.isEmpty()) {
        terminal.line(
            "These writes have neither settle nor deduplicates, so a lost reply waits for a person: "
                + String.join(", ", unchecked));
      }
      suspects.forEach(suspect -> terminal.note("Warning: " + suspect));
    } else {
      reading.problems().forEach(problem -> terminal.note(problem.toString()));
    }
    return reading.ok() ? Exit.OK : Exit.REFUSED;
  }

  private static List<String> uncheckedWrites(Reading reading) {
    return reading.documents().stream()
        .filter(each -> each.kind() == Document.Kind.TOOL)
        .map(each -> Tool.of(each.source()))
        .filter(tool -> tool.effect() == ToolEffect.WRITE)
        .filter(tool -> tool.settle() == null && tool.deduplicatesMillis() == 0)
        .map(Tool::name)
        .sorted()
        .toList();
  }
}
