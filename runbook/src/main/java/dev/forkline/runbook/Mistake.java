package dev.forkline.runbook;

import com.fasterxml.jackson.core.JsonPointer;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Something wrong in a tool or a runbook.
 *
 * @param at where it is in the document
 * @param cause what is wrong, as a sentence
 * @param fix what to do about it, as a sentence
 */
public record Mistake(JsonPointer at, String cause, String fix) {
  /** Refuses a source that was never checked. */
  static void requireNone(List<Mistake> mistakes) {
    if (!mistakes.isEmpty()) {
      throw new IllegalArgumentException(
          mistakes.stream()
              .map(each -> each.at + ": " + each.cause + " " + each.fix)
              .collect(Collectors.joining("\n")));
    }
  }
}
