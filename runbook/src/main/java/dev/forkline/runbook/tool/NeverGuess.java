package dev.forkline.runbook.tool;

import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.json.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a tool keeps away from guessing: some of its arguments, and parts of its output. That is
 * nothing by default, since every read that depends on them must then wait. Name a value that one
 * workflow must not send on behalf of another, or whose calls cost too much to waste. See
 * journal/switches.md.
 */
record NeverGuess(Set<String> args, List<List<String>> outputs) {
  private static final Pattern OUTPUT_PATH =
      Pattern.compile("(?:[^.\\[\\]]++|\\[\\d++])(?:\\.[^.\\[\\]]++|\\[\\d++])*+");
  private static final Pattern WORD = Pattern.compile("[^.\\[\\]\"'\\\\]+");
  private static final String ANY = "*";

  static NeverGuess read(Field field) {
    field.object(List.of("args", "output"));
    return new NeverGuess(
        field.get("args").setOf(Field::text), readOutputPaths(field.get("output")));
  }

  private static List<List<String>> readOutputPaths(Field field) {
    if (field.node().isBoolean()) {
      return field.node().booleanValue() ? List.of(List.of()) : List.of();
    }
    var paths = new ArrayList<List<String>>();
    for (Field item : field.items()) {
      String path = item.node().asText();
      if (item.expect(
          item.node().isTextual() && OUTPUT_PATH.matcher(path).matches(),
          "a path",
          "Write it like data.items[0].id.")) {
        paths.add(words(path));
      }
    }
    return List.copyOf(paths);
  }

  /** A path into an argument marks all of it. */
  boolean marksArgument(String name) {
    return args.stream().anyMatch(marked -> startsWith(words(marked), words(name)));
  }

  /** For one reply, or a list of them. */
  boolean allows(Usage parts) {
    return outputs.isEmpty() || (!isReadBy(parts) && items(parts).noneMatch(this::isReadBy));
  }

  private boolean isReadBy(Usage ofReply) {
    return outputs.stream().anyMatch(marked -> reaches(ofReply, marked));
  }

  /** A key that holds dots takes up several words of the path. */
  private static boolean reaches(Usage usage, List<String> path) {
    if (path.isEmpty() || isLeaf(usage)) {
      return true;
    }
    for (var part : usage.parts().entrySet()) {
      List<String> key = path.getFirst().equals(ANY) ? List.of(ANY) : words(part.getKey());
      if (startsWith(path, key)
          && reaches(part.getValue(), path.subList(key.size(), path.size()))) {
        return true;
      }
    }
    return false;
  }

  /** Those of a path or a key, however its author has tried to quote it. */
  private static List<String> words(String text) {
    return WORD.matcher(text).results().map(MatchResult::group).toList();
  }

  private static boolean startsWith(List<String> path, List<String> words) {
    return path.size() >= words.size() && path.subList(0, words.size()).equals(words);
  }

  private static boolean isLeaf(Usage usage) {
    return usage.isWhole() || usage.parts().isEmpty();
  }

  /** What is read of each item, if the value is a list. */
  private static Stream<Usage> items(Usage usage) {
    return isLeaf(usage)
        ? Stream.of(Usage.whole())
        : usage.parts().entrySet().stream()
            .filter(part -> part.getKey().matches("\\d+"))
            .map(Map.Entry::getValue);
  }
}
