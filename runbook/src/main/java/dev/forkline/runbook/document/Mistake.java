package dev.forkline.runbook.document;

import com.fasterxml.jackson.core.JsonPointer;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Something wrong in a tool or a runbook.
 *
 * @param at where it is in the document
 * @param cause what is wrong, as a sentence
 * @param fix what to do about it, as a sentence
 * @param isFlaw whether an earlier release accepted it. A stored definition with a flaw must still
 *     load, but in the revised dialect the flawed part fails.
 */
public record Mistake(JsonPointer at, String cause, String fix, boolean isFlaw) {
  public Mistake(JsonPointer at, String cause, String fix) {
    this(at, cause, fix, false);
  }

  /** What is wrong and what to do, as one text. */
  public String explained() {
    return cause + " " + fix;
  }

  /** Refuses a source that was never checked. */
  public static void requireNone(List<Mistake> mistakes) {
    if (!mistakes.stream().allMatch(Mistake::isFlaw)) {
      throw new IllegalArgumentException(
          mistakes.stream()
              .map(each -> each.at + ": " + each.explained())
              .collect(Collectors.joining("\n")));
    }
  }
}
