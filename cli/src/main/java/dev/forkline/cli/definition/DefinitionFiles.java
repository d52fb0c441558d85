package dev.forkline.cli.definition;

import dev.forkline.cli.remote.Inputs;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.InvalidFileException;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds the files that a command line names. */
public final class DefinitionFiles {
  static final String HELP = "YAML or JSON files, directories of them, or - for standard input.";

  private DefinitionFiles() {}

  /**
   * A runbook that these files define, with its tools.
   *
   * @throws IllegalArgumentException if they have a mistake, or no such runbook
   */
  public static Program program(List<Path> paths, String runbook) throws IOException {
    Reading reading = Documents.read(read(paths), Map.of());
    if (!reading.ok()) {
      throw new InvalidFileException(reading.problems());
    }
    Map<String, Json> runbooks = sources(reading, Document.Kind.RUNBOOK);
    Json source = runbooks.get(runbook);
    if (source == null) {
      throw new IllegalArgumentException(
          "No runbook is named \"%s\" in %s. They define: %s."
              .formatted(runbook, paths, String.join(", ", runbooks.keySet())));
    }
    Map<String, Json> tools = sources(reading, Document.Kind.TOOL);
    tools.keySet().retainAll(Runbook.of(source).tools());
    return Program.of(source, tools);
  }

  private static Map<String, Json> sources(Reading reading, Document.Kind kind) {
    var sources = new TreeMap<String, Json>();
    reading.documents().stream()
        .filter(document -> document.kind() == kind)
        .forEach(document -> sources.put(document.name(), document.source()));
    return sources;
  }

  /** Whether a file's name marks it as a runbook's test. */
  public static boolean isTest(Path file) {
    return file.getFileName().toString().matches("[^.].*[._]test\\.(ya?ml|json)");
  }

  /** A directory stands for the YAML and JSON files directly in it, except runbooks' tests. */
  static List<SourceFile> read(List<Path> paths) throws IOException {
    var files = new ArrayList<SourceFile>();
    for (Path path : paths) {
      for (Path file : Files.isDirectory(path) ? within(path) : List.of(path)) {
        files.add(Inputs.read(file));
      }
    }
    return files;
  }

  private static List<Path> within(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      List<Path> files =
          entries
              .filter(file -> file.getFileName().toString().matches("[^.].*\\.(ya?ml|json)"))
              .filter(file -> !isTest(file))
              .sorted()
              .toList();
      if (files.isEmpty()) {
        throw new IOException(directory + " holds no YAML or JSON file.");
      }
      return files;
    }
  }
}
