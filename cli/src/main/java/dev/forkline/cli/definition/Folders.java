package dev.forkline.cli.definition;

import dev.forkline.cli.remote.CommandInputs;
import dev.forkline.runbook.file.Documents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the definitions or the tests in a directory, and names what it leaves out. */
public final class Folders {
  private static final Pattern DOCUMENT = Pattern.compile("(?is)[^.].*\\.(ya?ml|json)");
  private static final Pattern TEST = Pattern.compile("(?is)[^.].*[._]test\\.(ya?ml|json)");

  /** As an editor or a download leaves it: triage.yaml.txt. */
  private static final Pattern OTHER_ENDING = Pattern.compile("(?is)[^.].*\\.(ya?ml|json).+");

  private Folders() {}

  /** Those directly in it. A folder inside may hold drafts, so it is never applied unasked. */
  static List<Path> definitionsIn(Path directory, BiConsumer<Path, String> leftOut)
      throws IOException {
    var files = new ArrayList<Path>();
    for (Path entry : entriesOf(directory)) {
      if (Files.isDirectory(entry)) {
        if (holdsDefinitions(entry)) {
          leftOut.accept(entry, "it is a folder. Name it too, to read its files.");
        }
      } else if (isDefinition(entry)) {
        files.add(entry);
      } else if (is(TEST, entry) && definesSomething(entry)) {
        leftOut.accept(entry, "its name is that of a test. Rename it.");
      } else {
        noteIfOdd(entry, leftOut);
      }
    }
    if (files.isEmpty()) {
      throw new IOException(directory + " holds no YAML or JSON file.");
    }
    return files;
  }

  /** At any depth, also through links. */
  public static List<Path> testsUnder(Path directory, Consumer<String> notes) throws IOException {
    var tests = new ArrayList<Path>();
    for (Path file : filesUnder(directory, new HashSet<>())) {
      if (is(TEST, file)) {
        tests.add(file);
      } else {
        noteIfOdd(file, (odd, why) -> notes.accept(note(odd, why)));
      }
    }
    if (tests.isEmpty()) {
      throw new IOException(directory + " holds no file named *.test.yaml.");
    }
    return tests;
  }

  private static void noteIfOdd(Path file, BiConsumer<Path, String> leftOut) {
    if (is(OTHER_ENDING, file) && !is(DOCUMENT, file)) {
      leftOut.accept(file, "its name does not end in .yaml, .yml or .json.");
    } else if (!isHidden(file) && !Files.exists(file)) {
      leftOut.accept(file, "it is a link that leads nowhere.");
    }
  }

  private static boolean holdsDefinitions(Path folder) {
    try {
      return !isHidden(folder)
          && filesUnder(folder, new HashSet<>()).stream().anyMatch(Folders::isDefinition);
    } catch (IOException e) {
      return true; // It may, and must not keep the files beside it from being read.
    }
  }

  private static boolean definesSomething(Path file) {
    try {
      return !Documents.read(List.of(CommandInputs.read(file)), null).documents().isEmpty();
    } catch (IOException e) {
      return false; // That is for the command that runs the tests to report.
    }
  }

  /** {@code seen} keeps a link from leading to the same folder again. */
  private static List<Path> filesUnder(Path directory, Set<Path> seen) throws IOException {
    var files = new ArrayList<Path>();
    if (seen.add(directory.toRealPath())) {
      for (Path entry : entriesOf(directory)) {
        files.addAll(Files.isDirectory(entry) ? filesUnder(entry, seen) : List.of(entry));
      }
    }
    return files;
  }

  private static List<Path> entriesOf(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  private static boolean isDefinition(Path file) {
    return is(DOCUMENT, file) && !is(TEST, file);
  }

  private static boolean isHidden(Path entry) {
    return entry.getFileName().toString().startsWith(".");
  }

  private static boolean is(Pattern name, Path file) {
    return name.matcher(file.getFileName().toString()).matches();
  }

  static String note(Path entry, String why) {
    return entry + " is left out: " + why;
  }
}
