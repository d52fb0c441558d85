package dev.forkline.runbook;

import com.fasterxml.jackson.core.JsonPointer;
import dev.forkline.runbook.json.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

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

  boolean allows(Usage parts) {
    for (JsonPointer marked : outputs) {
      for (JsonPointer read : parts.leaves()) {
        // The output of a for_each step is a list of replies.
        if (overlap(marked, read) || (read.mayMatchElement() && overlap(marked, read.tail()))) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean overlap(JsonPointer one, JsonPointer other) {
    return (one + "/").startsWith(other + "/") || (other + "/").startsWith(one + "/");
  }
}
