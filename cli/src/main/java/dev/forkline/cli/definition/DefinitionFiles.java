package dev.forkline.cli.definition;

import static java.util.Objects.requireNonNull;

import dev.forkline.cli.remote.CommandInputs;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.InvalidFileException;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.tool.Settle;
import dev.forkline.runbook.tool.Tool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The files that a command line names, as a mixin. */
@Command
public final class DefinitionFiles {
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "YAML or JSON files, directories of them, or - for standard input.")
  List<Path> paths = List.of();

  @Option(
      names = {"-R", "--recursive"},
      description = "Read the folders within folders too, except hidden ones.")
  boolean recursive;

  /**
   * A runbook that these files define, with its tools and their checks.
   *
   * @throws IllegalArgumentException if they have a mistake, or no such runbook
   */
  public static Program program(List<Path> paths, String runbook) throws IOException {
    var files = new DefinitionFiles();
    files.paths = paths;
    Reading reading = Documents.read(files.read(false, _ -> {}), Map.of());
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

  /**
   * A directory stands for the YAML and JSON files in it, except runbooks' tests.
   *
   * @param pruning whether what they lack will be deleted, so that none may be missed
   */
  List<SourceFile> read(boolean pruning, Consumer<String> notes) throws IOException {
    Set<Path> named = paths.stream().map(DefinitionFiles::plain).collect(Collectors.toSet());
    BiConsumer<Path, Folders.Omission> leftOut =
        (entry, why) -> {
          if (named.contains(plain(entry))) {
            return;
          }
          // Another ending is how a file is put aside on purpose.
          if (pruning && why != Folders.Omission.ENDING) {
            throw new IllegalArgumentException(
                why.of(entry) + " --prune would delete what it defines.");
          }
          notes.accept(why.of(entry));
        };
    var found = new LinkedHashMap<Path, Path>();
    for (Path path : paths) {
      if (!Files.isDirectory(path)) {
        found.putIfAbsent(plain(path), path);
        continue;
      }
      if (pruning && !recursive && !Folders.foldersIn(path).isEmpty()) {
        throw new IllegalArgumentException(
            "%s is a folder, and --prune would delete what it defines. Add -R."
                .formatted(Folders.foldersIn(path).getFirst()));
      }
      Folders.definitionsIn(path, recursive, leftOut)
          .forEach(it -> found.putIfAbsent(plain(it), it));
    }
    var files = new ArrayList<SourceFile>();
    for (Path file : found.values()) {
      files.add(CommandInputs.read(file));
    }
    return files;
  }

  /** The same for every way to one file, so that it is read once. */
  private static Path plain(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException unreadable) {
      return path.toAbsolutePath().normalize(); // Reading it will say why.
    }
  }
}
