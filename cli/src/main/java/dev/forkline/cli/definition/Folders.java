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

  /** Why something in a folder is not read. */
  enum Omission {
    FOLDER("it is a folder. Add -R, or name it too, to read its files."),
    EMPTY("it is empty, like a git submodule that is not checked out. Fill it or remove it."),
    TEST_NAME("its name is that of a test. Rename it."),
    ENDING("its name does not end in .yaml, .yml or .json."),
    DEAD_LINK("it is a link that leads nowhere.");

    private final String why;

    Omission(String why) {
      this.why = why;
    }

    String of(Path entry) {
      return entry + " is left out: " + why;
    }
  }

  /** A folder inside may hold drafts, so it is read only if {@code recursive}. */
  static List<Path> definitionsIn(
      Path directory, boolean recursive, BiConsumer<Path, Omission> leftOut) throws IOException {
    var files = new ArrayList<Path>();
    for (Path entry :
        recursive ? filesUnder(directory, false, new HashSet<>()) : entriesOf(directory)) {
      if (Files.isDirectory(entry)) {
        if (recursive) {
          leftOut.accept(entry, Omission.EMPTY);
        } else if (holdsDefinitions(entry)) {
          leftOut.accept(entry, Omission.FOLDER);
        }
      } else if (isDefinition(entry)) {
        files.add(entry);
      } else if (is(TEST, entry) && definesSomething(entry)) {
        leftOut.accept(entry, Omission.TEST_NAME);
      } else {
        noteIfOdd(entry, leftOut);
      }
    }
    if (files.isEmpty()) {
      throw new IOException(directory + " holds no YAML or JSON file.");
    }
    return files;
  }

  /** Those directly in it that are not hidden. */
  static List<Path> foldersIn(Path directory) throws IOException {
    return entriesOf(directory).stream()
        .filter(it -> Files.isDirectory(it) && !isHidden(it))
        .toList();
  }

  /** At any depth, also through links. */
  public static List<Path> testsUnder(Path directory, Consumer<String> notes) throws IOException {
    var tests = new ArrayList<Path>();
    for (Path file : filesUnder(directory, true, new HashSet<>())) {
      if (is(TEST, file)) {
        tests.add(file);
      } else {
        noteIfOdd(file, (odd, why) -> notes.accept(why.of(odd)));
      }
    }
    if (tests.isEmpty()) {
      throw new IOException(directory + " holds no file named *.test.yaml.");
    }
    return tests;
  }

  private static void noteIfOdd(Path file, BiConsumer<Path, Omission> leftOut) {
    if (is(OTHER_ENDING, file) && !is(DOCUMENT, file)) {
      leftOut.accept(file, Omission.ENDING);
    } else if (!isHidden(file) && !Files.exists(file)) {
      leftOut.accept(file, Omission.DEAD_LINK);
    }
  }

  private static boolean holdsDefinitions(Path folder) {
    try {
      return !isHidden(folder)
          && filesUnder(folder, false, new HashSet<>()).stream().anyMatch(Folders::isDefinition);
    } catch (IOException e) {
      return true; // It may, and must not keep the files beside it from being read.
    }
  }

  private static boolean definesSomething(Path file) {
    try {
      return Documents.holdsAny(CommandInputs.read(file));
    } catch (IOException e) {
      return false; // That is for the command that runs the tests to report.
    }
  }

  /** With its empty folders. {@code seen} keeps a link from leading to the same folder again. */
  private static List<Path> filesUnder(Path directory, boolean inHidden, Set<Path> seen)
      throws IOException {
    var files = new ArrayList<Path>();
    if (seen.add(directory.toRealPath())) {
      for (Path entry : entriesOf(directory)) {
        if (!Files.isDirectory(entry)) {
          files.add(entry);
        } else if (inHidden || !isHidden(entry)) {
          files.addAll(
              entriesOf(entry).isEmpty() ? List.of(entry) : filesUnder(entry, inHidden, seen));
        }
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
}
