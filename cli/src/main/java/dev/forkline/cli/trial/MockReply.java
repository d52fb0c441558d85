package dev.forkline.cli.trial;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import java.util.Map;

/**
 * One reply in a test file.
 *
 * @param args it answers only calls that have these arguments
 */
record MockReply(Map<String, Json> args, Answer answer) {
  sealed interface Answer {}

  /** The step's output, past the tool's own expressions. */
  record Output(Json value) implements Answer {}

  /** What the tool's server sends, for the tool's expressions to judge. */
  record Http(int status, byte[] body) implements Answer {}

  /** The tool refuses the call for good. */
  record Failure(String reason) implements Answer {}

  /** No reply comes, or nobody decides. */
  record Silence() implements Answer {}

  /** A person's word, given no sooner than {@code at}. */
  record Decision(boolean approved, String by, String comment, long at) implements Answer {}

  /** Whether the given arguments include all of the wanted ones. */
  static boolean fit(Map<String, Json> wanted, Json given) {
    JsonNode all = given.tree();
    return wanted.entrySet().stream()
        .allMatch(
            arg ->
                all.has(arg.getKey()) && arg.getValue().sameValue(Json.of(all.get(arg.getKey()))));
  }
}
