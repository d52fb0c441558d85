package dev.forkline.cli.definition;

import static java.util.Objects.requireNonNull;

import dev.forkline.cli.remote.CommandInputs;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.Settle;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.InvalidFileException;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Finds the files that a command line names. */
public final class DefinitionFiles {
  static final String HELP = "YAML or JSON files, directories of them, or - for standard input.";

  private DefinitionFiles() {}

  /**
   * A runbook that these files define, with its tools and their checks.
   *
   * @throws IllegalArgumentException if they have a mistake, or no such runbook
   */
  public static Program program(List<Path> paths, String runbook) throws IOException {
    Reading reading = Documents.read(read(paths, _ -> {}), Map.of());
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
    var needed = new HashSet<>(Runbook.of(source).tools());
    for (String name : Runbook.of(source).tools()) {
      Settle settle = Tool.of(requireNonNull(tools.get(name))).settle();
      if (settle != null) {
        needed.add(settle.tool());
      }
    }
    tools.keySet().retainAll(needed);
    return Program.of(source, tools);
  }

  private static Map<String, Json> sources(Reading reading, Document.Kind kind) {
    var sources = new TreeMap<String, Json>();
    reading.documents().stream()
        .filter(document -> document.kind() == kind)
        .forEach(document -> sources.put(document.name(), document.source()));
    return sources;
  }

  /** A directory stands for the YAML and JSON files directly in it, except runbooks' tests. */
  static List<SourceFile> read(List<Path> paths, Consumer<String> notes) throws IOException {
    Set<Path> named = paths.stream().map(DefinitionFiles::plain).collect(Collectors.toSet());
    BiConsumer<Path, String> leftOut =
        (entry, why) -> {
          if (!named.contains(plain(entry))) {
            notes.accept(Folders.note(entry, why));
          }
        };
    var files = new ArrayList<SourceFile>();
    for (Path path : paths) {
      for (Path file :
          Files.isDirectory(path) ? Folders.definitionsIn(path, leftOut) : List.of(path)) {
        files.add(CommandInputs.read(file));
      }
    }
    return files;
  }

  private static Path plain(Path path) {
    return path.toAbsolutePath().normalize();
  }
}
