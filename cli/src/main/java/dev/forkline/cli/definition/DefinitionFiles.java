package dev.forkline.cli.definition;

import dev.forkline.cli.remote.Inputs;
import dev.forkline.runbook.file.SourceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds the files that a command line names. */
final class DefinitionFiles {
  static final String HELP = "YAML or JSON files, directories of them, or - for standard input.";

  private DefinitionFiles() {}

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
              .filter(
                  file ->
                      file.getFileName().toString().matches("[^.].*(?<![._]test)\\.(ya?ml|json)"))
              .sorted()
              .toList();
      if (files.isEmpty()) {
        throw new IOException(directory + " holds no YAML or JSON file.");
      }
      return files;
    }
  }
}
