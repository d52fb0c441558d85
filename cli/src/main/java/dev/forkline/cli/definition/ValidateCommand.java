package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Problem;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "validate",
    description = {
      "Check tools and runbooks, without a cluster.",
      "It warns of comparisons that fail if a number comes as text, or a quotient is cut.",
      "A tool that the files do not define is a mistake, unless they define no tool at all."
    })
public final class ValidateCommand implements Callable<Integer> {
  private record Report(List<Problem> errors, List<Problem> warnings) {}

  @Parameters(arity = "1..*", paramLabel = "FILE", description = DefinitionFiles.HELP)
  List<Path> paths;

  @Option(names = "--json", description = "Print the mistakes as JSON.")
  boolean json;

  @Mixin Terminal terminal;

  @Override
  public Integer call() throws IOException {
    List<SourceFile> files = DefinitionFiles.read(paths, terminal::note);
    Reading reading = Documents.read(files, Map.of());
    if (!reading.ok()) {
      Reading trusting = Documents.read(files, null);
      if (trusting.documents().stream().noneMatch(each -> each.kind() == Document.Kind.TOOL)) {
        reading = trusting;
        terminal.note("These files define no tool, so the tools' names were not checked.");
      }
    }
    List<Problem> suspects = reading.ok() ? Documents.suspects(files, reading) : List.of();
    if (json) {
      terminal.json(new ObjectMapper().valueToTree(new Report(reading.problems(), suspects)));
    } else if (reading.ok()) {
      reading
          .documents()
          .forEach(each -> terminal.line(each.kind().word() + " " + each.name() + " is valid"));
      suspects.forEach(suspect -> terminal.note("Warning: " + suspect));
    } else {
      reading.problems().forEach(problem -> terminal.note(problem.toString()));
    }
    return reading.ok() ? Exit.OK : Exit.REFUSED;
  }
}
