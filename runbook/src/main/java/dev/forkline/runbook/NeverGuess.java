package dev.forkline.runbook;

import com.fasterxml.jackson.core.JsonPointer;
import dev.forkline.runbook.json.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a tool keeps away from guessing: some of its arguments, and parts of its output. */
record NeverGuess(Set<String> args, List<JsonPointer> outputs) {
  private static final Pattern OUTPUT_PATH =
      Pattern.compile("(?:[^.\\[\\]]++|\\[\\d++])(?:\\.[^.\\[\\]]++|\\[\\d++])*+");

  static NeverGuess read(Field field) {
    field.object(List.of("args", "output"));
    return new NeverGuess(
        field.get("args").setOf(Field::text), readOutputPaths(field.get("output")));
  }

  private static List<JsonPointer> readOutputPaths(Field field) {
    if (field.node().isBoolean()) {
      return field.node().booleanValue() ? List.of(JsonPointer.empty()) : List.of();
    }
    var paths = new ArrayList<JsonPointer>();
    for (Field item : field.items()) {
      String path = item.node().asText();
      if (item.expect(
          item.node().isTextual() && OUTPUT_PATH.matcher(path).matches(),
          "a path",
          "Write it like data.items[0].id.")) {
        JsonPointer pointer = JsonPointer.empty();
        for (String key : path.split("[.\\[\\]]+")) {
          pointer = key.isEmpty() ? pointer : pointer.appendProperty(key);
        }
        paths.add(pointer);
      }
    }
    return List.copyOf(paths);
  }

  /** For one reply, or a list of them. */
  boolean allows(Usage parts) {
    return !isReadBy(parts) && items(parts).noneMatch(this::isReadBy);
  }

  private boolean isReadBy(Usage ofReply) {
    return outputs.stream().anyMatch(marked -> reaches(ofReply, marked));
  }

  private static boolean reaches(Usage usage, JsonPointer path) {
    return path.matches()
        || isLeaf(usage)
        || parts(usage, path.getMatchingProperty()).anyMatch(part -> reaches(part, path.tail()));
  }

  private static Stream<Usage> parts(Usage usage, String key) {
    return key.equals("*") ? usage.parts().values().stream() : Stream.ofNullable(usage.part(key));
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
