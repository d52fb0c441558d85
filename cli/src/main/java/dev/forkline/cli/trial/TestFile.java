package dev.forkline.cli.trial;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.definition.DefinitionFiles;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.SourceFile;
import dev.forkline.runbook.model.Runbook;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A runbook, and the tests that one file has for it. */
record TestFile(Program program, List<Scenario> scenarios) {
  private record Subject(List<Path> definitions, String runbook) {}

  /**
   * Reads a test file, and the definitions that it names relative to {@code directory}.
   *
   * @throws InvalidFileException with every mistake
   */
  static TestFile read(SourceFile file, Path directory) throws IOException {
    // The tests can be checked only against the runbook, so the file is read once to find that.
    Subject subject = Documents.readValue(file, "a test file", root -> subject(root, directory));
    Program program = DefinitionFiles.program(subject.definitions, subject.runbook);
    var reader = new ScenarioReader(Runbook.of(program.runbook()));
    return new TestFile(
        program,
        Documents.readValue(
            file,
            "a test file",
            root -> root.get("tests").items().stream().map(reader::read).toList()));
  }

  private static Subject subject(Field root, Path directory) {
    root.object(List.of("runbook", "definitions", "tests"));
    String runbook = root.required("runbook", "Name the runbook to test.").text();
    Field tests = root.required("tests", "List at least one.");
    tests.expect(tests.node().isArray() && !tests.node().isEmpty(), "a list of tests", "Add one.");
    List<Path> definitions =
        root.get("definitions").items().stream()
            .map(item -> requireNonNullElse(item.text(), ""))
            // A file written on Windows must work on the build server too.
            .map(path -> directory.resolve(path.replace('\\', '/')))
            .toList();
    return new Subject(
        definitions.isEmpty() ? List.of(directory) : definitions, requireNonNullElse(runbook, ""));
  }

  static Map<String, Json> members(JsonNode object) {
    var members = new LinkedHashMap<String, Json>();
    object.forEachEntry((name, value) -> members.put(name, Json.of(value)));
    return members;
  }
}
